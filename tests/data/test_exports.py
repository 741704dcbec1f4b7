import os

import pytest

from peermoe.config import NoteFormat
from peermoe.data.exports import (
    DEBOUNCE_SECONDS,
    RETRY_SECONDS,
    UNTERMINATED_DEBOUNCE_SECONDS,
    ExportDirectory,
    check_exports,
)
from peermoe.data.notes import Notes
from peermoe.errors import InputError

LABELS = ("1", "2", "3")


class Harness:
    """An export directory on a virtual clock."""

    def __init__(self, directory):
        self.directory = directory
        self.now = 1000.0
        self.exports = ExportDirectory(directory, LABELS, NoteFormat(), lambda: self.now)

    def write_file(self, name, rows, header="text,label\n", clock_offset=0):
        (self.directory / name).write_text(header + rows)
        os.utime(self.directory / name, (self.now, self.now + clock_offset))

    def poll_after(self, seconds):
        self.now += seconds
        return self.exports.poll_notes()


@pytest.fixture
def harness(tmp_path):
    (tmp_path / "clinic").mkdir()
    return Harness(tmp_path / "clinic")


@pytest.fixture
def running(harness):
    harness.write_file("train.csv", "a,1\n")
    assert harness.poll_after(0).train.texts == ["a"]
    return harness


def test_first_poll_reads_complete_files_at_once(harness):
    harness.write_file("a.csv", "a,1\nunlabelled,\n")
    harness.write_file("b.TSV", "b\t2", header="text\tlabel\n")
    harness.write_file("Test.csv", "t,3\n")
    harness.write_file("cut.csv", "c,1\nche")
    for name in ("._a.csv", "~$a.csv", "a.csv.part", "README.txt"):
        harness.write_file(name, "ignored,1\n")
    snapshot = harness.poll_after(0)
    assert (snapshot.train, snapshot.test) == (Notes(["a", "b"], [0, 1], 1), Notes(["t"], [2], 0))
    assert snapshot.errors == []
    assert harness.poll_after(1) is None


def test_empty_directory_gives_one_empty_snapshot(harness):
    snapshot = harness.poll_after(0)
    assert (snapshot.train.texts, snapshot.test, snapshot.errors) == ([], None, [])
    assert harness.poll_after(100) is None


@pytest.mark.parametrize("clock_offset", [0, 3600, -3600])
def test_growing_file_waits_until_it_is_unchanged(running, clock_offset):
    for row_count in (1, 2, 3):
        running.write_file("week2.csv", "b,2\n" * row_count, clock_offset=clock_offset)
        assert running.poll_after(DEBOUNCE_SECONDS / 2) is None
    assert running.poll_after(DEBOUNCE_SECONDS).train.texts == ["a", "b", "b", "b"]
    assert running.poll_after(100) is None


def test_file_cut_in_a_row_waits_for_the_rest(running):
    running.write_file("week2.csv", "2,no che", header="label,text\n")
    assert running.poll_after(UNTERMINATED_DEBOUNCE_SECONDS - 1) is None
    running.write_file("week2.csv", "2,no chest pain\n", header="label,text\n")
    assert running.poll_after(0) is None
    assert running.poll_after(DEBOUNCE_SECONDS).train.texts == ["a", "no chest pain"]


def test_file_without_final_line_break_is_read_after_the_longer_delay(running):
    running.write_file("week2.csv", "b,2")
    assert running.poll_after(DEBOUNCE_SECONDS) is None
    assert running.poll_after(UNTERMINATED_DEBOUNCE_SECONDS).train.texts == ["a", "b"]


