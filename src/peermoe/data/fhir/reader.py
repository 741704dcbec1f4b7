"""Reads one NDJSON file."""

import codecs
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from peermoe.config import NoteFormat
from peermoe.data.fhir.mapping import map_columns
from peermoe.data.fhir.resources import Resource, parse_resources
from peermoe.data.notes import Notes, report_invalid_rows
from peermoe.errors import InputError
from peermoe.progress import ProgressCallback, ignore_progress
from peermoe.text_files import open_checked_file

FHIR_SUFFIX = ".ndjson"
_PROGRESS_LINE_COUNT = 64


@dataclass(frozen=True, repr=False)
class ResourceFile(Notes):
    """It has no notes by itself, because a visit's resources are in several files."""

    resources: Sequence[Resource] = ()


class ResourceReader:
    def __init__(self, path: Path, note_format: NoteFormat) -> None:
        self.ends_in_line_break = False
        self._path, self._note_format = path, note_format

    def read_notes(self, on_progress: ProgressCallback = ignore_progress) -> ResourceFile:
        # A wrong mapping is no sign of a file that is still being written.
        self.ends_in_line_break = True
        sources = {source for column in map_columns(self._note_format) for source in column.sources}
        resources, invalid_numbers, first_problem, valid_count, number = [], [], "", 0, 0
        with open_checked_file(self._path) as file:
            byte_count = os.fstat(file.fileno()).st_size
            for number, line in enumerate(file, 1):
                self.ends_in_line_break = line.endswith(b"\n")
                try:
                    if line := line.removeprefix(codecs.BOM_UTF8).strip():
                        resources += parse_resources(line, number, sources)
                        valid_count += 1
                except InputError as error:
                    first_problem = first_problem or str(error)
                    invalid_numbers.append(number)
                if number % _PROGRESS_LINE_COUNT == 0:
                    on_progress(f"reading {self._path.name}", file.tell(), byte_count)
        problems = (
            [report_invalid_rows(self._path, first_problem, invalid_numbers, valid_count)]
            if first_problem
            else []
        )
        return ResourceFile([], [], 0, problems, invalid_numbers[-1:] != [number], resources=resources)
