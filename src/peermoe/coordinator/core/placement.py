"""Chooses holders and roots by bandwidth and CPU load.

The members of a lineage form groups. A group uploads to one pair of holders, which sums it. The pair is
stable, so a round needs no connection that the previous round did not have. The first group's
holders are the lineage's roots, so they have the parent and its remainder. See journal/placement.md.
"""

import heapq
import math
import zlib
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from hashlib import blake2s
from itertools import chain

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.fleet import Fleet
from peermoe.ledger.state import LedgerState
from peermoe.model.protocol import SHARED
from peermoe.transport.endpoint import Peer

_MIN_GROUP_SIZE, _MAX_GROUP_SIZE = 24, 128
# A group is at most so large that the fastest holder receives its contributions in this many seconds.
_MAX_GROUP_TRANSFER_S = 0.2
# Two holders and two spares: three remain when one of them is the author.
_CANDIDATE_COUNT = 4
# A new holder costs its group new connections and a remainder, so only a much lower cost justifies one.
_REPLACEMENT_COST_RATIO = 1.5
_MAX_SPARE_COST_RATIO = 4
# The least uplink of a spare root, as a share of the fastest link. If a spare replaces a failed root, it
# uploads the step, which a slower uplink would delay.
_MIN_SPARE_UPLINK_SHARE = 0.1
# Loads relative to that of a holder of a typical group. A spare root runs at a lower priority, and a holder
# of the shared parts computes no sum.
_SPARE_LOAD_SHARE, _SHARED_LOAD = 0.5, 0.25
# Loads are multiples of this, which float additions represent exactly.
_LOAD_UNIT = 1 / 16
# A holder's CPU time, as passes over an expert: one for each contribution, and more for the merge.
_PASS_BYTES_PER_S, _MERGE_PASS_COUNT = 5e9, 40
# Partial sums arrive after the seal, when every other merge on the core would delay them.
_PARTIAL_SUM_PASS_COUNT = 40
# Receiving and storing a contribution takes as long as a pass over this many bytes.
_CONTRIBUTION_OVERHEAD_BYTES = 5e6


def _hash_name(name: str) -> int:
    return zlib.crc32(name.encode())


@dataclass(slots=True, eq=False)
class _Group:
    index: int
    load: float
    candidates: list[str] = field(default_factory=list)
    # The candidates as peers, with each of the first two in front. Empty if outdated.
    rankings: tuple[list[Peer], ...] = ()
    # The third root, in a lineage's first group.
    spare: str | None = None
    member_count: int = 0
    # The members that contribute in this round, and the number expected to.
    active: set[str] = field(default_factory=set)
    size: int = 0

    def get_loads(self) -> dict[str, float]:
        spare_loads = {self.spare: _SPARE_LOAD_SHARE * self.load} if self.spare else {}
        return dict.fromkeys(self.candidates[:2], self.load) | spare_loads


