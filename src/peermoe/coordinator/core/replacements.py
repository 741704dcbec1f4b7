"""Replaces the model between rounds, on every lineage or on none.

Two clinics convert the heads whose encoding changes, and hold the results. The core that records the
replacement then ends, because all its parts were built for the previous model.
"""

from collections.abc import Mapping, MutableMapping, Sequence

import msgspec

from peermoe.coordinator.core import events
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.releases import append_release
from peermoe.errors import InputError, RefusalError
from peermoe.ledger import models
from peermoe.ledger.records import ModelDescription, ModelReplaced, VersionRolledBack
from peermoe.ledger.releases import ReleasedLineage, ReleasedVersion
from peermoe.ledger.state import LedgerState
from peermoe.model import conversion
from peermoe.protocol.control import Conversion, ConvertVersions, ReleaseBlob

_RELEASE_PREFIX = "before-model-change-"

_HeldBlobs = Mapping[int, tuple[ReleaseBlob, tuple[str, ...]]]


def _list_converted_lineages(state: LedgerState, model: ModelDescription) -> list[int]:
    old = state.genesis
    return [
        lineage
        for lineage, chain in state.lineages.items()
        if old.initial_digests[chain.expert] != model.initial_digests[chain.expert]
        or not conversion.keeps_encoding(old.model, model.spec, chain.expert)
    ]


def _check_remainders(state: LedgerState, lineages: Sequence[int]) -> None:
    """A conversion drops remainders. Those of releases before 0.3.0 may hold most of a merge."""
    for lineage in lineages:
        table = state.get_blob_table(state.lineages[lineage].expert)
        if any(map(table.is_released, state.get_head(lineage).remainder_ids)):
            raise RefusalError(
                "replacement_blocked",
                f"lineage {lineage} lacks updates from before the upgrade; `peermoe round open` adds them",
            )


def replace_model(
    context: Context, event: events.ReplacementRequested, wall_time: float
) -> list[events.Effect]:
    """Record the replacement unless it has to wait. A release keeps the previous model."""
    state, model = context.state, event.model
    lineages = _list_converted_lineages(state, model)
    _check_remainders(state, lineages)
    if lineages:
        context.draining_until = context.fleet.now + event.delay_s
    has_pending = any(state.lineages[lineage].pending for lineage in lineages)
    if state.is_round_open or has_pending or not state.are_heads_available():
        return []
    held = _find_held_blobs(context, event.conversions)
    if not held.keys() >= set(lineages):
        keeps_weights = conversion.keeps_weights(state.genesis.model, model.spec)
        return [_request_conversions(context, model, lineages, keeps_weights)]
    append_release(context, f"{_RELEASE_PREFIX}{state.sequence + 2}", wall_time, is_daily=False)
    record_replacement(context, model)
    for lineage in lineages:
        (blob, holders), expert = held[lineage], state.lineages[lineage].expert
        context.outbox.append_record(
            VersionRolledBack(
                expert=expert,
                lineage=lineage,
                version=state.last_numbers[expert] + 1,
                parent_version=blob.version,
                restored_version=blob.version,
                digest=blob.digest,
                round=state.round_number,
                holders=holders,
                retired_contributions=(),
                package_digest=blob.package_digest,
                package_size=blob.package_size,
                is_after_round=True,
                changes_cohorts=True,
                replaces_model=True,
            )
        )
    return []


def record_replacement(context: Context, model: ModelDescription, release: str | None = None) -> None:
    state = context.state
    changes = tuple(conversion.list_changes(state.genesis.model, model.spec))
    context.outbox.append_record(
        ModelReplaced(model=model, round=state.round_number, changes=changes, release=release)
    )


def find_other_model(state: LedgerState, release: str) -> ModelDescription | None:
    """Return the release's model, unless that is the current one. Refuse one that turns the filter off."""
    model_id = state.releases.get_release(release).model_id
    is_current = model_id == models.compute_model_id(state.genesis)
    model = None if is_current else models.find_model(state.genesis, model_id)
    try:
        conversion.check_filter(state.genesis.model, model.spec if model else state.genesis.model)
    except InputError as error:
        message = f"release {release!r} has no name filter, and {error}; `peermoe promote` can still serve it"
        raise RefusalError("bad_request", message) from None
    return model


def substitute_seeded_versions(
    context: Context,
    model: ModelDescription,
    items: Sequence[ReleasedLineage],
    targets: MutableMapping[int, ReleasedVersion],
    conversions: Sequence[Conversion],
) -> events.RequestConversions | None:
    """Give each seeded version in `targets` a blob with holders, which only `model` can compute."""
    seeded = [item for item in items if context.state.is_seeded(targets[item.lineage])]
    held, experts = _find_held_blobs(context, conversions), {item.expert for item in seeded}
    if not held.keys() >= experts:
        return _request_conversions(context, model, sorted(experts), keeps_weights=False)
    for item in seeded:
        blob = held[item.expert][0]
        targets[item.lineage] = msgspec.structs.replace(
            targets[item.lineage], package_digest=blob.package_digest, package_size=blob.package_size
        )
    return None


def step_replaced_core(context: Context, event: events.Event) -> list[events.Effect]:
    """Only commit the records. Clinics still run the previous model, so they must get none of the heads."""
    if isinstance(event, events.Flush):
        return [events.Commit(context.outbox.take_output()._replace(messages={}), None)]
    if isinstance(event, events.SharedWeightsComputed):
        return [events.PlaceSharedWeights(())]
    if isinstance(event, events.Attributed | events.OperatorEvent):
        raise RefusalError("catching_up", "the model is being replaced")
    return []


def _find_held_blobs(context: Context, conversions: Sequence[Conversion]) -> _HeldBlobs:
    """By lineage. Each holder has computed its own copy, so two holders are two clinics that agree."""
    state, fleet, held = context.state, context.fleet, {}
    for item in conversions:
        if item.lineage in state.lineages and state.get_head(item.lineage).number == item.blob.version:
            expert = state.lineages[item.lineage].expert
            names = context.holdings.find_digest_holders(expert, item.blob.blob_digest)
            if len(holders := fleet.domains.choose_holders(sorted(filter(fleet.can_hold, names)))) >= 2:
                held[item.lineage] = item.blob, holders
    return held


def _request_conversions(
    context: Context, model: ModelDescription, lineages: Sequence[int], keeps_weights: bool
) -> events.RequestConversions:
    fleet = context.fleet
    names = sorted(
        sorted(filter(fleet.can_accept, fleet.inbound_names)),
        key=lambda name: -fleet.members[name].uplink_mbps,
    )
    call = ConvertVersions(model, list(map(context.heads.describe_head, lineages)), keeps_weights)
    # A storage peer may lack the code that computes the initial weights of an unseeded model.
    last_names = () if model.spec.seeded else context.state.domains.storage_peers
    return events.RequestConversions(
        call, sorted(fleet.domains.spread_names(names), key=last_names.__contains__)
    )
