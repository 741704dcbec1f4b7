"""`peermoe model replace` and `model set`: change the model of the enrolled fleet."""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from typing import Annotated, Any, Final

import msgspec
import typer

from peermoe.cli import options
from peermoe.cli.approval import format_names
from peermoe.cli.node_api import ClusterOption, ConfigOption, NodeApi, ReasonOption, find_coordinator
from peermoe.data.proposal import declare_columns
from peermoe.durations import HTTP_TIMEOUT_S, POLL_S
from peermoe.enrolment.genesis import ModelSettings, compute_initial_digests
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.records import ModelDescription
from peermoe.model.acuity import find_urgent_indices
from peermoe.model.conversion import (
    assign_term_indices,
    check_filter,
    check_replaceable,
    keeps_weights,
    list_changes,
)
from peermoe.model.protocol import ModelSpec
from peermoe.model.ranks import ORDINAL_OPTION
from peermoe.model.registry import OPTIONS_TYPES, PACKAGED_MODELS, set_training_options

app = typer.Typer(help="Change the model of a running network.", no_args_is_help=True)

ForceOption = Annotated[bool, typer.Option("--force", help="Go on although some clinics cannot run it.")]
DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Only list the changes and those clinics.")]

# Above the coordinator's own limits.
_REQUEST_TIMEOUT_S: Final = 2000.0
# After these refusals, the same request may succeed at the same or another coordinator.
_FAILOVER_CODES: Final = ("node_unreachable", "standby", "catching_up", "ledger_unavailable")
_FAILOVER_TIMEOUT_S: Final = 2 * HTTP_TIMEOUT_S
# A merge and a rollback need them.
_MIN_READY_COUNT: Final = 3
# `create_spec` derives them from the option `encoder`.
_PINNED_OPTIONS: Final = ("encoder_revision", "encoder_digest")


class _CurrentModel(msgspec.Struct):
    model_id: str
    model: ModelDescription


@app.command("replace")
def replace_model(
    model: Annotated[str | None, typer.Option(help="As in `init`. A custom model is always named.")] = None,
    model_options: options.ModelOptionsOption = None,
    labels: Annotated[str | None, typer.Option(help="The whole label set, comma-separated.")] = None,
    text_column: options.TextColumnOption = None,
    column: options.ColumnOption = None,
    vocabulary: options.VocabularyOption = None,
    expert_size: options.ExpertSizeOption = None,
    seed: Annotated[int | None, typer.Option(min=0, max=2**32, help="For initial weights.")] = None,
    is_forced: ForceOption = False,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    reason: ReasonOption = "",
) -> None:
    """Change the labels, columns, options or model. Whatever is not named stays, as do the weights that fit.

    --column and --text-column list all structured columns. Exit 1 if a clinic lacks the code or a column.
    """
    overrides = options.parse_model_overrides(
        model, model_options, labels, expert_size, None, seed, vocabulary
    )
    if not (overrides or text_column or column):
        raise InputError("name a change, such as --labels, --column, --model or --model-option")
    find_api = partial(find_coordinator, config, cluster, reason)
    current = _fetch_model(find_api)
    old = current.model.spec
    if text_column or column:
        overrides["columns"] = declare_columns(text_column or (old.columns or ())[:1], column or (), {})
    if overrides.keys() == {"vocabulary"}:
        # A new spec would have the tensors of this release, which a network of an earlier one may lack.
        spec = msgspec.structs.replace(old, vocabulary=overrides["vocabulary"])
        _change_model(
            find_api, current, msgspec.structs.replace(current.model, spec=spec), is_forced, is_dry_run
        )
        return
    settings = _inherit_settings(old, overrides)
    spec = settings.create_spec()
    spec = assign_term_indices(old, msgspec.structs.replace(spec, columns=spec.columns or old.columns))
    if old.list_urgent_indices() and not spec.list_urgent_indices():
        if find_urgent_indices(spec.labels[:3]):
            spec = msgspec.structs.replace(spec, extends_acuity=True)
        else:
            typer.echo(
                "The labels no longer start with acuity 1, 2 and 3, so nothing checks for under-triage."
            )
    model_description = ModelDescription(spec, compute_initial_digests(spec, settings.factory))
    _change_model(find_api, current, model_description, is_forced, is_dry_run)


@app.command("set")
def set_options(
    settings: Annotated[
        list[str], typer.Argument(metavar="KEY=VALUE...", help="The model's training options.")
    ],
    is_forced: ForceOption = False,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    reason: ReasonOption = "",
) -> None:
    """Change training settings from the next round on. All weights and version numbers stay."""
    values = dict(map(options.parse_model_option, settings))
    find_api = partial(find_coordinator, config, cluster, reason)
    current = _fetch_model(find_api)
    model = msgspec.structs.replace(current.model, spec=set_training_options(current.model.spec, values))
    _change_model(find_api, current, model, is_forced, is_dry_run)


