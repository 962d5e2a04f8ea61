"""The checker's reader must reject `chunks` rows whose order is undefined."""

import pytest

from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.repository import Repository
from tests.faults.tables import ParquetTables
from tests.repository.model import Window


@pytest.mark.parametrize(("hole_offset", "expected"), [(0, [(1, 0)]), (3, [(1, 0)]), (4, [])])
def test_hole_over_data_of_its_own_point_is_reported(tmp_path, hole_offset, expected):
    repository = Repository.open(str(tmp_path / "repository"), create=True)
    window, tables = Window(repository), ParquetTables()
    window.set_chunk(1, 0, b"data")
    window.write_outputs()
    window.add_row(
        CHUNKS, (1, hole_offset), length=8, deleted=True, is_patch=True, resets_file=False
    )
    tables.load_manifest(repository, window.publish())
    assert tables.list_duplicate_chunks(window.point_id) == expected
