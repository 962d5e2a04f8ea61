import errno
import os
import random

import pytest

from fidsync.sim.client import SimulatorClient
from fidsync.sim.replay import trace
from fidsync.sim.replay.executor import execute_operation
from tests.support.traces import apply_line, apply_random_operations, write_trace
from tests.support.trees import assert_trees_equal, read_tree


@pytest.fixture(scope="module")
def source(create_module_cluster):
    return create_module_cluster(shards=3, senders=0, receivers=0)


@pytest.fixture
def client(source):
    with SimulatorClient(source.config) as client:
        yield client


def read_comparable_tree(root):
    """Keep the times that a trace set. All others are the time of the run."""
    tree = read_tree(root)
    del tree[b"."]
    for fields in tree.values():
        fields["mtime_ns"] = min(fields["mtime_ns"], 10**18)
    return tree


def test_random_traces_restore_to_the_tree_that_the_kernel_builds(create_cluster, tmp_path):
    cluster = create_cluster(shards=3)
    generator = random.Random(1)
    expected_root = tmp_path / "expected"
    expected_root.mkdir()
    streams = range(12)
    lines = [*(trace.Mkdir(str(stream), 0o755) for stream in streams), trace.Barrier()]
    for line in lines:
        apply_line(expected_root, line)

    for round_index in range(3):
        for stream in streams:
            outcomes = apply_random_operations(expected_root, stream, generator, 100)
            lines += [operation for operation, error_number in outcomes if error_number is None]
        cluster.run("sim", "replay", write_trace(tmp_path / "trace.jsonl", lines))
        lines.clear()
        cluster.run("sync")
        restored_root = tmp_path / f"restored-{round_index}"
        cluster.run("restore", restored_root)
        assert_trees_equal(read_comparable_tree(restored_root), read_comparable_tree(expected_root))

    assert len(read_tree(expected_root)) > 200


def test_random_operations_fail_with_the_error_numbers_of_the_kernel(client, tmp_path):
    def compare_stream(stream):
        (tmp_path / str(stream)).mkdir()
        yield from client.paths.mkdir(str(stream))
        outcomes = apply_random_operations(tmp_path, stream, random.Random(stream), 200)
        for operation, expected in outcomes:
            actual = None
            try:
                yield from execute_operation(client.paths, operation)
            except OSError as error:
                actual = error.errno
            assert actual == expected, operation
            error_numbers.add(actual)

    error_numbers = set()
    assert client.run_tasks(map(compare_stream, range(20))) == [None] * 20
    assert error_numbers >= {errno.EEXIST, errno.EINVAL, errno.ENOTDIR, errno.ENOTEMPTY}


def test_directory_swap_is_visible_to_its_stream_and_after_a_barrier(source, client, tmp_path):
    lines = [
        *(trace.Mkdir(path, 0o755) for path in ["swap", "swap/a", "swap/b"]),
        trace.Barrier(),
        trace.Create("swap/a/other-before", 0o644, stream=1),
        trace.Barrier(),
        trace.Create("swap/a/own-before", 0o644),
        trace.Rename("swap/a", "swap/c"),
        trace.Rename("swap/b", "swap/a"),
        trace.Create("swap/a/own-after", 0o644),
        trace.Barrier(),
        trace.Create("swap/a/other-after", 0o644, stream=1),
    ]
    source.run("sim", "replay", write_trace(tmp_path / "trace.jsonl", lines))
    assert client.listdir("swap/a").keys() == {b"own-after", b"other-after"}
    assert client.listdir("swap/c").keys() == {b"own-before", b"other-before"}


def test_stream_sees_a_rename_whose_target_leads_through_the_directory(source, client, tmp_path):
    lines = [
        trace.Mkdir("run", 0o755),
        trace.Create("run/output", 0o644),
        trace.Rename("run", "run/../kept"),
        trace.Unlink("run/output"),
    ]
    path = write_trace(tmp_path / "trace.jsonl", lines)
    assert "line 4" in source.run("sim", "replay", path, expected_exit_code=1).stderr
    assert list(client.listdir("/kept")) == [b"output"]


@pytest.mark.parametrize(
    ("line", "expected_message"),
    [
        (b'{"op": "unlink", "path": "absent"}', "No such file or directory"),
        (b'{"op": "unlink", "path": "\\ud800"}', "surrogates not allowed"),
        (b'{"op": "unlink"}', "missing required field `path`"),
        (b'{"op": "barrier", "strem": 1}', "unknown field `strem`"),
        (b'{"op": "copy", "path": "a"}', "Invalid value 'copy'"),
        (b'{"op": "truncate", "path": "a", "size": -1}', "$.size"),
        (b'{"op": "unl', "malformed at column 12"),
        (b"\xff\xfe\xfd", "malformed"),
    ],
)
def test_replay_stops_at_the_first_bad_line(source, client, tmp_path, line, expected_message):
    before = trace.encode_line(trace.Mkdir(tmp_path.name, 0o755))
    after = trace.encode_line(trace.Create(f"{tmp_path.name}/after", 0o644))
    (tmp_path / "trace.jsonl").write_bytes(before + line + b"\n" + after)
    result = source.run("sim", "replay", tmp_path / "trace.jsonl", expected_exit_code=1)
    assert "line 2" in result.stderr
    assert expected_message in result.stderr
    assert client.listdir(tmp_path.name) == {}


def test_names_do_not_depend_on_the_locale(source, client, tmp_path):
    path = write_trace(tmp_path / "trace.jsonl", [trace.Symlink("océan", "한\udcff")])
    environment = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    source.run("sim", "replay", path, env=environment)
    attributes = client.stat("océan".encode(), follow_symlinks=False)
    assert attributes.symlink_target == "한".encode() + b"\xff"


def test_trace_may_have_a_byte_order_mark_crlf_and_blank_lines():
    lines = [b'\xef\xbb\xbf{"op": "barrier"}\r\n', b"\r\n", b'{"op": "rmdir", "path": "\\udc80"}']
    assert list(trace.read_trace(lines)) == [(1, trace.Barrier()), (3, trace.Rmdir("\udc80"))]


def test_blocks_of_a_large_write_equal_one_call_of_randbytes():
    length = (9 << 20) + 3
    offsets, blocks = zip(*trace.Write("a", 5, length, 17).generate_blocks(), strict=True)
    assert offsets == (5, 5 + (4 << 20), 5 + (8 << 20))
    assert b"".join(blocks) == random.Random(17).randbytes(length)
