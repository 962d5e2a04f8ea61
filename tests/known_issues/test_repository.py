"""Open bugs of the repository and of its documented readers."""

import contextlib
from pathlib import Path

from tests.known_issues.support import check_promise, parametrize_trigger
from tests.repository.test_format import read_as_documented


@parametrize_trigger("is_excluded", "the documented `extract_file` writes zeros for excluded data")
def test_documented_reader_returns_no_wrong_data(model, monkeypatch, is_excluded):
    model.add_file("included", b"data")
    model.add_file("file", b"data")
    if is_excluded:
        model["file"].data_version, model["file"].chunks = None, {}
    model.publish()
    root = Path(model.repository.store.url)
    assert read_as_documented(root, b"/included", monkeypatch)[1] == b"data"
    data = None
    with contextlib.suppress(Exception):  # The recipe may omit or refuse the file.
        _, data = read_as_documented(root, b"/file", monkeypatch)
    with check_promise():
        assert data in (None, b"data")
