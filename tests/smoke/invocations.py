"""A tiny invocation of each benchmark and experiment."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Invocation:
    script: str
    arguments: str = ""  # `&&` separates consecutive runs, and `{}` is an empty directory.
    constants: str = ""  # Assignments that replace those of the script.
    standard_input: str = ""


SMALL_SEGMENTS = "fidsync.control.segments.SEGMENT_RECORD_COUNT = 2000"

EXEMPT_SCRIPTS = {
    "benchmarks/hung_node.py",  # node_faults.py starts it.
    "experiments/lustre_barrier.py",  # These two require a Lustre server.
    "experiments/ost_access_log.py",
    "experiments/overlay_redirects.py",  # It mounts an overlay, which requires root.
}

# The slowest start first.
INVOCATIONS = [
    Invocation(
        "benchmarks/overload.py",
        "slowdown store cpu --rate 100 --files 200 --duration 1 --steady 0.5"
        " && saturation --rate 100 --files 200 --duration 2",
    ),
    Invocation("benchmarks/failback.py", "--files 50 --runs 1", "JOB_COUNT = 2"),
    Invocation(
        "benchmarks/mount.py",
        "once listing large --files 200 --large-megabytes 2 --rate 100 --load-seconds 1 "
        "--delay-seconds 0 --repeats 1",
        "JOB_COUNT = 8",
    ),
    Invocation(
        "benchmarks/search.py",
        "build {} --files 4000 --points 20 --changes 400 --processes 1"
        " && measure {} --repeats 1 && measure {} name-rare --repeats 1 --delay-seconds 0",
    ),
    Invocation(
        "benchmarks/datasets.py",
        "status --delay 0 --burst-files 100 --objective 10 --repeats 1 --directory {}"
        " && search {} --files 4000 --pending-files 100",
    ),
    Invocation(
        "benchmarks/verification.py",
        "--files 200 --hosts 1 --host-cores 1 --storage-nodes 2 --nodes 1 --workers 0 --rate 50 "
        "--duration 1",
    ),
    Invocation("benchmarks/failover.py", "--files 200"),
    Invocation(
        "benchmarks/large_repository.py",
        "commands --files 40000000 --delay 0 --repeats 1"
        " && publish --files 2000000 --read-runs 10 --delay 0 --repeats 1"
        " && collect --delay 0 --repeats 1",
        "TREE_FILE_COUNT = 2000; POINT_COUNT = 70; WINDOW_RUN_COUNT = 3; CHANGED_SEGMENT_COUNT = 2",
    ),
    Invocation(
        "benchmarks/mass_changes.py",
        "build {} --files 3000 --windows 2 --changes 500 --old-fraction 0.1 && detect {} --lag 2",
    ),
    Invocation("benchmarks/retention.py", "--files 2000 --pending 200 --points 40"),
    Invocation(
        "benchmarks/overwrites.py",
        "sizes --case header --case 4096:large:skewed:unaligned --duration 1 --rate 10"
        " && windows --count 2 --writes 200 && mix --duration 2 --phases 2 --rate 10",
        "FILES = {'small': (2, 1 << 17), 'large': (1, 1 << 21), 'header': (2, 4096)}",
    ),
    Invocation("benchmarks/initial_sync.py", "--base-files 2000 --shards 2 --storage-nodes 1"),
    Invocation("benchmarks/isolation.py", "unreadable --rate 50 --files 200 --time-scale 0.01"),
    Invocation(
        "benchmarks/node_faults.py", "hung --role receiver --files 200 --rate 100 --duration 1"
    ),
    Invocation("benchmarks/reload.py", "--files 200 --rate 100 --rounds 1 --workers 0"),
    Invocation("benchmarks/pack_sizes.py", "--gigabytes 0.03 --delay 0 --workers 0"),
    Invocation(
        "benchmarks/cached_lookups.py",
        "--files 20000 --ranges 4 --hosts 2 --workers 1 --windows 1",
        "SETTLING_WINDOW_COUNT = CUT_SECONDS = 0; TASK_COUNT = CHUNK_TASK_COUNT = 2",
    ),
    Invocation(
        "benchmarks/backup_site.py",
        "steady idle restore --scale 0.002 --files 100000 --duration 1 --receivers 2 "
        "--shards 2 --senders 1",
    ),
    Invocation(
        "benchmarks/rehearsal.py",
        "--files 200 --rate 50 --link-gbit 1 --duration 3 --delay 0.001 --outage 0.5",
        "STORE_TEST_SECONDS = 0.1; STORE_TEST_THREAD_COUNT = 1",
    ),
    Invocation("benchmarks/lab.py", "steady --files 200 --rate 50 --duration 1 --outage 1"),
    Invocation(
        "benchmarks/replication.py",
        "initial-sync steady catch-up --files 200 --rate 200 --duration 1 --backlog 500 --nodes 1",
    ),
    Invocation(
        "benchmarks/path_rules.py",
        "--pairs 2 --files 200 --backlog 500 --nodes 1",
        "BACKLOG_RATE = 500",
    ),
    Invocation("benchmarks/adoption.py", "--files 200", "PROCESS_COUNT = 1"),
    Invocation(
        "benchmarks/appended_files.py",
        "library --appends 10 --windows 2",
        "REPEAT_COUNT = 1",
    ),
    Invocation(
        "benchmarks/byte_costs.py", "logs --logs 5 --log-size 1000 --appends 1 --maintenance 0"
    ),
    Invocation("benchmarks/encryption.py", "--mebibytes 8 --repeats 1"),
    Invocation("benchmarks/failback_copy.py", "--files 200 --runs 1"),
    Invocation(
        "benchmarks/flagged_directories.py",
        "--files 4000 --directories 2 --changes 400 --cap 50 --outages 1 --rate 100 --duration 1",
    ),
    Invocation(
        "benchmarks/backlog.py",
        "2000 --files 200 --trees 1 --delay 0 --shards 2 --storage-nodes 1 --workers 0",
        "MAX_RATE = 2000; JOB_COUNT = 4",
    ),
    Invocation("benchmarks/coordinator_load.py", "--records 1600000 --files 80000 --shards 2"),
    Invocation(
        "experiments/backlog_versions.py",
        "{} --records 2000 --files 200 --pairs 0 --kill 0 --shards 2 --workers 0",
        "benchmarks.backlog.MAX_RATE = 2000; benchmarks.backlog.JOB_COUNT = 4",
    ),
    Invocation("benchmarks/folding.py", "--records 10000 --files 200 --shards 1", SMALL_SEGMENTS),
    Invocation(
        "benchmarks/monitoring.py",
        "mass-changes small-files --files 20000 --rate 100 --duration 1",
    ),
    Invocation("benchmarks/peers/__main__.py", "fidsync rsync --files 200 --changes 100"),
    Invocation(
        "benchmarks/receiver_memory.py",
        "--files 200 --rate 100 --duration 1 --nodes 1",
        "BACKLOG_CHANGE_RATE = 500",
    ),
    Invocation("benchmarks/recovery.py", "--files 200", "LOAD_SECONDS = 1"),
    Invocation(
        "benchmarks/recovery_extremes.py", "--entries 100 --file-mib 2", "DEPTH = 5; LINK_COUNT = 5"
    ),
    Invocation(
        "benchmarks/recovery_hosts.py",
        "prepare {} --files 200 --changes 200 && run {} verify --hosts 1 --repeats 1",
    ),
    Invocation(
        "benchmarks/recovery_start.py",
        "{} --repeats 1",
        "INODES_PER_RUN = 1000; DIRECTORIES_PER_RUN = 200",
    ),
    Invocation(
        "benchmarks/restore.py",
        "prepare {} --periods 11 && run {} shared compact --cores 1 --delay-seconds 0",
        "FILES_PER_JOB = 1",
    ),
    Invocation("benchmarks/roofline.py", "--files 200", SMALL_SEGMENTS),
    Invocation(
        "benchmarks/simulator.py",
        "--files 200 --rates 200 --duration 5 --shards 2 --storage-nodes 1",
    ),
    Invocation("benchmarks/simulator_base.py", "--read-files 20000 --shards 2 --storage-nodes 1"),
    Invocation(
        "benchmarks/slow_cuts.py",
        "--files 200 --rate 50 --duration 2 --barrier-seconds 0.01 --mount-seconds 0.1"
        " --storage-nodes 2 --storage-processes 1 --nodes 1",
        "REPLICATION_SETTINGS = {}",
    ),
    Invocation(
        "benchmarks/soak.py", "--points 10 --files 100", "STAGE_COUNT = 1; LARGE_FILE_COUNT = 1"
    ),
    Invocation(
        "benchmarks/status.py", "--files 200 --backlog 2000 --rate 1000 --shards 2 --nodes 1"
    ),
    Invocation("experiments/cut_interval.py", "0.5 --files 200 --rate 100 --duration 2 --nodes 1"),
    Invocation("benchmarks/encoding.py", constants="FILE_COUNT = 1000; PACK_COUNT = 5"),
    Invocation(
        "benchmarks/agent.py",
        "--files 100 --data-bytes 2100000",
        "CALLER_COUNT = 1; PACK_BYTES = 1 << 20",
    ),
    Invocation(  # Its other commands act on a running deployment.
        "benchmarks/sites.py",
        "configure {}/sites --metadata 127.0.0.1 --storage 127.0.0.1 "
        "--senders 127.0.0.1 --receivers 127.0.0.1 --nodes 1",
    ),
    Invocation("benchmarks/time_table.py", "--help"),  # The rehearsal prints its tables.
    Invocation("benchmarks/idle_calls.py", "--nodes 2 --duration 1", "SETTLING_SECONDS = 0"),
    Invocation("benchmarks/host_resources.py", "{} --duration 0.1"),
    Invocation("benchmarks/link.py", "--repeats 1", "DURATION_SECONDS = 0.01"),
    Invocation(
        "benchmarks/lookups.py",
        "build {} --files 20000 --processes 1 && measure {} --batch-sizes 100 --batches 2",
        "HOT_FILE_COUNT = 50; OLD_FILES_PER_WINDOW = 50",
    ),
    Invocation(
        "benchmarks/maintenance.py",
        "collection --packs 100 --garbage 10 && logs --files 10 --windows 16"
        " && appends --appends 200 && memory --files 1000",
    ),
    Invocation(
        "benchmarks/repository_scale.py",
        "--rows 20000 --windows 3 --nodes 1",
        "BUILD_FILES_PER_WINDOW = 2000; STEADY_FILES_PER_WINDOW = 200; LOOKUP_COUNT = 5",
    ),
    Invocation("experiments/compaction_levels.py", "--files 9000000 --seconds 20 --leveled"),
    Invocation("experiments/history_lookups.py", "--versions 100 --files 2"),
    Invocation("experiments/chunking.py", constants="FILE_BYTES = 8 * MIB; GRID_SHAPE = (36, 72)"),
    Invocation("experiments/codec_choice.py", "docs/*.md"),
    Invocation("experiments/compaction_levels.py", "--files 9000000 --seconds 20"),
    Invocation("experiments/lookup_structures.py", "--files 20000"),
    Invocation(
        "experiments/ordered_replay.py",
        constants="CHANGES_PER_SECOND = 200; DIRECTORY_FIDS = range(1, 21)",
    ),
    Invocation(
        "experiments/rocksdb_tables.py",
        "--windows 4",
        "ROWS_PER_WINDOW = 1000; SINGLE_LOOKUP_COUNT = 5; BATCH_LOOKUP_COUNT = 100",
    ),
    Invocation("experiments/store_concurrency.py", "--requests 4"),
    Invocation(
        "experiments/transport.py",
        constants="DURATION_SECONDS = 0.1; LARGE_PAYLOAD_BYTES = 1 << 16; REPEAT_COUNT = 1",
    ),
    Invocation(
        "benchmarks/plot.py",
        "{}/plot.png",
        standard_input='timeline: {"ages": [[0, 1], [1, 2]], "events": {"kill": 1}}',
    ),
]
