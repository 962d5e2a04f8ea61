from fidsync.cluster import topology


def test_port_is_not_chosen_again_before_its_node_listens(monkeypatch):
    monkeypatch.setattr(topology.secrets, "randbelow", lambda count: count // 2)
    first, second = (next(topology.find_free_addresses(set())) for _ in range(2))
    assert first != second
