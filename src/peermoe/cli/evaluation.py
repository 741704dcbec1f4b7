"""`peermoe evaluate`: scores a running clinic or an export on labelled notes."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from peermoe.cli import options
from peermoe.cli.approval import evaluate_fleet
from peermoe.cli.local_comparison import compare_with_local_only
from peermoe.cli.node_api import find_clinic_config, find_coordinator
from peermoe.cli.option_groups import expand_option_groups
from peermoe.cli.predictor import (
    ModelSource,
    TextColumnOption,
    open_predictor,
)
from peermoe.config import NoteFormat
from peermoe.data.exports import check_export_file, check_exports
from peermoe.data.notes import Notes
from peermoe.errors import InputError
from peermoe.model.evaluation import Evaluation, evaluate_predictions
from peermoe.model.prediction import parse_rows

# A wider confusion matrix does not fit a terminal, so only its largest entries are printed.
_MAX_MATRIX_LABEL_COUNT = 12


def _read_test_notes(source: ModelSource, labels: Sequence[str], note_format: NoteFormat) -> Notes:
    node_config = (
        None if source.model_file else find_clinic_config(source.config, source.cluster, source.clinic)
    )
    if node_config is None or node_config.data_directory is None:
        raise InputError("give the labelled notes in --input FILE")
    note_format = msgspec.structs.replace(
        note_format, id_column=node_config.notes.id_column, fhir_sources=node_config.notes.fhir_sources
    )
    if (notes := check_exports(node_config.data_directory, labels, note_format).test) is None:
        raise InputError(f"{node_config.data_directory} has no test.csv; give labelled notes in --input FILE")
    return notes


def _parse_urgent_indices(text: str, labels: Sequence[str]) -> list[int]:
    urgent_labels = options.parse_labels(text)
    if not set(urgent_labels) <= set(labels):
        raise InputError(f"--urgent-labels is {text!r}; expected some of: {', '.join(labels)}")
    return [labels.index(label) for label in urgent_labels]


def _format_confusions(matrix: list[list[int]], labels: Sequence[str]) -> list[str]:
    names = [*labels, "abstained"]
    if len(labels) > _MAX_MATRIX_LABEL_COUNT:
        errors = [
            (count, i, j) for i, row in enumerate(matrix) for j, count in enumerate(row) if count and i != j
        ]
        largest = sorted(errors, reverse=True)[:_MAX_MATRIX_LABEL_COUNT]
        return [
            "Commonest errors (--json has all):",
            *(f"{n:6}  {names[i]} -> {names[j]}" for n, i, j in largest),
        ]
    cells = [["", *names], *([label, *map(str, row)] for label, row in zip(labels, matrix, strict=True))]
    widths = [max(map(len, column)) + 2 for column in zip(*cells, strict=True)]
    return ["True labels (rows) and predictions:", *("".join(map(str.rjust, row, widths)) for row in cells)]


def _format_evaluation(result: Evaluation, labels: Sequence[str], urgent_indices: Sequence[int]) -> str:
    reasons = "".join(f", {count} {reason}" for reason, count in result.abstain_reasons.items())
    lines = [
        f"Notes              {result.note_count}",
        f"Accuracy           {result.accuracy:.1%}",
        f"Abstentions        {result.abstention_rate:.1%}{reasons}",
    ]
    if result.under_triage_rate is not None:
        urgent = " or ".join(labels[index] for index in urgent_indices)
        lines.append(f"Under-triage       {result.under_triage_rate:.1%} of the notes labelled {urgent}")
    if result.calibration_error is not None:
        lines += [f"Calibration error  {result.calibration_error:.3f}", "", "Probability  Accuracy  Notes"]
        lines += [
            f"{b.mean_probability:11.0%}  {b.accuracy:8.0%}  {b.note_count:5}" for b in result.calibration
        ]
    return "\n".join([*lines, "", *_format_confusions(result.confusion_matrix, labels)])


@expand_option_groups
def evaluate_model(
    *,
    input_file: Annotated[
        Path | None, typer.Option("--input", help="Labelled notes.", show_default="the clinic's test.csv")
    ] = None,
    source: ModelSource,
    text_column: TextColumnOption = None,
    label_column: Annotated[
        str | None,
        typer.Option(help="The column that holds the label.", show_default="the clinic's, or label"),
    ] = None,
    file_encoding: Annotated[
        str | None, typer.Option(help="The file's character encoding.", show_default="the clinic's, or utf-8")
    ] = None,
    urgent_labels: Annotated[
        str | None, typer.Option(help="Comma-separated, for under-triage.", show_default="1,2 of acuity")
    ] = None,
    release: Annotated[str | None, typer.Option(help="With --fleet, the release to score.")] = None,
    is_fleet: Annotated[
        bool, typer.Option("--fleet", help="On the coordinator: score --release on every clinic's test.csv.")
    ] = False,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=1, max=3600, help="With --fleet, seconds to wait for a clinic.")
    ] = 600,
    is_local_only: Annotated[
        bool,
        typer.Option("--local-only", help="Also train the model on this clinic's notes alone, and compare."),
    ] = False,
    local_round_count: Annotated[
        int, typer.Option("--local-rounds", min=1, help="With --local-only, the rounds to train.")
    ] = 40,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Print accuracy, under-triage, calibration, abstentions and the confusion matrix."""
    if is_fleet or release is not None:
        is_local = source != ModelSource(config=source.config, cluster=source.cluster)
        if not (is_fleet and release) or any(
            (is_local, is_local_only, input_file, text_column, label_column, file_encoding)
        ):
            raise InputError(
                "--release NAME and --fleet go together, with the coordinator's --config or --cluster; "
                "each clinic reads its own test.csv"
            )
        api = find_coordinator(source.config, source.cluster)
        urgent = options.parse_labels(urgent_labels) if urgent_labels else None
        evaluate_fleet(api, release, urgent, timeout_s, as_json)
        return
    if is_local_only and source.model_file:
        raise InputError(
            "--local-only trains on a clinic's notes, so it needs --config or --cluster, not --model-file"
        )
    clinic_config = (
        find_clinic_config(source.config, source.cluster, source.clinic) if is_local_only else None
    )
    predictor = open_predictor(source)
    labels, note_format = (
        predictor.labels,
        predictor.create_note_format(text_column, label_column, file_encoding),
    )
    urgent_indices = (
        predictor.urgent_indices if urgent_labels is None else _parse_urgent_indices(urgent_labels, labels)
    )
    if input_file:
        notes = check_export_file(input_file, labels, note_format)
    else:
        notes = _read_test_notes(source, labels, note_format)
    if not notes.texts:
        raise InputError(f"{input_file or 'test.csv'} has no row with both a text and a label")
    if notes.skipped_row_count:
        typer.echo(f"Skipped {notes.skipped_row_count} rows without a text or a valid label.", err=True)
    rows = [row for batch in predictor.iterate_batches(notes.texts) for row in batch]
    predictions = parse_rows(rows, labels)
    result = evaluate_predictions(predictions, notes.label_indices, urgent_indices)
    fields, lines = msgspec.structs.asdict(result), [_format_evaluation(result, labels, urgent_indices)]
    if clinic_config:
        comparison = compare_with_local_only(
            clinic_config, local_round_count, notes, predictions, urgent_indices
        )
        fields["local_only"] = comparison
        lines += ["", *comparison.format_lines()]
    typer.echo(msgspec.json.encode({"labels": labels, **fields}) if as_json else "\n".join(lines))
