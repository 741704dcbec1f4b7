"""`peermoe data`: generate synthetic clinics, and check real exports."""

import shlex
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli import options
from peermoe.columns.declaration import format_option
from peermoe.data.exports import check_export_file, check_exports, list_exports
from peermoe.data.generate import SCENARIOS, generate_clinics, write_data_directory
from peermoe.data.links import LINK_PROFILES, read_links
from peermoe.data.notes import DEFAULT_LABELS, Notes
from peermoe.data.proposal import (
    Proposal,
    Samples,
    describe_unit_conflicts,
    find_text_column,
    is_usable_column,
    propose_column,
    propose_columns,
    sample_columns,
)
from peermoe.data.schema import bind_columns

app = typer.Typer(help="Generate synthetic notes, and check exports.", no_args_is_help=True)


@app.command("generate")
def generate_data(
    output: Annotated[Path, typer.Option(help="A new or empty directory.")],
    scenario: Annotated[str, typer.Option(help=f"One of: {', '.join(SCENARIOS)}.")] = "skew",
    clinics: Annotated[int, typer.Option(help="The number of clinics.")] = 24,
    seed: Annotated[int, typer.Option(help="The same seed gives the same files.")] = 0,
    link_profile: Annotated[str, typer.Option(help=f"One of: {', '.join(LINK_PROFILES)}.")] = "reference",
) -> None:
    """Write a data directory of synthetic triage notes."""
    generated = generate_clinics(scenario, clinics, seed, link_profile)
    write_data_directory(generated, output)
    train_count = sum(len(clinic.train_texts) for clinic in generated)
    test_count = sum(len(clinic.test_texts) for clinic in generated)
    typer.echo(
        f"Wrote {clinics} clinics with {train_count:,} training and {test_count:,} test notes to {output}"
    )


def _describe_notes(notes: Notes, labels: Sequence[str]) -> str:
    counts = sorted(Counter(notes.label_indices).items())
    distribution = ", ".join(f"{labels[index]}: {count}" for index, count in counts)
    return f"{len(notes.texts)} notes ({distribution}), {notes.skipped_row_count} rows skipped"


def _list_clinic_directories(path: Path) -> list[Path]:
    # A clinic's own directory may have subdirectories too, but a data directory has no exports of its own.
    has_exports = any(file.name != "links.csv" and file.suffix != ".json" for file in list_exports(path))
    return ([] if has_exports else sorted(child for child in path.glob("[!.]*") if child.is_dir())) or [path]


def _print_proposals(named: Sequence[Proposal], samples: Samples) -> None:
    """Without named structured columns, propose all that have values and identify nobody."""
    proposals = named[1:] or [
        propose_column(name, values) for name, values in samples.items() if is_usable_column(name, values)
    ]
    if proposals:
        typer.echo("Proposed columns for `init` or `cluster up`. Omit any that is not known at triage:")
        typer.echo(f"  --text-column {shlex.quote(named[0].column.name)}")
    for column, is_certain in proposals:
        typer.echo(
            f"  {format_option(column.format_declaration())}{'' if is_certain else '  # a guess: confirm it'}"
        )


@app.command("check")
def check_data(
    path: Annotated[Path, typer.Argument(help="An export file, a clinic's directory or a data directory.")],
    text_column: options.TextColumnOption = None,
    column: options.ColumnOption = None,
    label_column: options.LabelColumnOption = "label",
    id_column: options.IdColumnOption = None,
    fhir_source: options.FhirSourceOption = None,
    labels: options.LabelsOption = None,
    file_encoding: options.FileEncodingOption = "utf-8",
) -> None:
    """Read exports as a clinic would, print their counts, and propose their columns. No note is printed."""
    label_set = DEFAULT_LABELS if labels is None else options.parse_labels(labels)
    directories = _list_clinic_directories(path) if path.is_dir() else []
    paths = [file for directory in directories for file in list_exports(directory)] if directories else [path]
    text_name = find_text_column(text_column or (), column or ())
    note_format = options.create_note_format(
        [text_name], label_column, file_encoding, id_column=id_column, fhir_sources=fhir_source
    )
    samples = sample_columns(paths, note_format)
    proposals = propose_columns(text_column or (), column or (), samples)
    note_format = bind_columns(note_format, [proposal.column for proposal in proposals])
    if not directories:
        notes = check_export_file(path, label_set, note_format)
        typer.echo(
            "\n".join(
                [
                    _describe_notes(notes, label_set),
                    *notes.problems,
                    *describe_unit_conflicts(note_format, notes.texts),
                ]
            )
        )
    for directory in directories:
        snapshot = check_exports(directory, label_set, note_format)
        typer.echo(f"{directory} train: {_describe_notes(snapshot.train, label_set)}")
        if snapshot.test:
            typer.echo(f"{directory} test: {_describe_notes(snapshot.test, label_set)}")
        for message in (
            *snapshot.errors,
            *snapshot.notices,
            *describe_unit_conflicts(note_format, snapshot.train.texts),
        ):
            typer.echo(message)
    if (links_path := path / "links.csv").exists():
        links = read_links(links_path).values()
        typer.echo(f"{links_path}: {len(links)} clinics, {sum(link.inbound for link in links)} inbound")
    _print_proposals(proposals, samples)
