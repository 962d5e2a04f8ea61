"""The steps of an operator before `fidsync reload`."""

import psutil

from fidsync.cluster.topology import ClusterOptions, apply_options, find_free_addresses
from fidsync.config import ADDRESS_KEYS, find_node, read_settings
from fidsync.sim.disk import format_disk


def edit_file(cluster, **options):
    """Change only the file, as an operator's editor does."""
    nodes = [*cluster.config.list_nodes(), cluster.get_node("link")]
    used_addresses = {getattr(node, key, None) for node in nodes for key in ADDRESS_KEYS}
    settings, addresses = read_settings(cluster.config_path), find_free_addresses(used_addresses)
    options = ClusterOptions(**options)
    cluster.write_settings(apply_options(cluster.directory, settings, options, addresses))


def remove_node(cluster, name):
    key = f"{cluster.get_node(name).role}s"
    tables = read_settings(cluster.config_path)[key]
    cluster.update_settings({key: [table for table in tables if table["name"] != name]})


def start_added_server(cluster, name, **options):
    edit_file(cluster, **options)
    format_disk(source := cluster.config.source, find_node(source.list_servers(), name))
    cluster.start_nodes(name)


def list_process_ids(cluster, *names):
    processes = [psutil.Process(cluster.get_node(name).get_pid()) for name in names]
    return {item.pid for process in processes for item in [process, *process.children()]}
