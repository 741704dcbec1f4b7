"""Restores two holders of every contribution, version and remainder that the ledger obliges peers to hold."""

import math
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.replicas import Deficit, PublicSubject, ReplicaIndex, list_digests
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.durations import POLL_S
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import (
    ContributionLost,
    HoldersChanged,
    ReleaseHoldersChanged,
    RemainderHoldersChanged,
    RemainderLost,
)
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.remainders import HeldBlob
from peermoe.ledger.state import Version
from peermoe.protocol.control import Replicate

# How long a holder may be absent before repair replaces it. Most contributions are merged within this time,
# and then need no repair.
_GRACE_S = 8.0
# A request is repeated after half the grace period, and the delay doubles up to this many times.
_MAX_BACKOFF_COUNT = 7
# Without allowance or progress, later attempts of all requests share one probe per interval.
_PROBE_INTERVAL_S, _FREE_ATTEMPT_COUNT = 60.0, 2
_MAX_SILENT_HOLDERS = 2
# While a holder is only silent, a source starts one more copy a second for each such period of the absence.
_PACING_PERIOD_S = 2 * _GRACE_S
# Until then, an absent author or third holder may return with a copy of a blob that both holders have lost.
_MAX_LOST_ROUND_COUNT = 8
# A restarted clinic reports what it serves only once it has loaded it.
_LOST_HEAD_S = 30.0
# Rounds may be seconds apart, so a clinic whose holdings are unknown in this epoch is awaited for this long.
_MAX_UNREPORTED_S = 8 * 3600.0


class _Request(NamedTuple):
    next_at: float = -math.inf
    attempt_count: int = 0
    backoff_count: int = 0
    is_background: bool = True
    sent_at: float = -math.inf