def _inherit_settings(old: ModelSpec, overrides: dict[str, Any]) -> ModelSettings:
    if old.name not in PACKAGED_MODELS and "model" not in overrides:
        raise InputError(f"the model {old.name!r} is custom; name its factory with --model")
    labels = overrides.get("labels", old.labels)
    fields = {"model": old.name, "labels": labels, "seed": old.seed, "vocabulary": old.vocabulary or None}
    fields["columns"] = old.get_columns() if old.declarations else old.columns or ()
    if overrides.get("model", old.name) == old.name:
        given = overrides.get("options", {})
        # A network of an earlier release may have stored options that no longer exist.
        names = set(OPTIONS_TYPES[old.name].__struct_fields__ if old.name in OPTIONS_TYPES else old.options)
        names.difference_update(_PINNED_OPTIONS if "encoder" in given else ())
        kept = {name: value for name, value in old.options.items() if name in names}
        if "revision" in names:
            # It changes how the kept weights are read, so only the operator raises it.
            kept.setdefault("revision", 1)
        if "encoder_kernels" in names and "encoder" not in given:
            # The kept weights were trained on the other runtime's embeddings.
            kept.setdefault("encoder_kernels", False)
        if ORDINAL_OPTION in names:
            # Another value would convert every routed expert.
            kept.setdefault(ORDINAL_OPTION, False)
        overrides = overrides | {"options": kept | given}
        # Each label adds a row to these tensors. With the same total size, no row would fit any more.
        fields["expert_bytes"] = 4 * sum(
            len(labels) * math.prod(shape[1:]) if shape[0] == len(old.labels) else math.prod(shape)
            for shape in old.expert_shapes.values()
        )
    return ModelSettings(**fields | overrides)


def _fetch_model(find_api: Callable[[], NodeApi]) -> _CurrentModel:
    current = msgspec.json.decode(find_api().send_request("GET", "/v1/models/current"), type=_CurrentModel)
    check_replaceable(current.model.spec)
    return current


def _post_request(find_api: Callable[[], NodeApi], path: str, body: object) -> Any:
    """The requests are idempotent, so they are repeated through a restart or a takeover."""
    deadline = math.inf
    while True:
        try:
            return find_api().request_json("POST", path, body, _REQUEST_TIMEOUT_S)
        except RefusalError as error:
            if error.code not in _FAILOVER_CODES:
                raise
            if time.monotonic() > (deadline := min(deadline, time.monotonic() + _FAILOVER_TIMEOUT_S)):
                raise RefusalError(
                    error.code, f"{error}; repeat the command at the active coordinator"
                ) from None
        time.sleep(POLL_S)


def _change_model(
    find_api: Callable[[], NodeApi],
    current: _CurrentModel,
    model: ModelDescription,
    is_forced: bool,
    is_dry_run: bool,
) -> None:
    if msgspec.to_builtins(model) == msgspec.to_builtins(current.model):
        typer.echo("The network has this model already.")
        return
    typer.echo(
        "\n".join(list_changes(current.model.spec, model.spec)) or "The model's code or shapes change."
    )
    if not keeps_weights(current.model.spec, model.spec):
        typer.echo("No trained weights fit the new model, so training starts again.")
    if model.spec.vocabulary != current.model.spec.vocabulary:
        typer.echo("A clinic keeps a word that `init` did not add only if its own `vocabulary` file has it.")
    check = _post_request(find_api, "/v1/models/checks", {"model": model})
    typer.echo(
        "\n".join(_format_check(check["ready_count"], check["unready_clinics"], check["absent_clinics"]))
    )
    if check["ready_count"] < _MIN_READY_COUNT:
        remedy = "; absent ones may still be joining after an earlier change" * bool(check["absent_clinics"])
        raise RefusalError("clinics_unready", f"fewer than {_MIN_READY_COUNT} nodes are ready{remedy}")
    if check["unready_clinics"] and not is_forced:
        raise RefusalError(
            "clinics_unready", "nothing was changed; prepare those clinics, or go on with --force"
        )
    if is_dry_run:
        return
    answer = _post_request(find_api, "/v1/models", {"model": model, "replaced_model_id": current.model_id})
    # A repeated request does not learn the name.
    release = answer["previous_release"] or "before-model-change-N, the last in `peermoe release`"
    undo = f"To undo it: peermoe rollback --release {release}"
    try:
        check_filter(model.spec, current.model.spec)
    except InputError:
        undo = f"No rollback turns the name filter off again. The previous model is the release {release}"
    typer.echo(
        "The model is changed. A clinic with an approved release serves that until the next promotion."
    )
    typer.echo(undo)


def _format_check(ready_count: int, refusals: dict[str, str], absent_names: Sequence[str]) -> list[str]:
    names_by_cause = defaultdict(list)
    for name, cause in refusals.items():
        names_by_cause["".join(filter(str.isprintable, cause))].append(name)
    return [
        f"Ready: {ready_count} nodes.",
        *(f"Not ready: {format_names(names, True)}: {cause}" for cause, names in names_by_cause.items()),
        *([f"Not checked, because absent: {format_names(absent_names)}."] if absent_names else []),
    ]
