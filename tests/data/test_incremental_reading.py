import random
import tracemalloc

import pytest

from peermoe.config import NoteFormat
from peermoe.data import notes as notes_module
from peermoe.data.notes import NoteReader
from peermoe.errors import InputError

LABELS = "123"
LINES = [
    *["cough,1,80,03/04/2026", "fièvre,2,x1,13/04/2026", "rash " * 90 + ",3,,05/04/2026"] * 12,
    '"two\nlines",2,90,06/04/2026',
    '"unbalanced,1,70,07/04/2026',
    'cut 2",3,70,',
    "cough,9,80,03/04/2026",
    "text,label,pulse,date",
    "Total,,,",
    "",
]


def describe_read(reader):
    try:
        notes = reader.read_notes()
    except InputError as error:
        return str(error), reader.ends_in_line_break
    days = {order: values.tolist() for order, values in notes.timestamps.items()}
    return notes, notes.problems, notes.ends_in_note, notes.keys.tolist(), days, reader.ends_in_line_break


@pytest.mark.parametrize("seed", range(12))
def test_each_state_of_a_changing_file_reads_as_it_does_in_one_piece(tmp_path, monkeypatch, seed):
    generator, path = random.Random(seed), tmp_path / "train.csv"
    note_format = NoteFormat(text_columns=("text", "pulse")[: 1 + seed % 2])
    lines = ["Triage report", "text,label,pulse,date", ",,bpm,", *generator.choices(LINES, k=60)]
    content = (
        generator.choice(["\n", "\r\n", "\r"]).join(lines).encode(["utf-8", "utf-8-sig", "utf-16"][seed % 3])
    )
    lengths = [1, 2, 20, *sorted(generator.sample(range(len(content)), 12)), len(content), 200]
    versions = [*(content[:length] for length in lengths), content, content.replace(b"1", b"2", 1), b"\xff"]
    reader, results, expected = NoteReader(path, LABELS, note_format), [], []
    for version in versions:
        path.write_bytes(version)
        monkeypatch.setattr(notes_module, "_PARSE_CHUNK_BYTES", generator.choice([1, 7, 500]))
        results.append(describe_read(reader))
        monkeypatch.setattr(notes_module, "_PARSE_CHUNK_BYTES", len(content))
        expected.append(describe_read(NoteReader(path, LABELS, note_format)))
    # Compared last, because later reads must not alter earlier results.
    assert results == expected


@pytest.mark.parametrize("ending", ["\n", ""])
def test_only_appended_rows_are_parsed(tmp_path, monkeypatch, ending):
    path, content, parsed = tmp_path / "train.csv", "text,label" + "\ncough,1" * 5000, []
    reader = NoteReader(path, LABELS, NoteFormat())
    path.write_text(content + ending)
    reader.read_notes()
    monkeypatch.setattr(notes_module, "normalise_text", lambda text: parsed.append(text) or text)
    path.write_text(content + "\nrash,2" + ending)
    notes = reader.read_notes()
    assert (len(notes.texts), notes.texts[-2:]) == (5001, ["cough", "rash"])
    assert len(parsed) <= 2


def test_reading_needs_less_memory_than_the_file_has_bytes(tmp_path):
    path = tmp_path / "train.csv"
    path.write_text("text,label\n" + "".join(f"{'chest pain ' * 30}{index},1\n" for index in range(10_000)))
    tracemalloc.start()
    try:
        assert len(NoteReader(path, LABELS, NoteFormat()).read_notes().texts) == 10_000
        assert tracemalloc.get_traced_memory()[1] < path.stat().st_size
    finally:
        tracemalloc.stop()