class Placement:
    def __init__(self, fleet: Fleet, state: LedgerState, codec: UpdateCodec) -> None:
        self._fleet = fleet
        self._state = state
        self._codec = codec
        # peer -> its work as a holder and spare root, in typical groups
        self.loads: dict[str, float] = defaultdict(float)
        self._groups: dict[int, list[_Group]] = defaultdict(list)
        self._memberships: dict[tuple[str, int], _Group] = {}
        self._heap: list[tuple[float, bytes, str]] = []
        self._peers: dict[str, Peer] = {}
        self._estimate_group_cost()

    def add_peer(self, name: str) -> None:
        """Rank a clinic that has become live, possibly with a new link or address."""
        if peer := self._fleet.members[name].peer:
            heapq.heappush(self._heap, self._rank_peer(name))
            if self._peers.setdefault(name, peer) != peer:
                self._peers[name] = peer
                for group in (group for groups in self._groups.values() for group in groups):
                    group.rankings = ()

    def list_loaded_peers(self) -> list[str]:
        return [name for name, load in self.loads.items() if load]

    def start_round(self) -> None:
        self._estimate_group_cost()
        for lineage, groups in self._groups.items():
            # Every clinic downloads the shared parts in every round.
            for group in groups if lineage != SHARED else ():
                group.size, group.active = len(group.active), set()
                self._update_load(group, 0 if group.index else len(groups) - 1)
        # A large group is the first to get a fast peer that has become free.
        for group in sorted(chain.from_iterable(self._groups.values()), key=lambda group: -group.load):
            self._replace_slow_holder(group)

    def choose_peers(self, count: int, excluded: Collection[str]) -> list[str]:
        """Return up to `count` peers that can hold, by the time that one more group would take them."""
        members = self._fleet.members
        if len(self._heap) > 4 * len(members):
            self._rebuild_heap()
        chosen: list[str] = []
        popped = set()
        while self._heap and len(chosen) < count:
            entry = heapq.heappop(self._heap)
            name = entry[2]
            # An absent peer leaves the heap until it returns, so that a mass failure costs no scans.
            if members[name].is_live and entry == self._rank_peer(name) and entry not in popped:
                popped.add(entry)
                if name not in excluded and self._fleet.can_hold(name):
                    chosen.append(name)
        for entry in popped:
            heapq.heappush(self._heap, entry)
        return chosen

    def rank_holders(self, clinic: str, lineage: int) -> list[Peer]:
        """Add the clinic to a group of the lineage, and return the holders for its contribution.

        Half of a group uploads to each of its two holders. The list is shared, and must not be changed.
        """
        group = self.join_group(clinic, lineage)
        candidates = self._refresh_candidates(group)
        if not group.rankings:
            peers = self._fleet.list_peers(candidates)
            group.rankings = peers, [*peers[1::-1], *peers[2:]]
        peers = group.rankings[_hash_name(clinic) % 2]
        return [peer for peer in peers if peer.name != clinic] if clinic in candidates else peers

    def join_group(self, clinic: str, lineage: int) -> _Group:
        """A clinic keeps its group through the rounds in which it trains other experts."""
        group = self._memberships.get((clinic, lineage))
        if group is None:
            groups = self._groups[lineage]
            limit = _MIN_GROUP_SIZE if lineage == SHARED else self._group_size_limit
            group = next((group for group in groups if group.size < limit), None) or self._add_group(lineage)
            group.size += 1
            group.member_count += 1
            self._memberships[clinic, lineage] = group
        group.active.add(clinic)
        return group

    def leave_group(self, clinic: str, lineage: int) -> None:
        if group := self._memberships.pop((clinic, lineage), None):
            group.member_count -= 1
            groups = self._groups[lineage]
            while groups and not groups[-1].member_count:
                self._change_loads(groups.pop().get_loads(), {})

    def get_group_holders(self, clinic: str, lineage: int) -> tuple[bool, tuple[str, ...]]:
        """Return whether the clinic uploads to the roots, and its group's holders as last assigned."""
        group = self._memberships.get((clinic, lineage))
        return (group.index == 0, tuple(group.candidates[:2])) if group else (False, ())

    def count_contributors(self, lineage: int) -> int:
        return sum(len(group.active) for group in self._groups[lineage])

    def list_first_holders(self, lineage: int) -> list[str]:
        groups = self._groups[lineage]
        return self._refresh_candidates(groups[0])[:2] if groups else []

    def choose_roots(self, lineage: int, parent_holders: Sequence[str]) -> list[str]:
        """Return two roots, and a spare if one is fast enough.

        The spare covers the failure of a root without a timeout, and leaves a third copy of the head.
        """
        group = self._groups[lineage][0] if self._groups[lineage] else self._add_group(lineage)
        roots = self._refresh_candidates(group)[:2]
        if len(roots) < 2:
            return roots
        limit_s = _MAX_SPARE_COST_RATIO * max(map(self._estimate_spare_cost_s, roots))

        def is_suitable(name: str) -> bool:
            return (
                name not in roots
                and self._fleet.can_hold(name)
                and self._estimate_spare_cost_s(name) <= limit_s
            )

        # Any other peer has to download the parent's remainder.
        spare = next(filter(is_suitable, filter(None, (group.spare, *parent_holders))), None)
        spare = spare or min(filter(is_suitable, self._peers), key=self._rank_spare, default=None)
        if spare != group.spare:
            self._set_candidates(group, roots, spare)
        return [*roots, spare] if spare else roots

    def _estimate_group_cost(self) -> None:
        spec, members = self._state.genesis.model, self._fleet.members
        contribution_megabits = self._codec.typical_size / BYTES_PER_MEGABIT
        self._best_mbps = max((members[name].bandwidth_mbps for name in self._peers), default=0)
        limit = int(_MAX_GROUP_TRANSFER_S * self._best_mbps / contribution_megabits)
        self._group_size_limit = min(max(limit, _MIN_GROUP_SIZE), _MAX_GROUP_SIZE)
        cohort_size = len(members) * spec.experts_per_round / spec.expert_count
        self._typical_group_size = group_size = min(max(cohort_size, 1), self._group_size_limit)
        file_size = self._codec.layout.file_size
        pass_bytes = (group_size + _MERGE_PASS_COUNT) * file_size + group_size * _CONTRIBUTION_OVERHEAD_BYTES
        self._group_cpu_s = pass_bytes / _PASS_BYTES_PER_S
        self._group_megabits = group_size * contribution_megabits
        self._rebuild_heap()

    def _rebuild_heap(self) -> None:
        members = self._fleet.members
        self._heap = sorted(self._rank_peer(name) for name in self._peers if members[name].peer)

    def _estimate_cost_s(self, name: str, size_share: float, total_load: float) -> float:
        """Return when a peer with `total_load` has merged `size_share` x a typical group."""
        link_s = self._group_megabits / self._fleet.members[name].bandwidth_mbps
        return total_load * max(self._group_cpu_s, link_s) + size_share * link_s

    def _rank_peer(self, name: str) -> tuple[float, bytes, str]:
        cost_s = self._estimate_cost_s(name, 1, self.loads[name] + 1)
        # The hash breaks ties, so that the first names do not collect every role. Its order changes
        # with the load, or two peers would share all their groups, and forward them over one connection.
        return cost_s, blake2s(f"{name}/{self.loads[name]:g}".encode()).digest(), name

    def _rank_spare(self, name: str) -> tuple[bool, float]:
        is_slow = self._fleet.members[name].uplink_mbps < _MIN_SPARE_UPLINK_SHARE * self._best_mbps
        return is_slow, self._estimate_spare_cost_s(name)

    def _estimate_spare_cost_s(self, name: str) -> float:
        """A spare root uploads only when it stands in for another, and then only the step."""
        link_s = self._group_megabits / self._fleet.members[name].downlink_mbps
        return (self.loads[name] + 1) * max(self._group_cpu_s, link_s)

    def _add_group(self, lineage: int) -> _Group:
        groups = self._groups[lineage]
        groups.append(group := _Group(len(groups), _SHARED_LOAD if lineage == SHARED else 1))
        if len(groups) == 1 and lineage != SHARED and (best := self.choose_peers(1, ())):
            # After a restart or a takeover, the previous roots have the remainder and the connections.
            limit_s = _REPLACEMENT_COST_RATIO * self._rank_peer(best[0])[0]
            holders = filter(self._fleet.can_hold, self._state.get_head(lineage).holders)
            self._set_candidates(
                group, [name for name in holders if self._rank_peer(name)[0] <= limit_s][:2], None
            )
        return group

    def _update_load(self, group: _Group, partial_sum_count: int) -> None:
        previous = group.get_loads()
        pass_count = group.size + _MERGE_PASS_COUNT + _PARTIAL_SUM_PASS_COUNT * partial_sum_count
        load = pass_count / (self._typical_group_size + _MERGE_PASS_COUNT)
        group.load = _LOAD_UNIT * math.ceil(load / _LOAD_UNIT)
        self._change_loads(previous, group.get_loads())

    def _replace_slow_holder(self, group: _Group) -> None:
        """Replace at most one holder in a round, so that the other still has the remainder."""
        holders = group.candidates[:2]
        size_share, members = max(group.size / self._typical_group_size, group.load), self._fleet.members
        alternatives = self.choose_peers(_CANDIDATE_COUNT, holders)
        # The ranking is for a typical group, and a larger one may need a faster peer than its first entries.
        if size_share > 1 and any(members[name].bandwidth_mbps < self._best_mbps for name in holders):
            alternatives = [
                name for name in self._peers if name not in holders and self._fleet.can_hold(name)
            ]
        costs_s = {name: self._estimate_cost_s(name, size_share, self.loads[name]) for name in holders}
        for name in alternatives:
            costs_s[name] = self._estimate_cost_s(name, size_share, self.loads[name] + group.load)
        slowest = max(holders, key=costs_s.__getitem__, default=None)
        best = min((name for name in costs_s if name not in holders), key=costs_s.__getitem__, default=None)
        if not (slowest and best):
            return
        # A large group moves to a much faster link for any gain. The way back needs the full ratio.
        speedup = members[best].bandwidth_mbps / members[slowest].bandwidth_mbps
        is_upgrade = min(size_share, speedup) > _REPLACEMENT_COST_RATIO
        if costs_s[slowest] > (1 if is_upgrade else _REPLACEMENT_COST_RATIO) * costs_s[best]:
            self._set_candidates(group, [best if name == slowest else name for name in holders], group.spare)

    def _refresh_candidates(self, group: _Group) -> list[str]:
        can_hold = self._fleet.can_hold
        if len(group.candidates) < _CANDIDATE_COUNT or not all(map(can_hold, group.candidates)):
            # A lost holder is replaced by the least loaded peer, which is rarely the old spare.
            kept = list(filter(can_hold, group.candidates[:2]))
            self._set_candidates(group, kept, group.spare if group.spare and can_hold(group.spare) else None)
        return group.candidates

    def _set_candidates(self, group: _Group, holders: list[str], spare: str | None) -> None:
        """Complete `holders` to a pair and its substitutes."""
        previous = group.get_loads()
        holders = holders + self.choose_peers(2 - len(holders), holders)
        group.spare = None if spare in holders else spare
        candidates = [*holders, *filter(None, [group.spare])]
        group.candidates = candidates + self.choose_peers(_CANDIDATE_COUNT - len(candidates), candidates)
        group.rankings = ()
        self._change_loads(previous, group.get_loads())

    def _change_loads(self, previous: dict[str, float], current: dict[str, float]) -> None:
        for name in previous | current:
            if change := current.get(name, 0) - previous.get(name, 0):
                self.loads[name] += change
                heapq.heappush(self._heap, self._rank_peer(name))
