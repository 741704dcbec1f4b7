"""An unexpected exception refuses one export, quotes no note, and never leaves the reader."""

import pytest

from peermoe.config import NoteFormat
from peermoe.data.exports import DEBOUNCE_SECONDS, RETRY_SECONDS, ExportDirectory, check_exports
from peermoe.data.notes import join_cells
from peermoe.errors import InputError
from tests.data.test_visits import LABELS, list_visits, write_exports


def test_exception_refuses_only_its_file(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(
        "peermoe.data.notes.join_cells",
        lambda note_format, values: {}[values[0]] if values == ["Quill"] else join_cells(note_format, values),
    )
    write_exports(tmp_path, "visit_id", {"a.csv": "1,cough,4", "b.csv": "2,Quill,3"})
    snapshot = ExportDirectory(tmp_path, LABELS, NoteFormat()).poll_notes()
    assert (list_visits(snapshot.train), snapshot.problem) == ([("cough", "4")], "unreadable")
    assert snapshot.errors == [f"reading {tmp_path}/b.csv raised KeyError"]
    with pytest.raises(InputError, match=r"b\.csv raised KeyError"):
        check_exports(tmp_path, LABELS, NoteFormat())
    assert "KeyError: " not in caplog.text


def test_exception_while_files_are_combined_keeps_the_notes_until_the_next_change(tmp_path, monkeypatch):
    now = 1000.0
    exports = ExportDirectory(tmp_path, LABELS, NoteFormat(), lambda: now)
    write_exports(tmp_path, "visit_id", {"a.csv": "1,cough,4", "b.csv": "2,rash,5", "c.csv": "3,fall,3"})
    expected = exports.poll_notes().train
    with monkeypatch.context() as patch:
        patch.setattr("peermoe.data.exports.NoteSelection", None)
        (tmp_path / "b.csv").unlink()
        snapshot = exports.poll_notes()
        assert (snapshot.train, snapshot.problem) == (expected, "unreadable")
        now += RETRY_SECONDS
        assert exports.poll_notes() is None
    (tmp_path / "c.csv").unlink()
    snapshot = exports.poll_notes()
    assert (list_visits(snapshot.train), snapshot.problem) == ([("cough", "4")], None)


def test_start_with_a_refused_test_file_trains_on_none_of_its_visits(tmp_path):
    now = 1000.0
    write_exports(tmp_path, "visit_id", {"train.csv": "1,cough,4;2,rash,5"})
    (tmp_path / "test.csv").write_text(content := "visit_id,text,label\n2,rash \u00e9,5\n", "cp1252")
    exports = ExportDirectory(tmp_path, LABELS, NoteFormat(), lambda: now)
    snapshot = exports.poll_notes()
    assert not snapshot.train.texts and "no note is trained on until" in snapshot.errors[-1]
    (tmp_path / "test.csv").write_text(content, "utf-8")
    exports.poll_notes()
    assert exports.get_read_delay_s() == DEBOUNCE_SECONDS
    now += DEBOUNCE_SECONDS
    assert list_visits(exports.poll_notes().train) == [("cough", "4")]
