"""`peermoe predict` and `export`: use the trained model, on a running clinic or offline."""

import io
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import typer

from peermoe.cli import options
from peermoe.cli.node_api import (
    ClinicOption,
    ClusterOption,
    ConfigOption,
    NodeApi,
    find_clinic,
    load_node_config,
)
from peermoe.config import ClinicConfig, NoteFormat
from peermoe.data.notes import join_cells
from peermoe.data.table import iterate_rows
from peermoe.data.workbook import read_table_text
from peermoe.errors import InputError
from peermoe.model.export import load_offline_model
from peermoe.model.registry import resolve_factory
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.manifest import load_manifest
from peermoe.text_files import decode_text

_BATCH_LENGTH: Final = 512
_EXPORT_TIMEOUT_S: Final = 3600.0

Predictor = Callable[[Sequence[str]], list[dict[str, Any]]]


def _create_offline_predictor(model_file: Path, factory: str | None) -> Predictor:
    model = load_offline_model(model_file, factory and resolve_factory(factory, Path.cwd()))
    return lambda texts: model.predict_texts(texts).format_rows(model.spec.labels)


def _create_online_predictor(api: NodeApi) -> Predictor:
    return lambda texts: api.request_json("POST", "/v1/predict", {"texts": texts})["predictions"]


def _read_rows(
    texts: Sequence[str], input_file: Path | None, note_format: NoteFormat
) -> list[tuple[int, str]]:
    """Return each note with its row number, or its position among the arguments. Blank lines are skipped."""
    if input_file and texts:
        raise InputError("give notes either as arguments or in --input, not both")
    columns = note_format.text_columns
    if input_file:
        rows = iterate_rows(input_file, read_table_text(input_file, note_format.encoding, columns), columns)
        return [(number, join_cells(note_format, values)) for number, values in rows]
    if texts:
        return list(enumerate(texts, 1))
    lines = io.StringIO(decode_text(sys.stdin.buffer.read(), note_format.encoding, "stdin"), newline=None)
    return [(number, line.strip()) for number, line in enumerate(lines, 1) if line.strip()]


def predict_notes(
    texts: Annotated[
        list[str] | None, typer.Argument(help="Notes.", show_default="the lines of stdin")
    ] = None,
    input_file: Annotated[
        Path | None, typer.Option("--input", help="A CSV, TSV or .xlsx file of notes.")
    ] = None,
    model_file: Annotated[
        Path | None, typer.Option("--model-file", "--model", help="Predict offline from this export.")
    ] = None,
    factory: Annotated[str | None, typer.Option(help="With --model-file, a custom model's factory.")] = None,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    clinic: ClinicOption = None,
    text_column: Annotated[
        list[str] | None, typer.Option(help="Repeat to join several.", show_default="as in --config, or text")
    ] = None,
    file_encoding: Annotated[
        str | None,
        typer.Option(
            help="The encoding of --input or stdin.", show_default="utf-8, or for --input as in --config"
        ),
    ] = None,
) -> None:
    """Print one JSON line per note: its row, label and probabilities, or why the model abstains."""
    if bool(model_file) == bool(config or cluster):
        raise InputError(
            "give either --model-file, or a running clinic with --config or --cluster and --clinic"
        )
    if model_file:
        predict_labels = _create_offline_predictor(model_file, factory)
    else:
        predict_labels = _create_online_predictor(find_clinic(config, cluster, clinic))
    node_config = config and load_node_config(config)
    default = node_config.notes if isinstance(node_config, ClinicConfig) else NoteFormat()
    encoding = file_encoding or (default.encoding if input_file else "utf-8")
    note_format = NoteFormat(tuple(text_column or default.text_columns), encoding=encoding)
    rows = _read_rows(texts or [], input_file, note_format)
    for start in range(0, len(rows), _BATCH_LENGTH):
        numbers, batch = zip(*rows[start : start + _BATCH_LENGTH], strict=True)
        lines = [
            {"row": number, **prediction}
            for number, prediction in zip(numbers, predict_labels(batch), strict=True)
        ]
        typer.echo(msgspec.json.Encoder().encode_lines(lines), nl=False)


def export_model(
    output: Annotated[Path, typer.Option(callback=options.check_output_file, help="The safetensors file.")],
    personal: Annotated[
        bool, typer.Option("--personal", help="This clinic's own model, which is as sensitive as its notes.")
    ] = False,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    clinic: ClinicOption = None,
) -> None:
    """Write the shared model, or a clinic's personal one. It works without the network."""
    if cluster and not clinic and not personal:
        clinic = load_manifest(cluster).clinics[0].name
    scope = "personal" if personal else "shared"
    content, headers = find_clinic(config, cluster, clinic).fetch_response(
        "GET", f"/v1/model?scope={scope}", None, _EXPORT_TIMEOUT_S
    )
    replace_file(output, content, 0o600 if personal else 0o644)
    if reason := headers.get("X-Own-Cohorts"):
        typer.echo(
            f"The experts are those of this clinic's cohorts, not of the largest ({reason}).", err=True
        )
    typer.echo(f"Wrote the {scope} model to {output} ({len(content):,} bytes)")
