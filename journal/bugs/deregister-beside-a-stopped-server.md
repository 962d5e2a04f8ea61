# `deregister` silently left the snapshots of a stopped server

**Found by** a model tester of the operator's tools.

**Cause.** Destroying a snapshot skips a storage server that is down, and paused senders do not repeat it.

**Fix.** The command does the rest of its work, names the server and exits with 1.

**Test.** `test_deregister_names_a_stopped_server_that_keeps_its_snapshots` in `tests/sender/test_controls.py`.
