"""`peermoe predict` and `export`: use the trained model, on a running clinic or offline."""

import io
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Final

import msgspec
import typer

from peermoe.cli import options
from peermoe.cli.node_api import (
    ClinicOption,
    ClusterOption,
    ConfigOption,
    find_clinic,
    find_clinic_config,
)
from peermoe.cli.offline_export import export_offline
from peermoe.cli.option_groups import expand_option_groups
from peermoe.cli.predictor import (
    ModelSource,
    TextColumnOption,
    open_predictor,
)
from peermoe.columns import Note
from peermoe.config import NoteFormat
from peermoe.data.auxiliary_rows import is_totals_row
from peermoe.data.bound_format import get_declarations
from peermoe.data.notes import join_cells
from peermoe.data.table import parse_valid_table
from peermoe.data.units_row import UnitsRow
from peermoe.data.workbook import read_table_text
from peermoe.errors import InputError
from peermoe.protocol.answers import Channel
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.manifest import load_manifest
from peermoe.text_files import decode_text

_EXPORT_TIMEOUT_S: Final = 3600.0


def _read_rows(
    texts: Sequence[str], input_file: Path | None, note_format: NoteFormat
) -> list[tuple[int, Note]]:
    """Return each note with its row number, or its position among the arguments. Blank lines are skipped."""
    if input_file and texts:
        raise InputError("give notes either as arguments or in --input, not both")
    columns = note_format.text_columns
    if input_file:
        rows = parse_valid_table(
            input_file, read_table_text(input_file, note_format.encoding, columns), columns
        )
        notes = []
        for row in UnitsRow(input_file, get_declarations(note_format), text_index=0).apply_units(rows):
            if is_totals_row(row, row.values[0]):
                typer.echo(f"{input_file}, row {row.number}: skipped as a totals row", err=True)
            else:
                notes.append((row.number, join_cells(note_format, row.values)))
        return notes
    if texts:
        return list(enumerate(texts, 1))
    lines = io.StringIO(decode_text(sys.stdin.buffer.read(), note_format.encoding, "stdin"), newline=None)
    return [(number, line.strip()) for number, line in enumerate(lines, 1) if line.strip()]


@expand_option_groups
def predict_notes(
    *,
    texts: Annotated[
        list[str] | None, typer.Argument(help="Notes.", show_default="the lines of stdin")
    ] = None,
    input_file: Annotated[
        Path | None, typer.Option("--input", help="A CSV, TSV or .xlsx file of notes.")
    ] = None,
    source: ModelSource,
    text_column: TextColumnOption = None,
    file_encoding: Annotated[
        str | None,
        typer.Option(
            help="The encoding of --input or stdin.", show_default="utf-8, or for --input the clinic's"
        ),
    ] = None,
) -> None:
    """Print one JSON line per note: its row, label and probabilities, or why the model abstains."""
    predictor = open_predictor(source)
    encoding = file_encoding or (None if input_file else "utf-8")
    rows = _read_rows(texts or [], input_file, predictor.create_note_format(text_column, None, encoding))
    numbers = iter([number for number, _ in rows])
    for batch in predictor.iterate_batches([text for _, text in rows]):
        lines = [{"row": next(numbers), **prediction} for prediction in batch]
        typer.echo(msgspec.json.Encoder().encode_lines(lines), nl=False)


def export_model(
    output: Annotated[Path, typer.Option(callback=options.check_output_file, help="The safetensors file.")],
    personal: Annotated[
        bool, typer.Option("--personal", help="This clinic's own model, which is as sensitive as its notes.")
    ] = False,
    is_offline: Annotated[
        bool,
        typer.Option("--offline", help="Read the personal model from a stopped or cut-off clinic's disk."),
    ] = False,
    channel: Annotated[
        Channel | None, typer.Option(help="With --offline.", show_default="approved, if the clinic has it")
    ] = None,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    clinic: ClinicOption = None,
) -> None:
    """Write the shared model, or a clinic's personal one. It works without the network."""
    if is_offline:
        export_offline(find_clinic_config(config, cluster, clinic), channel, output)
        return
    if channel:
        raise InputError("--channel needs --offline, which also works while the clinic runs")
    if cluster and not clinic and not personal:
        clinic = load_manifest(cluster).clinics[0].name
    scope = "personal" if personal else "shared"
    content, headers = find_clinic(config, cluster, clinic).fetch_response(
        "GET", f"/v1/model?scope={scope}", None, _EXPORT_TIMEOUT_S
    )
    replace_file(output, content, 0o600 if personal else 0o644)
    if reason := headers.get("X-Own-Cohorts"):
        typer.echo(f"The file has this clinic's cohorts at their last known versions ({reason}).", err=True)
    if headers.get("X-Cohort-Sizes"):
        typer.echo("Some clinics have not reported their usage, so other cohorts may be larger.", err=True)
    typer.echo(f"Wrote the {scope} model to {output} ({len(content):,} bytes)")
