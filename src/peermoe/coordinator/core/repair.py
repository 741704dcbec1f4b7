"""Restores the holders of every live blob, and records the blobs that have no copy left."""

import math
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.batches import retire_lost_contribution
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.keepers import choose_masked_holders
from peermoe.coordinator.core.key_shares import (
    find_keepers,
    find_staying_keepers,
    is_protected,
    request_share,
)
from peermoe.coordinator.core.replicas import Deficit, ReplicaIndex
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.durations import POLL_S
from peermoe.ledger.live_blobs import LiveBlob, describe_blob
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import HoldersChanged, RemainderLost
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import Version
from peermoe.protocol.control import FindHeads, Replicate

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
        self._requests: dict[Pin, _Request] = {}
        # By first source, in the current pass.
        self._request_counts: Counter[str] = Counter()
        # (expert, contribution id or digest) -> the round since which no clinic has reported that blob
        self._lost_rounds: dict[tuple[int, str], int] = {}
        # Those with a lost blob in the last pass.
        self._lost_experts: set[int] = set()
        self._lost_head_times: dict[int, float] = {}

    def repair_holdings(self, merging_lineages: Collection[int], is_at_peak: bool = False) -> None:
        deficits = self.replicas.list_deficits()
        if self.replicas.mark_outdated_counts(deficits):
            deficits = self.replicas.list_deficits()
        self._lost_experts = {deficit.blob.expert for deficit in deficits if deficit.is_lost}
        self._request_counts.clear()
        if self._has_link_returned() or self._return_count != self.replicas.return_count:
            # A peer that has returned may be the missing source or target.
            self._return_count, next_at = self.replicas.return_count, self._fleet.now + _GRACE_S / 2
            self._requests = {
                pin: request._replace(next_at=min(request.next_at, next_at), backoff_count=0)
                for pin, request in self._requests.items()
            }
        for blob, _, _, count, awaits_domain in filter(self.replicas.is_repairable, deficits):
            # The third holder's report is usually still unread, and each request would delay it further.
            if is_at_peak and awaits_domain:
                continue
            # The merge is about to replace that head.
            if not (blob.version and blob.is_merge_input and blob.lineage in merging_lineages):
                self._repair_blob(blob, count)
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
        for blob, is_lost, *_ in deficits:
            if not is_lost or blob.is_package:
                continue
            key, expert = (blob.expert, blob.key), blob.expert
            self._lost_rounds[key] = lost_round = previous_rounds.get(key, state.round_number)
            if state.round_number - lost_round < _MAX_LOST_ROUND_COUNT or self._awaits_reports():
                continue
            if blob.contribution and blob.is_merge_input:
                retire_lost_contribution(self._context, blob.contribution)
            # A running merge may add the remainder, and its record would then break a ledger rule.
            elif not any(lineage in merging_lineages for lineage in state.list_lineages(expert)):
                self._drop_remainders(blob)

    def _drop_remainders(self, blob: LiveBlob) -> None:
        remainders = self._state.get_blob_table(blob.expert).remainders
        keys = [
            k
            for k, item in remainders.items()
            if blob.key in (*item.list_digests(), *item.get_contributions())
        ]
        for key in [*keys, ""] if blob.version else keys:
            record = RemainderLost(expert=blob.expert, remainder_id=key, digest=blob.digest)
            self._context.outbox.append_record(record)
        self._context.holdings.changed_experts.add(blob.expert)

    def list_lost_heads(self) -> list[int]:
        """Return the lineages whose head has been lost for so long that no clinic will report a copy."""
        now, state = self._fleet.now, self._state
        previous_times = self._lost_head_times
        self._lost_head_times = {
            lineage: previous_times.get(lineage, now)
            for lineage, chain in state.lineages.items()
            if chain.expert in self._lost_experts and not self._awaits_reports()
            if self.replicas.is_version_lost(lineage, state.get_head(lineage))
        }
        self._request_reports(self._lost_head_times.keys() - previous_times.keys())
        return [
            lineage for lineage, lost_at in self._lost_head_times.items() if now - lost_at >= _LOST_HEAD_S
        ]

    def _request_reports(self, lineages: Collection[int]) -> None:
        state, versions = self._state, dict[int, list[int]]()
        for lineage in sorted(lineages):
            versions.setdefault(state.lineages[lineage].expert, []).append(state.get_head(lineage).number)
        for name in sorted(state.list_clinics()) if versions else ():
            self._context.outbox.send_message(name, FindHeads(versions))

    def _awaits_reports(self) -> bool:
        is_expired = self._fleet.now - self._fleet.started_at >= _MAX_UNREPORTED_S
        return not (is_expired or self._fleet.members.keys() >= self._state.joined_sequences.keys())

    def gather_holders(
        self, lineage: int, version: Version | ReleasedVersion, excluded: Collection[str] = ()
    ) -> tuple[str, ...] | None:
        """Return two live holders of the version's package, or request copies and return None.

        Its remainder gets two too, unless no live clinic has one: the weights do not need it.
        """
        package = describe_blob(self._state, lineage, version.blob_digest, version)
        holders = self._gather_copies(package, 2, excluded)
        if version.remainder_digest:
            remainder = describe_blob(self._state, lineage, version.remainder_digest, version)
            reporters = set(self.replicas.find_reporters(remainder))
            if confirmed := self._gather_copies(remainder, 2, excluded):
                if not reporters.issuperset(remainder.holders):
                    self.record_holders(remainder, confirmed)
            elif any(map(self._fleet.can_send_copies, reporters.difference(excluded))):
                return None
        return holders

    def record_holders(self, blob: LiveBlob, holders: tuple[str, ...]) -> None:
        version = blob.version if blob.is_package else None
        self._context.outbox.append_record(
            HoldersChanged(
                expert=blob.expert,
                lineage=blob.lineage,
                digest=version.digest if version else blob.digest,
                holders=holders,
                contribution_id=blob.key if blob.contribution else None,
                version=version.number if version else None,
                blob_digest=None if blob.contribution else blob.digest,
            )
        )
        blob.holders = holders

    def _may_return(self, holder: str, confirmed: Collection[str], grace_s: float) -> bool:
        """Whether repair should still wait for the holder, rather than replace it."""
        member, absence_s = self._fleet.members.get(holder), self._fleet.get_absence_s(holder)
        if holder in self._fleet.revocations:
            return False
        if member is None:
            # Clinics need seconds to reconnect to a restarted coordinator.
            return holder in self._state.joined_sequences and absence_s < max(grace_s, _GRACE_S)
        return absence_s < grace_s and holder in confirmed and bool(member.peer) and not member.is_leaving

    def _repair_blob(self, blob: LiveBlob, count: int) -> None:
        confirmed = self.replicas.find_reporters(blob)
        # No merge can start while both holders of a head are away, so a head gets a shorter grace period.
        grace_s = POLL_S if blob.is_merge_input and blob.version else _GRACE_S
        if not (self.has_allowance or (blob.is_merge_input and self._state.is_round_open)):
            grace_s = math.inf
        if pending := blob.masked_contribution:
            self._repair_key_shares(blob, pending, grace_s)
            return
        held = [name for name in blob.holders if self._may_return(name, confirmed, grace_s)]
        # The third copy of a release waits for the second. A new release's also waits for the allowance.
        if len(held) < 2 or not (self.has_allowance or len(blob.holders) >= count):
            count = 2
        is_held = len(held) >= count
        if is_held and self.replicas.is_spread(blob, held, count):
            return
        is_background = not (blob.is_merge_input or blob.contribution)
        intact = [name for name in blob.holders if self._may_return(name, confirmed, math.inf)]
        # All copies still exist, and most pauses end before a holder's versions could all be copied.
        is_paced = is_background and len(intact) >= count and not is_held
        max_count = max(map(self._fleet.get_absence_s, intact)) / _PACING_PERIOD_S if is_paced else math.inf
        if holders := self._gather_copies(blob, count, (), max_count, is_background):
            # A silent holder stays on record, so that the next pause needs neither a copy nor a record.
            silent = [name for name in intact if is_background and name not in holders]
            if set(holders := (*holders, *silent[:_MAX_SILENT_HOLDERS])) != set(blob.holders):
                self.record_holders(blob, holders)

    def _repair_key_shares(self, blob: LiveBlob, pending: Pending, grace_s: float) -> None:
        context, fleet, pin = self._context, self._fleet, get_pending_pin(pending)
        unconnected = (name for name in blob.list_possible_keepers() if name not in fleet.members)
        if any(self._may_return(name, (), min(grace_s, _GRACE_S)) for name in unconnected):
            return

        def may_return(name: str) -> bool:
            is_author = name == blob.author and name not in fleet.revocations
            return (
                fleet.get_absence_s(name) < grace_s if is_author else self._may_return(name, [name], grace_s)
            )

        if is_protected(context, pending, find_keepers(context, pending, may_return)):
            return
        keepers = find_staying_keepers(context, pending)
        holders = choose_masked_holders(fleet, keepers, blob.author)
        if holders and not keepers.keys() >= set(pending.holders):
            self.record_holders(blob, holders)
        if is_protected(context, pending, keepers):
            self._complete_request(pin)
        elif (request := self._find_due_request(pin)) and request_share(
            context, pending, request.attempt_count
        ):
            self._record_request(pin, request)

    def _complete_request(self, pin: Pin) -> None:
        if self._requests.pop(pin, None):
            self._completed_at = self._fleet.now

    def _find_due_request(self, pin: Pin, is_background: bool = False) -> _Request | None:
        request = self._requests.get(pin, _Request())
        if request.is_background and not is_background:
            # The earlier request may be at the end of its source's queue.
            request = request._replace(next_at=-math.inf, backoff_count=0)
        if self._fleet.now < request.next_at:
            return None
        if request.attempt_count >= _FREE_ATTEMPT_COUNT and not self._admit_repeat(request.sent_at):
            # An overdue request would be forgotten, and then count as a first one.
            self._requests[pin] = self._requests[pin]._replace(next_at=self._fleet.now)
            return None
        return request

    def _record_request(self, pin: Pin, previous: _Request, is_background: bool = False) -> None:
        now, backoff_count = self._fleet.now, min(previous.backoff_count + 1, _MAX_BACKOFF_COUNT)
        next_at = now + _GRACE_S / 2 * 2**previous.backoff_count
        self._requests[pin] = _Request(next_at, previous.attempt_count + 1, backoff_count, is_background, now)

    def _list_sources(self, blob: LiveBlob, confirmed: list[str], excluded: Collection[str]) -> list[str]:
        """The author is the last source, because its uplink may be slow."""
        if sources := sorted(filter(self._fleet.can_send_copies, confirmed), key=blob.author.__eq__):
            return sources
        is_initial = blob.digest == self._state.genesis.initial_digests[blob.expert]
        serving = set(self.replicas.serving.list_clinics(blob))
        return [
            member.name
            for member in (self._fleet.list_live_members() if is_initial or serving else ())
            if member.name not in excluded
            if (is_initial and member.has_initial_weights) or member.name in serving
        ]

    def _gather_copies(
        self,
        blob: LiveBlob,
        count: int,
        excluded: Collection[str],
        max_request_count: float = math.inf,
        is_background: bool = False,
    ) -> tuple[str, ...] | None:
        """Return `count` live holders that have reported the blob, or request copies and return None."""
        pin = Pin(blob.expert, self._state.get_head(blob.lineage).number, blob.digest, lineage=blob.lineage)
        pin = get_pending_pin(blob.contribution) if blob.contribution else pin
        reporters = set(self.replicas.find_reporters(blob)).difference(excluded)
        confirmed = sorted(reporters, key=lambda name: (name not in blob.holders, name))
        holders = [name for name in confirmed if name != blob.author and self.replicas.is_eligible(name)]
        chosen = self._fleet.domains.choose_copies(holders, blob.author, count)
        if len(chosen) >= count:
            self._complete_request(pin)
            return chosen
        sources = self._list_sources(blob, confirmed, excluded)
        if not (sources and (request := self._find_due_request(pin, is_background))):
            return None
        request_count = request.attempt_count
        source = sources[request_count % len(sources)]
        if self._request_counts[sources[0]] >= max_request_count:
            return None
        self._request_counts[sources[0]] += 1
        names = self._context.placement.choose_holders(
            holders, {source, blob.author}, len(self._requests) + request_count
        )
        if candidates := self._fleet.list_peers(names)[:4]:
            self._context.outbox.send_message(
                source, Replicate([pin], candidates, count - len(chosen), is_background)
            )
            self._record_request(pin, request, is_background)
        return None