def test_failed_file_keeps_its_last_valid_content_and_is_reported_once(running):
    running.write_file("train.csv", "a,9\nb,9\n")
    running.write_file("week2.csv", "c,3\n")
    assert running.poll_after(0) is None
    snapshot = running.poll_after(DEBOUNCE_SECONDS)
    assert snapshot.train.texts == ["a", "c"]
    assert snapshot.errors == [
        f"{running.directory}/train.csv, row 2: unknown label '9'; expected one of: 1, 2, 3 "
        "(2 of 2 rows are invalid, so the file is refused)"
    ]
    assert running.poll_after(RETRY_SECONDS) is None
    running.write_file("train.csv", "a,1\nb,2\n")
    assert running.poll_after(0) is None
    snapshot = running.poll_after(DEBOUNCE_SECONDS)
    assert (snapshot.train.texts, snapshot.errors) == (["a", "b", "c"], [])


def test_deleted_file_is_dropped(running):
    (running.directory / "train.csv").unlink()
    assert running.poll_after(0).train.texts == []


def test_unavailable_directory_keeps_the_notes(running, tmp_path):
    running.directory.rename(tmp_path / "unmounted")
    snapshot = running.poll_after(1)
    assert snapshot.train.texts == ["a"]
    assert "cannot read export directory" in snapshot.errors[0]
    assert running.poll_after(1) is None
    (tmp_path / "unmounted").rename(running.directory)
    snapshot = running.poll_after(1)
    assert (snapshot.train.texts, snapshot.errors) == (["a"], [])


@pytest.mark.parametrize(
    ("files", "message"),
    [
        ({}, "has no train.csv"),
        ({"test.csv": "a,1\n"}, "has no train.csv"),
        ({"train.csv": "a,\nb,\n"}, "none of the 2 training rows"),
        ({"train.csv": "a,1\n", "test.csv": "a,4"}, "test.csv, row 2: unknown label '4'"),
    ],
)
def test_check_raises_for_unusable_exports(harness, files, message):
    for name, rows in files.items():
        harness.write_file(name, rows)
    with pytest.raises(InputError, match=message):
        check_exports(harness.directory, LABELS, NoteFormat())


def test_check_accepts_a_clinic_without_notes(harness):
    harness.write_file("train.csv", "")
    assert check_exports(harness.directory, LABELS, NoteFormat()).train == Notes([], [], 0)


def format_rows(numbers):
    return "".join(f"note {number},1\n" for number in numbers)


@pytest.mark.parametrize(
    ("name", "numbers", "expected_numbers"),
    [
        ("train (1).csv", range(20), range(20)),
        ("backup.csv", reversed(range(20)), range(20)),
        ("Copy of train.csv", [21, 3, 1, 20], range(22)),
        ("last 20 visits.csv", range(12, 32), range(32)),
        ("other visits.csv", [3, 1, 20], [*range(21), 1, 3]),
        ("train (2).csv", [3, 20, 21], [*range(22), 3]),
    ],
)
def test_notes_repeated_from_another_file_count_once(harness, name, numbers, expected_numbers):
    harness.write_file("train.csv", format_rows(range(20)))
    harness.write_file(name, format_rows(numbers))
    assert sorted(harness.poll_after(0).train.texts) == sorted(
        f"note {number}" for number in expected_numbers
    )


def test_copies_of_the_test_file_are_not_trained_on(harness):
    harness.write_file("latest.csv", "a,1\n")
    for name in ("test.csv", "test (1).csv", "Test - Copy.csv", "triage_test.tsv"):
        harness.write_file(name, "t,3\n")
    snapshot = harness.poll_after(0)
    assert (snapshot.train.texts, snapshot.test.texts) == (["a"], ["t"])


def test_every_file_that_may_hold_notes_is_read_or_reported(harness):
    harness.write_file("march.txt", "a\t1\nb\t9\n", header="text\tlabel\n")
    harness.write_file("april.xls", "")
    harness.write_file("may.txt", "c,1\n", header="")
    for snapshot in (harness.poll_after(0), check_exports(harness.directory, LABELS, NoteFormat())):
        assert snapshot.train.texts == ["a"]
        unsupported, headerless, invalid_row = snapshot.errors
        assert "april.xls is not read" in unsupported
        assert "may.txt: no header" in headerless
        assert "march.txt, row 3: unknown label '9'" in invalid_row
