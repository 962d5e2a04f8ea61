# Two clusters that started together could choose the same port

**Found by** a parallel run of the test suite.

**Symptom.** A node of `cluster up` exited with "Address already in use".

**Cause.** A port counted as free if nothing listened on it, which also holds between its choice and the start of its node.

**Fix.** The process that chooses a port binds an abstract Unix socket with that number, and keeps it until it exits or has
chosen 128 more. The ports of a stopped cluster can still be taken; its next start then fails with that message.

**Test.** `test_port_is_not_chosen_again_before_its_node_listens` in `tests/cluster/test_topology.py`.
