"""`peermoe export --offline`: a clinic's own model, from its state directory."""

from pathlib import Path

import typer

from peermoe.clinic.offline_export import export_stored_model
from peermoe.config import ClinicConfig
from peermoe.ledger.records import format_expert
from peermoe.model.export import ModelFile
from peermoe.protocol.answers import Channel
from peermoe.storage.files import replace_file


def export_offline(config: ClinicConfig, channel: Channel | None, output: Path) -> None:
    replace_file(output, export_stored_model(config, channel).parts)
    file = ModelFile(output)
    typer.echo(f"Wrote the personal model to {output} ({output.stat().st_size:,} bytes)")
    if file.promotion:
        typer.echo("It is release {}, approved as version {}.".format(*file.promotion))
    versions = (f"{format_expert(expert)}={version}" for expert, version in sorted(file.versions.items()))
    typer.echo(f"Versions: {' '.join(versions)}")
