"""`peermoe data`: generate synthetic clinics, and check real exports."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli import options
from peermoe.data.exports import check_export_file, check_exports, list_exports
from peermoe.data.generate import SCENARIOS, generate_clinics, write_data_directory
from peermoe.data.links import LINK_PROFILES, read_links
from peermoe.data.notes import DEFAULT_LABELS, Notes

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


@app.command("check")
def check_data(
    path: Annotated[Path, typer.Argument(help="An export file, a clinic's directory or a data directory.")],
    text_column: options.TextColumnOption = None,
    label_column: options.LabelColumnOption = "label",
    labels: options.LabelsOption = None,
    file_encoding: options.FileEncodingOption = "utf-8",
) -> None:
    """Read exports as a clinic would, and print their counts. No note is printed."""
    note_format = options.create_note_format(text_column, label_column, file_encoding)
    label_set = DEFAULT_LABELS if labels is None else options.parse_labels(labels)
    if not path.is_dir():
        notes = check_export_file(path, label_set, note_format)
        typer.echo("\n".join([_describe_notes(notes, label_set), *notes.problems]))
        return
    # A clinic's own directory may have subdirectories too, but a data directory has no exports of its own.
    has_exports = any(file.name != "links.csv" and file.suffix != ".json" for file in list_exports(path))
    clinic_directories = (
        [] if has_exports else sorted(child for child in path.glob("[!.]*") if child.is_dir())
    )
    for directory in clinic_directories or [path]:
        snapshot = check_exports(directory, label_set, note_format)
        typer.echo(f"{directory} train: {_describe_notes(snapshot.train, label_set)}")
        if snapshot.test:
            typer.echo(f"{directory} test: {_describe_notes(snapshot.test, label_set)}")
        for message in snapshot.errors + snapshot.notices:
            typer.echo(message)
    if (links_path := path / "links.csv").exists():
        links = read_links(links_path).values()
        typer.echo(f"{links_path}: {len(links)} clinics, {sum(link.inbound for link in links)} inbound")
