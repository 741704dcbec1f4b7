"""Decides when a clinic that leaves or is excluded loses its key: once other clinics have verified its blobs.

No timeout ends that wait. Only `discards_copies` gives up a blob. See journal/last-copies.md.
"""

from collections import defaultdict
from collections.abc import Iterator

from peermoe.coordinator.core import events
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.key_shares import find_keepers
from peermoe.coordinator.core.replicas import ReplicaIndex
from peermoe.errors import RefusalError
from peermoe.ledger.live_blobs import describe_contribution
from peermoe.ledger.records import NodeRevoked
from peermoe.ledger.state import LedgerState
from peermoe.masking.shares import can_unmask
from peermoe.protocol.control import KeysRevoked


def create_revocation(state: LedgerState, name: str, reason: str, keeps_contributions: bool) -> NodeRevoked:
    """Return the record that revokes every key of a clinic or witness. A sealed contribution stays."""
    role = next((role for role in ("clinic", "witness") if name in state.keys.get(role, {})), None)
    if role is None:
        raise RefusalError("unknown_node", f"no clinic or witness named {name!r} has an unrevoked key")
    retired = [
        pending.record.contribution_id
        for chain in state.lineages.values()
        for pending in chain.pending.values()
        if role == "clinic" and pending.record.clinic == name and not (keeps_contributions or pending.batch)
    ]
    keys = tuple(sorted(state.keys[role][name]))
    return NodeRevoked(name=name, role=role, keys=keys, reason=reason, retired_contributions=tuple(retired))


def commit_revocation(context: Context, record: NodeRevoked) -> None:
    context.outbox.append_record(record)
    for expert in context.state.versions if record.retired_contributions else ():
        context.holdings.release_obsolete_pins(expert)
    for clinic in context.fleet.members:
        context.outbox.send_message(clinic, KeysRevoked(record.keys))


class Departures:
    def __init__(self, context: Context, replicas: ReplicaIndex) -> None:
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._replicas = replicas
        # departing clinic -> holder -> the digests that the holder has verified for that departure
        self._verified: dict[str, dict[str, set[str]]] = {}
        # By (departing clinic, holder). A holder with a hung disk gets no second request.
        self._open_requests: dict[tuple[str, str], events.VerifyCopies] = {}

    def list_departing_clinics(self) -> list[str]:
        """Return the clinics that wait only for verifications."""
        members, excluded = self._fleet.members.values(), self._state.excluded_clinics
        leaving = [item.name for item in members if item.is_leaving and not self._has_work(item.name)]
        names = list(dict.fromkeys([*excluded, *leaving]))
        self._verified = {name: self._verified[name] for name in names if name in self._verified}
        return names

    def has_last_copy(self, clinic: str) -> bool:
        return any(True for _ in self._iterate_unverified(clinic))

    def request_verifications(self, clinic: str) -> list[events.VerifyCopies]:
        """Every other holder is asked, because any of them may stall."""
        missing: dict[str, set[str]] = defaultdict(set)
        for digest, holders in self._iterate_unverified(clinic):
            for name in holders:
                missing[name].add(digest)
        requests = {
            (clinic, name): events.VerifyCopies(clinic, name, tuple(sorted(digests)))
            for name, digests in sorted(missing.items())
            if (clinic, name) not in self._open_requests
        }
        self._open_requests |= requests
        return list(requests.values())

    def handle_verification(self, request: events.VerifyCopies, is_intact: bool) -> None:
        if self._open_requests.get(key := (request.clinic, request.holder)) is request:
            del self._open_requests[key]
            if is_intact and request.clinic in self._verified:
                self._verified[request.clinic][request.holder].update(request.digests)

    def forget_holder(self, holder: str) -> None:
        """Its next session may have another disk."""
        self._open_requests = {key: item for key, item in self._open_requests.items() if key[1] != holder}
        for verified in self._verified.values():
            verified.pop(holder, None)

    def _iterate_unverified(self, clinic: str) -> Iterator[tuple[str, list[str]]]:
        """Yield the digest and the other holders of each blob that too few of those have verified."""
        verified = self._verified.setdefault(clinic, defaultdict(set))
        for blob, holders in self._replicas.list_other_copies(clinic):
            pending = blob.contribution
            if pending and blob.is_merge_input and not pending.batch and self._fleet.is_retiring(blob.author):
                continue
            confirmed = [name for name in holders if blob.digest in verified[name]]
            if pending and pending.record.masking:
                is_kept = can_unmask(find_keepers(self._context, pending, confirmed.__contains__).values())
            else:
                is_kept = bool(confirmed)
            if not is_kept:
                yield blob.digest, [name for name in holders if name not in confirmed]

    def _has_work(self, clinic: str) -> bool:
        """Whether repair still needs a leaving clinic, or one of its contributions can still be merged."""
        return self._replicas.is_needed(clinic) or any(
            pending.record.clinic == clinic
            and not self._replicas.is_lost(describe_contribution(lineage, pending))
            for lineage, chain in self._state.lineages.items()
            for pending in chain.pending.values()
        )