class Repairer:
    def __init__(self, context: Context) -> None:
        self.replicas = ReplicaIndex(context)
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        # Without it, a silent holder keeps its copies, unless the open round may need them.
        self.has_allowance = True
        self._return_count = 0
        self._unreachable_peers: dict[str, tuple[str, ...]] = {}
        self._completed_at = self._probed_at = -math.inf
        # Keyed by the first pin of a repair.
        self._requests: dict[Pin, _Request] = {}
        # By source, in the current pass.
        self._request_counts: Counter[str] = Counter()
        # (expert, contribution id or digest) -> the round since which no clinic has reported that blob
        self._lost_rounds: dict[tuple[int, str], int] = {}
        self._lost_head_times: dict[int, float] = {}

    def repair_holdings(self, merging_lineages: Collection[int]) -> None:
        deficits = self.replicas.list_deficits()
        self._request_counts.clear()
        if self._has_link_returned() or self._return_count != self.replicas.return_count:
            # A peer that has returned may be the missing source or target.
            self._return_count, next_at = self.replicas.return_count, self._fleet.now + _GRACE_S / 2
            self._requests = {
                pin: request._replace(next_at=min(request.next_at, next_at), backoff_count=0)
                for pin, request in self._requests.items()
            }
        for lineage, subject, _, _ in deficits:
            if isinstance(subject, Pending):
                self._repair_contribution(lineage, subject)
            elif not isinstance(subject, Version) or subject is not self._state.get_head(lineage):
                self._repair_earlier_version(lineage, subject)
            elif lineage not in merging_lineages:
                self._repair_head(lineage, subject)
        oldest = self._fleet.now - _GRACE_S
        self._requests = {pin: request for pin, request in self._requests.items() if request.next_at > oldest}
        self._record_losses(deficits, merging_lineages)

    def _has_link_returned(self) -> bool:
        """Whether a clinic has reached an unreachable peer again since the previous call."""
        previous, current = self._unreachable_peers, dict(self._fleet.unreachable_peers)
        self._unreachable_peers = current
        return any(len(current.get(name, peers)) < len(peers) for name, peers in previous.items())

    def _admit_repeat(self, sent_at: float) -> bool:
        """Failing requests must not exceed the allowance. The oldest shows when copies succeed again."""
        if self.has_allowance or self._completed_at > sent_at:
            return True
        if self._fleet.now < self._probed_at + _PROBE_INTERVAL_S or any(
            request.sent_at < sent_at for request in self._requests.values()
        ):
            return False
        self._probed_at = self._fleet.now
        return True

    def _record_losses(self, deficits: list[Deficit], merging_lineages: Collection[int]) -> None:
        """A lost contribution would keep its lineage open forever, and a remainder its other blobs."""
        previous_rounds, self._lost_rounds, state = self._lost_rounds, {}, self._state
        for lineage, subject, is_lost, _ in deficits:
            if not (is_lost and isinstance(subject, Pending | HeldBlob)):
                continue
            expert, digest = state.lineages[lineage].expert, list_digests(subject)[0]
            # Contributions with equal digests have separate pins and holders.
            blob_id = subject.record.contribution_id if isinstance(subject, Pending) else digest
            lost_round = previous_rounds.get((expert, blob_id), state.round_number)
            self._lost_rounds[expert, blob_id] = lost_round
            if state.round_number - lost_round < _MAX_LOST_ROUND_COUNT or self._awaits_reports():
                continue
            if blob_id in state.lineages[lineage].pending:
                self._context.outbox.append_record(
                    ContributionLost(expert=expert, lineage=lineage, contribution_id=blob_id)
                )
                continue
            is_merging = any(other in merging_lineages for other in state.list_lineages(expert))
            for remainder_id, remainder in list(state.get_remainders(expert).by_id.items()):
                # A running merge may add a saved remainder, and its record would then break a ledger rule.
                if remainder.needs_blob(blob_id) and not (is_merging and remainder.lead_digest):
                    self._context.outbox.append_record(
                        RemainderLost(expert=expert, remainder_id=remainder_id, digest=digest)
                    )
                    self._context.holdings.changed_experts.add(expert)

    def list_lost_heads(self) -> list[int]:
        """Return the lineages whose head has been lost for so long that no clinic will report a copy."""
        now, state = self._fleet.now, self._state
        self._lost_head_times = {
            lineage: self._lost_head_times.get(lineage, now)
            for lineage, subject, is_lost, _ in self.replicas.list_deficits()
            if is_lost and subject is state.get_head(lineage) and not self._awaits_reports()
        }
        return [
            lineage for lineage, lost_at in self._lost_head_times.items() if now - lost_at >= _LOST_HEAD_S
        ]

    def _awaits_reports(self) -> bool:
        is_expired = self._fleet.now - self._fleet.started_at >= _MAX_UNREPORTED_S
        return not (is_expired or self._fleet.members.keys() >= self._state.joined_sequences.keys())

    def gather_holders(
        self,
        lineage: int,
        version: PublicSubject,
        excluded: Collection[str] = (),
        *,
        max_request_count: float = math.inf,
        is_background: bool = False,
    ) -> tuple[str, ...] | None:
        """Return two live holders of a version's blobs, or request copies and return None."""
        expert, holdings = self._state.lineages[lineage].expert, self._context.holdings
        digests = list(filter(None, (version.blob_digest, self.replicas.find_remainder(lineage, version))))
        confirmed = set.intersection(*(holdings.find_digest_holders(expert, digest) for digest in digests))
        ordered = sorted(confirmed.difference(excluded), key=lambda name: (name not in version.holders, name))
        sources = list(filter(self._fleet.can_send_copies, ordered))
        if not sources and len(digests) == 1 and not isinstance(version, HeldBlob):
            is_initial = version.blob_digest == self._state.genesis.initial_digests[expert]
            serving = set(self.replicas.iterate_serving_clinics(expert, version))
            sources = [
                member.name
                for member in self._fleet.list_live_members()
                if member.name not in excluded
                if (is_initial and member.has_initial_weights) or member.name in serving
            ]
        head_number = self._state.get_head(lineage).number
        pins = [Pin(expert, head_number, digest, lineage=lineage) for digest in digests]
        return self._replicate_pins(
            pins, list(filter(self.replicas.is_eligible, ordered)), sources, max_request_count, is_background
        )

    def _may_return(self, holder: str, confirmed: Collection[str], grace_s: float) -> bool:
        """Whether repair should still wait for the holder, rather than replace it."""
        member, absence_s = self._fleet.members.get(holder), self._fleet.get_absence_s(holder)
        if holder in self._fleet.revocations:
            return False
        if member is None:
            # Clinics need seconds to reconnect to a restarted coordinator.
            return holder in self._state.joined_sequences and absence_s < max(grace_s, _GRACE_S)
        return absence_s < grace_s and holder in confirmed and bool(member.peer) and not member.is_leaving

    def _get_grace_s(self, grace_s: float, is_merge_input: bool) -> float:
        return grace_s if self.has_allowance or (is_merge_input and self._state.is_round_open) else math.inf

    def _repair_head(self, lineage: int, head: Version) -> None:
        confirmed = self.replicas.find_reporters(lineage, head)
        # No merge can start while both holders of a head are away, so a head gets a shorter grace period.
        grace_s = self._get_grace_s(POLL_S, is_merge_input=True)
        is_held = head.holders and all(self._may_return(name, confirmed, grace_s) for name in head.holders)
        if is_held and not self.replicas.needs_other_domain(head):
            return
        is_remainder_lost = self.replicas.find_remainder(lineage, head) != head.remainder_digest
        if holders := self.gather_holders(lineage, head):
            self.record_holders(lineage, head, holders, is_remainder_lost)

    def _repair_earlier_version(self, lineage: int, version: PublicSubject) -> None:
        confirmed = self.replicas.find_reporters(lineage, version)
        grace_s = self._get_grace_s(_GRACE_S, is_merge_input=False)
        is_held = sum(self._may_return(name, confirmed, grace_s) for name in version.holders) >= 2
        if is_held and not self.replicas.needs_other_domain(version):
            return
        intact = [name for name in version.holders if self._may_return(name, confirmed, math.inf)]
        # Both copies still exist, and most pauses end before a holder's versions could all be copied.
        is_paused = len(intact) >= 2 and not is_held
        absence_s = max(map(self._fleet.get_absence_s, intact)) if is_paused else math.inf
        max_count = absence_s / _PACING_PERIOD_S
        if holders := self.gather_holders(lineage, version, max_request_count=max_count, is_background=True):
            # A silent holder stays on record, so that the next pause needs neither a copy nor a record.
            silent = [name for name in intact if name not in holders]
            self.record_holders(lineage, version, (*holders, *silent[:_MAX_SILENT_HOLDERS]), False)

    def record_holders(
        self,
        lineage: int,
        version: PublicSubject,
        holders: tuple[str, ...],
        is_remainder_lost: bool,
    ) -> None:
        expert, outbox = self._state.lineages[lineage].expert, self._context.outbox
        if isinstance(version, ReleasedVersion):
            outbox.append_record(ReleaseHoldersChanged(expert=expert, digest=version.digest, holders=holders))
        elif isinstance(version, HeldBlob):
            outbox.append_record(
                RemainderHoldersChanged(expert=expert, digest=version.digest, holders=holders)
            )
        else:
            outbox.append_record(
                HoldersChanged(
                    expert=expert,
                    lineage=lineage,
                    digest=version.digest,
                    holders=holders,
                    version=version.number,
                    remainder_lost=is_remainder_lost,
                )
            )

    def _repair_contribution(self, lineage: int, pending: Pending) -> None:
        record, pin = pending.record, get_pending_pin(pending)
        confirmed = self._context.holdings.get_reports(pin)
        grace_s = self._get_grace_s(_GRACE_S, is_merge_input=True)
        is_held = all(self._may_return(name, confirmed, grace_s) for name in pending.holders)
        if is_held and not self.replicas.needs_other_domain(pending):
            return
        eligible = [name for name in confirmed if name != record.clinic and self.replicas.is_eligible(name)]
        # The author is the last source, because its uplink may be slow.
        sources = sorted(
            filter(self._fleet.can_send_copies, confirmed), key=lambda name: name == record.clinic
        )
        if holders := self._replicate_pins([pin], eligible, sources):
            self._context.outbox.append_record(
                HoldersChanged(
                    expert=record.expert,
                    lineage=lineage,
                    digest=record.digest,
                    holders=holders,
                    contribution_id=record.contribution_id,
                )
            )

    def _replicate_pins(
        self,
        pins: list[Pin],
        holders: list[str],
        sources: list[str],
        max_request_count: float = math.inf,
        is_background: bool = False,
    ) -> tuple[str, ...] | None:
        chosen = self._fleet.domains.choose_holders(holders, pins[0].clinic)
        if len(chosen) >= 2:
            if self._requests.pop(pins[0], None):
                self._completed_at = self._fleet.now
            return chosen
        request = self._requests.get(pins[0], _Request())
        next_at, request_count, backoff_count, was_background, sent_at = request
        if was_background and not is_background:
            # The earlier request may be at the end of its source's queue.
            next_at, backoff_count = -math.inf, 0
        if sources and self._fleet.now >= next_at:
            if request_count >= _FREE_ATTEMPT_COUNT and not self._admit_repeat(sent_at):
                # An overdue request would be forgotten, and then count as a first one.
                self._requests[pins[0]] = request._replace(next_at=self._fleet.now)
                return None
            source = sources[request_count % len(sources)]
            if self._request_counts[source] >= max_request_count:
                return None
            self._request_counts[source] += 1
            # A rotating choice spreads the repairs of one failure, and avoids a target that keeps failing.
            excluded, placement = {source, pins[0].clinic, *holders}, self._context.placement
            neighbours = self._fleet.domains.list_neighbours(holders)
            names = placement.choose_peers(8, excluded | neighbours) or placement.choose_peers(8, excluded)
            best_mbps = max((self._fleet.members[name].bandwidth_mbps for name in names), default=0.0)
            fast_count = sum(self._fleet.members[name].bandwidth_mbps >= best_mbps for name in names)
            names.sort(key=lambda name: -self._fleet.members[name].bandwidth_mbps)
            offset = (len(self._requests) + request_count) % max(fast_count, 1)
            names = self._fleet.domains.spread_names(names[offset:] + names[:offset])
            if candidates := self._fleet.list_peers(names)[:4]:
                message = Replicate(pins, candidates, 2 - len(chosen), is_background)
                self._context.outbox.send_message(source, message)
                next_at = self._fleet.now + _GRACE_S / 2 * 2**backoff_count
                backoff_count = min(backoff_count + 1, _MAX_BACKOFF_COUNT)
                self._requests[pins[0]] = _Request(
                    next_at, request_count + 1, backoff_count, is_background, self._fleet.now
                )
        return None
