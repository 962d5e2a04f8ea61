import pytest

from tests.repository.table_model import run_model


@pytest.mark.parametrize("seed", [0, 5])
def test_every_read_path_returns_every_retained_point(repository, monkeypatch, seed):
    run_model(repository, monkeypatch, seed, step_count=40)
