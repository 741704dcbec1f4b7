"""`peermoe cluster`: a coordinator and many clinics as processes on this machine."""

from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli import options
from peermoe.cli.conditions import Conditions
from peermoe.cli.option_groups import expand_option_groups
from peermoe.cli.privacy import PrivacyOptions
from peermoe.cli.progress import LinePrinter
from peermoe.errors import InputError
from peermoe.testing.cluster.launcher import run_cluster
from peermoe.testing.cluster.options import ClusterOptions, list_clinics

app = typer.Typer(help="Run a whole network on this machine.", no_args_is_help=True)


@app.command("up")
@expand_option_groups
def start_cluster(
    *,
    data: Annotated[Path, typer.Option(help="A directory with one subdirectory per clinic.")],
    state: Annotated[
        Path, typer.Option(help="Keys, configuration, logs and state. An existing one resumes.")
    ],
    rounds: Annotated[
        int | None, typer.Option(min=0, help="Write the report and exit after these rounds.")
    ] = None,
    keep_running: Annotated[
        bool, typer.Option("--keep-running", help="Keep serving after --rounds.")
    ] = False,
    report: options.ReportOption = None,
    report_details: options.ReportDetailsOption = False,
    round_interval: options.RoundIntervalOption = 0,
    round_deadline: options.RoundDeadlineOption = None,
    no_train: Annotated[
        bool, typer.Option("--no-train", help="Take contributions only through the API.")
    ] = False,
    model: options.ModelOption = None,
    model_options: options.ModelOptionsOption = None,
    expert_size: options.ExpertSizeOption = None,
    encoding: options.EncodingOption = None,
    masking: options.MaskingOption = None,
    seed: options.SeedOption = None,
    labels: options.LabelsOption = None,
    vocabulary: options.VocabularyOption = None,
    text_column: options.TextColumnOption = None,
    column: options.ColumnOption = None,
    label_column: options.LabelColumnOption = "label",
    id_column: options.IdColumnOption = None,
    fhir_source: options.FhirSourceOption = None,
    file_encoding: options.FileEncodingOption = "utf-8",
    matching: options.MatchingOption = None,
    privacy: PrivacyOptions,
    conditions: Conditions,
    disk_limit_mb: options.DiskLimitOption = None,
    api_port: Annotated[
        int | None,
        typer.Option(min=1, max=65535, help="The coordinator's API port.", show_default="a free one"),
    ] = None,
) -> None:
    """Start a coordinator and one process per clinic. SIGINT or SIGTERM stops every node."""
    if state.resolve().is_relative_to(data.resolve()):
        raise InputError(f"--state {state} is inside --data {data}, where it would be taken for a clinic")
    clinics = list_clinics(data, require_links=conditions.emulate_links)
    cluster_options = ClusterOptions(
        state_directory=state.resolve(),
        clinics=clinics,
        model_overrides=options.parse_model_overrides(
            model, model_options, labels, expert_size, encoding, seed, vocabulary, masking
        )
        | privacy.create_overrides(sum(clinic.link.role == "clinic" for clinic in clinics)),
        note_format=options.create_note_format(
            text_column, label_column, file_encoding, id_column=id_column, fhir_sources=fhir_source
        ),
        text_columns=text_column or (),
        declarations=column or (),
        rounds=options.create_round_config(rounds, round_interval, round_deadline, matching),
        train=not no_train,
        disk_limit_mb=disk_limit_mb,
        coordinator_api_port=api_port,
        keep_running=keep_running,
        report_file=report,
        report_details=report_details,
    )
    run_cluster(conditions.configure_cluster(cluster_options), LinePrinter())
