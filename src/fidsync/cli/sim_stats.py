from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import print_json, print_line, print_table
from fidsync.config import load_config
from fidsync.sim.stats import read_stats


def run_command(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Show what replication costs the simulated file system. Counters restart with the servers."""
    stats = read_stats(load_config(config_path))
    if as_json:
        print_json(stats)
        return
    print_line(f"Snapshots:       {stats.snapshot_count}")
    print_line(f"Snapshot reads:  {stats.inodes_read:,} inodes, {stats.bytes_read:,} bytes")
    print_line(f"Frozen:          {stats.frozen_seconds:.3f} s in {stats.barrier_count:,} barriers")
    print_table(
        ["SHARD", "CURRENT_INDEX", "CLEARED_INDEX"],
        [(row.shard_index, row.current_index, row.cleared_index) for row in stats.shards],
    )
