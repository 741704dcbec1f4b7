"""Chooses holders and roots by bandwidth, CPU load and measured speed.

The members of a lineage form groups, and each group uploads to its own holders. These are stable, so a round
needs no connection that the previous round did not have. The first group's three holders are the lineage's
roots, so they have its contributions, the parent and its remainder. See journal/placement.md.
"""

import heapq
import math
import zlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from hashlib import blake2s
from itertools import chain
from operator import attrgetter

from peermoe.blobs.mask_sums import get_masked_shape
from peermoe.blobs.plan import MAX_SMALL_CONTRIBUTION_BYTES, ROOT_COUNT
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.fleet import Fleet
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.ledger.state import LedgerState
from peermoe.masking.contribution import get_blob_size
from peermoe.masking.shares import order_key_holders
from peermoe.model.protocol import SHARED
from peermoe.transport.endpoint import Peer

_MIN_GROUP_SIZE, _MAX_GROUP_SIZE = 24, 128
# A group is at most so large that the fastest holder receives its contributions in this many seconds.
_MAX_GROUP_TRANSFER_S = 0.2
# The holders and their substitutes: three remain when one of them is the author.
_CANDIDATE_COUNT = 4
# A new holder costs its group new connections and a remainder, so only a much lower cost justifies one.
_REPLACEMENT_COST_RATIO = 1.5
_MAX_COMPARED_COUNT = 128
_SLOW_COST_RATIO, _EXCESS_TRAINING_RATIO = 20, 2
# Loads are multiples of this, which float additions represent exactly. A substitute has one unit, so that
# the groups choose different ones.
_LOAD_UNIT = 1 / 16
_MAX_IDLE_LOAD = 3 * _LOAD_UNIT
# Relative to the load of a holder of a typical group. A holder of the shared parts computes no sum.
_SHARED_LOAD = 0.25
# A holder's CPU time to receive, store and sum one contribution: a fixed part, and one for its bytes.
_CONTRIBUTION_CPU_S, _CONTRIBUTION_BYTES_PER_S = 0.0018, 4e8
# The same for a merge, whose second part is for the expert's weights.
_MERGE_CPU_S, _WEIGHT_BYTES_PER_S = 0.008, 4e8
_PARTIAL_SUM_CPU_S = 0.01
# Training, downloads and predictions take the rest of a holder's core.
_CORE_SHARE = 0.5
_GATEWAY_HOP_S = 0.1
# What a holder sends to open a batch, in contributions.
_MASK_SUM_RATIO = 1.5
# Every commit waits for the witnesses, whose work grows with the fleet.
_WITNESS_COST_S_PER_CLINIC = 0.002
# Two roots serve one relay for every eight clinics.
_STEP_COPIES_PER_CLINIC = 1 / 16

# A peer's cost, a tie-breaker and its name.
_Rank = tuple[float, bytes, str]
_get_name = attrgetter("name")


@dataclass(slots=True, eq=False)
class _Group:
    index: int
    load: float
    holder_count: int
    # The bytes of its expert's contributions, if they differ from expert to expert.
    contribution_size: int = 0
    # The holders, and then their substitutes.
    candidates: list[str] = field(default_factory=list)
    # The candidates as peers, with each holder that receives uploads in front. Empty if outdated.
    rankings: tuple[list[Peer], ...] = ()
    member_count: int = 0
    # The members that contribute in this round, and the number expected to.
    active: set[str] = field(default_factory=set)
    size: int = 0
    # `Placement._arrival_count` when the candidates were chosen.
    arrival_count: int = 0

    @property
    def holders(self) -> list[str]:
        return self.candidates[: self.holder_count]

    def get_loads(self) -> dict[str, float]:
        return dict.fromkeys(self.candidates, _LOAD_UNIT) | dict.fromkeys(self.holders, self.load)


class Placement:
    def __init__(self, fleet: Fleet, state: LedgerState, codec: UpdateCodec) -> None:
        self._fleet = fleet
        self._state = state
        self._codec = codec
        is_small = codec.typical_size <= MAX_SMALL_CONTRIBUTION_BYTES
        self._copy_count = ROOT_COUNT if is_small or state.genesis.is_masked else 2
        # peer -> its work as a holder, in typical groups
        self.loads: dict[str, float] = defaultdict(float)
        self._groups: dict[int, list[_Group]] = defaultdict(list)
        self._memberships: dict[tuple[str, int], _Group] = {}
        # By failure domain, so that avoiding a domain skips none of its peers one by one.
        self._heaps: dict[str | None, list[_Rank]] = defaultdict(list)
        self._peers: dict[str, Peer] = {}
        # The codec's size is an upper bound, which each round's mean replaces.
        self._contribution_size: float = codec.typical_size
        self._merged_bytes = self._merged_count = 0
        # Rises with each peer that may bring a failure domain which a group lacks.
        self._arrival_count = 0
        self._estimate_group_cost()

    def add_peer(self, name: str) -> None:
        """Rank a clinic that has become live, or whose link, address or domain may have changed."""
        if peer := self._fleet.members[name].peer:
            self._push_peer(name)
            self._arrival_count += bool(self._fleet.domains.declared)
            if self._peers.setdefault(name, peer) != peer:
                self._peers[name] = peer
                for group in (group for groups in self._groups.values() for group in groups):
                    group.rankings = ()

    def list_loaded_peers(self, *, includes_substitutes: bool = True) -> list[str]:
        if includes_substitutes:
            return [name for name, load in self.loads.items() if load]
        return [name for group in chain.from_iterable(self._groups.values()) for name in group.holders]

    def record_sizes(self, sizes: Collection[int]) -> None:
        self._merged_bytes += sum(sizes)
        self._merged_count += len(sizes)

    def rebalance_groups(self) -> None:
        """Call after a round, whose contributors give each group its size."""
        self._estimate_group_cost()
        for lineage, groups in self._groups.items():
            for group in groups if lineage != SHARED else ():
                group.size, group.active = len(group.active), set()
                self._update_load(group, 0 if group.index else len(groups) - 1)
        members = self._fleet.members
        peers = sorted(
            filter(self._fleet.can_accept, self._peers), key=lambda name: -members[name].bandwidth_mbps
        )
        # A large group is the first to get a fast peer that has become free.
        for group in sorted(chain.from_iterable(self._groups.values()), key=lambda group: -group.load):
            self._replace_slow_holder(group, peers)

    def choose_peers(
        self, count: int, excluded: Collection[str], avoided_domains: Collection[str] = ()
    ) -> list[str]:
        """Return up to `count` peers that can hold, by the time that one more group would take them."""
        members, declared = self._fleet.members, self._fleet.domains.declared
        if sum(map(len, self._heaps.values())) > 4 * len(members):
            self._rebuild_heaps()
        heaps = [heap for domain, heap in self._heaps.items() if domain not in avoided_domains]
        chosen: list[str] = []
        popped = set()
        while len(chosen) < count and (heap := min(filter(None, heaps), default=None)):
            entry = heapq.heappop(heap)
            name = entry[2]
            # An absent peer leaves the heap until it returns, so that a mass failure costs no scans.
            is_current = heap is self._heaps.get(declared.get(name)) and entry == self._rank_peer(name)
            if members[name].is_live and is_current and entry not in popped:
                popped.add(entry)
                if name not in excluded and self._fleet.can_accept(name):
                    chosen.append(name)
        for entry in popped:
            heapq.heappush(self._heaps[declared.get(entry[2])], entry)
        return chosen

    def choose_further_peers(
        self, count: int, holders: Collection[str], excluded: Collection[str] = ()
    ) -> list[str]:
        """Like `choose_peers`, but from each failure domain in turn, and first from those `holders` lack."""
        domains, unavailable = self._fleet.domains, {*holders, *excluded}
        if not domains.declared:
            return self.choose_peers(count, unavailable)
        chosen, avoided = list[str](), domains.list_domains(holders)
        while len(chosen) < count:
            names = self.choose_peers(1, unavailable.union(chosen), avoided)
            if not (names or avoided):
                break
            chosen += names
            avoided = avoided | domains.list_domains(names) if names else set()
        return chosen

    def choose_holders(self, holders: Collection[str], excluded: Collection[str], rotation: int) -> list[str]:
        """Rank the targets for a further copy of what `holders` have.

        `rotation` spreads the repairs of one failure over the fastest, and avoids one that keeps failing.
        """
        fleet, unavailable = self._fleet, {*holders, *excluded}
        avoided = fleet.domains.list_domains(holders)
        names = self.choose_peers(8, unavailable, avoided) or self.choose_peers(8, unavailable)
        names.sort(key=lambda name: -fleet.members[name].bandwidth_mbps)
        rates = [fleet.members[name].bandwidth_mbps for name in names]
        offset = rotation % rates.count(rates[0]) if rates else 0
        return fleet.domains.spread_names(names[offset:] + names[:offset])

    def complete_roots(self, preferred: list[str], excluded: Collection[str] = ()) -> list[str]:
        """Return a plan's first roots. Under a retention limit, a third result has no space."""
        root_count = ROOT_COUNT if self._state.retention_limit is None else 2
        roots = self._fleet.domains.spread_names([name for name in preferred if name not in excluded])
        return roots[:root_count] + self.choose_further_peers(2 - len(roots), roots, excluded)

    def rank_holders(self, clinic: str, lineage: int) -> list[Peer]:
        """Add the clinic to a group of the lineage, and return the holders for its contribution.

        Each holder is first for an equal part of the group. The list is shared, and must not be changed.
        """
        fleet, group = self._fleet, self.join_group(clinic, lineage)
        candidates = self._refresh_candidates(group)
        if not group.rankings or len(group.rankings[0]) < 2:
            first, substitutes = candidates[: self._copy_count], candidates[self._copy_count :]
            group.rankings = tuple(
                fleet.list_peers(self.separate_shares(first[i:] + first[:i] + substitutes))
                for i in range(self._copy_count)
            )
        peers = group.rankings[zlib.crc32(clinic.encode()) % self._copy_count]
        # `separate_shares` may have added a substitute, which no refresh of the candidates covers.
        if peers and (
            (clinic in fleet.inbound_names and clinic in map(_get_name, peers))
            or not fleet.can_hold(peers[-1].name)
        ):
            others = (peer.name for peer in peers if peer.name != clinic and fleet.can_hold(peer.name))
            peers = fleet.list_peers(self.separate_shares(fleet.domains.spread_names(others), clinic))
        return self._replace_unreachable_holders(clinic, peers) if fleet.isolated_names else peers

    def separate_shares(self, names: list[str], author: str = "") -> list[str]:
        """Reorder and complete a contribution's candidates, so that each domain gets one key share only."""
        domains = self._fleet.domains
        if not (domains.declared and domains.separates_shares()):
            return names
        ordered = order_key_holders(extended := names, domains.declared)
        while (position := len(ordered)) < self._count_candidates():
            other_holders = [name for index, name in enumerate(ordered) if (position - index) % ROOT_COUNT]
            extended = extended + self.choose_further_peers(1, other_holders, [author, *extended])
            if len(ordered := order_key_holders(extended, domains.declared)) <= position:
                break
        # While a single domain can hold, it has to get two. Early in an epoch, it has only reconnected first.
        is_reconnecting = self._fleet.now - self._fleet.started_at < OPERATION_TIMEOUT_S
        return ordered if len(ordered) >= 2 or is_reconnecting else names

    def join_group(self, clinic: str, lineage: int) -> _Group:
        """A clinic keeps its group through the rounds in which it trains other experts."""
        group = self._memberships.get((clinic, lineage))
        if group is None:
            groups = self._groups[lineage]
            limit = self._compute_size_limit(groups[0]) if groups and lineage != SHARED else math.inf
            group = next((group for group in groups if group.size < limit), None) or self._add_group(lineage)
            group.size += lineage != SHARED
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

    def list_first_holders(self, lineage: int) -> list[str]:
        """Return the lineage's roots, or the holders of the shared parts."""
        group = self._groups[lineage][0] if self._groups[lineage] else self._add_group(lineage)
        self._refresh_candidates(group)
        return group.holders

    def iterate_candidates(self) -> Iterator[tuple[int, list[list[str]]]]:
        """Yield each lineage with the holders and substitutes of each of its groups."""
        for lineage, groups in self._groups.items():
            if groups:
                yield lineage, list(map(self._refresh_candidates, groups))

    def _replace_unreachable_holders(self, author: str, peers: list[Peer]) -> list[Peer]:
        """An author on the cut-off side of a partition saves on that side."""
        fleet = self._fleet
        excluded = {author, *fleet.unreachable_peers.get(author, ())}
        if not all(peer.name in excluded for peer in peers):
            return peers
        names = sorted(filter(fleet.can_store, fleet.isolated_names - excluded))
        return fleet.list_peers(names[:_CANDIDATE_COUNT]) if len(names) >= 2 else peers

    def _estimate_group_cost(self) -> None:
        spec, members = self._state.genesis.model, self._fleet.members
        if self._merged_bytes:
            self._contribution_size = self._merged_bytes / self._merged_count
        self._merged_bytes = self._merged_count = 0
        contribution_megabits = self._contribution_size / BYTES_PER_MEGABIT
        self._best_mbps = max((members[name].bandwidth_mbps for name in self._peers), default=0)
        cohort_size = len(members) * spec.experts_per_round / spec.expert_count
        group_size = min(max(cohort_size, 1), self._compute_size_limit(None))
        self._group_cpu_s = self._estimate_cpu_s(group_size, self._contribution_size)
        # A peer whose cost changed between two rebuilds would leave the heap.
        hosts = (name for name, member in members.items() if member.health and member.health.witness)
        self._witness_costs_s = dict.fromkeys(hosts, _WITNESS_COST_S_PER_CLINIC * len(members))
        self._step_megabits = _STEP_COPIES_PER_CLINIC * len(members) * contribution_megabits
        self._group_megabits = group_size * contribution_megabits
        # A holder sends the other copies of its part of the uploads.
        sent_count = group_size * (1 - 1 / self._copy_count) + _MASK_SUM_RATIO * self._state.genesis.is_masked
        self._sent_megabits = sent_count * contribution_megabits
        self._own_megabits = spec.experts_per_round * contribution_megabits
        self._rebuild_heaps()

    def _get_contribution_size(self, group: _Group | None) -> float:
        return (group and group.contribution_size) or self._contribution_size

    def _compute_size_limit(self, group: _Group | None) -> int:
        limit = (
            _MAX_GROUP_TRANSFER_S * self._best_mbps * BYTES_PER_MEGABIT / self._get_contribution_size(group)
        )
        return min(max(int(limit), _MIN_GROUP_SIZE), _MAX_GROUP_SIZE)

    def _estimate_cpu_s(self, group_size: float, contribution_size: float) -> float:
        contribution_s = _CONTRIBUTION_CPU_S + contribution_size / _CONTRIBUTION_BYTES_PER_S
        return group_size * contribution_s + _MERGE_CPU_S + self._codec.layout.file_size / _WEIGHT_BYTES_PER_S

    def _rebuild_heaps(self) -> None:
        self._heaps.clear()
        for name in filter(self._fleet.inbound_names.__contains__, self._peers):
            self._push_peer(name)

    def _push_peer(self, name: str) -> None:
        heapq.heappush(self._heaps[self._fleet.domains.declared.get(name)], self._rank_peer(name))

    def _estimate_cost_s(self, name: str, size_share: float, total_load: float) -> float:
        """Return when a peer with `total_load` has merged `size_share` x a typical group."""
        member = self._fleet.members[name]
        link_s = max(self._sent_megabits / member.uplink_mbps, self._group_megabits / member.downlink_mbps)
        # Training shares the core, and every lineage of a late author waits for it.
        cost_s = _EXCESS_TRAINING_RATIO * member.excess_training_s
        cost_s += total_load * max(self._group_cpu_s / _CORE_SHARE, link_s) + size_share * link_s
        cost_s += self._witness_costs_s.get(name, 0.0)
        cost_s += 0.0 if member.is_storage else self._own_megabits / member.uplink_mbps
        # A root sends the step to the relays, through a gateway if that is faster.
        cost_s += min(self._step_megabits / member.uplink_mbps, _GATEWAY_HOP_S)
        return cost_s * _SLOW_COST_RATIO if member.is_slow else cost_s

    def _rank_peer(self, name: str) -> _Rank:
        cost_s = self._estimate_cost_s(name, 1, self.loads[name] + 1)
        # The hash breaks ties, so that the first names do not collect every role. Its order changes
        # with the load, or two peers would share all their groups, and forward them over one connection.
        return cost_s, blake2s(f"{name}/{self.loads[name]:g}".encode()).digest(), name

    def _add_group(self, lineage: int) -> _Group:
        groups = self._groups[lineage]
        if lineage == SHARED:
            group = _Group(len(groups), _SHARED_LOAD, 2)
        else:
            group = _Group(len(groups), 1, self._copy_count if groups else ROOT_COUNT)
            if self._state.genesis.is_masked:
                expert = self._state.lineages[lineage].expert
                group.contribution_size = get_blob_size(get_masked_shape(self._codec, expert))
        groups.append(group)
        if len(groups) == 1 and lineage != SHARED and (best := self.choose_peers(1, ())):
            # After a restart or a takeover, the previous roots have the remainder and the connections.
            limit_s = _REPLACEMENT_COST_RATIO * self._rank_peer(best[0])[0]
            holders = filter(self._fleet.can_hold, self._state.get_head(lineage).holders)
            self._set_candidates(
                group, [name for name in holders if self._rank_peer(name)[0] <= limit_s][:ROOT_COUNT]
            )
        return group

    def _update_load(self, group: _Group, partial_sum_count: int) -> None:
        previous = group.get_loads()
        cpu_s = self._estimate_cpu_s(group.size, self._get_contribution_size(group))
        load = (cpu_s + partial_sum_count * _PARTIAL_SUM_CPU_S) / self._group_cpu_s
        group.load = _LOAD_UNIT * math.ceil(load / _LOAD_UNIT)
        self._change_loads(previous, group.get_loads())

    def _replace_slow_holder(self, group: _Group, peers_by_bandwidth: list[str]) -> None:
        """Replace at most one holder in a round, so that the others still have the remainder."""
        holders = group.holders
        byte_share = (
            group.size * self._get_contribution_size(group) / BYTES_PER_MEGABIT / self._group_megabits
        )
        size_share, members = max(byte_share, group.load), self._fleet.members
        alternatives = self.choose_peers(_CANDIDATE_COUNT, holders)
        # The ranking is for a typical group, and a larger one may need a faster peer than its first entries.
        slowest_mbps = min((members[name].bandwidth_mbps for name in holders), default=math.inf)
        if size_share > 1 and slowest_mbps < self._best_mbps:
            count = bisect_left(
                peers_by_bandwidth, -slowest_mbps, key=lambda name: -members[name].bandwidth_mbps
            )
            # In a large fleet, each group and round compares another sample of them.
            stride = count // _MAX_COMPARED_COUNT + 1
            faster = peers_by_bandwidth[(group.index + self._state.round_number) % stride : count : stride]
            alternatives += [name for name in faster if name not in holders]
        costs_s = {name: self._estimate_cost_s(name, size_share, self.loads[name]) for name in holders}
        for name in alternatives:
            costs_s[name] = self._estimate_cost_s(name, size_share, self.loads[name] + group.load)
        slowest = max(holders, key=costs_s.__getitem__, default=None)
        domains = self._fleet.domains
        used_domains = domains.list_domains(name for name in holders if name != slowest)
        eligible = (name for name in alternatives if domains.declared.get(name) not in used_domains)
        best = min(eligible, key=costs_s.__getitem__, default=None)
        if not (slowest and best):
            return
        # A large group moves to a much faster link for any gain. A move back needs the full ratio.
        speedup = members[best].bandwidth_mbps / members[slowest].bandwidth_mbps
        is_upgrade = min(size_share, speedup) > _REPLACEMENT_COST_RATIO
        # So does a group that shares its holder, to an idle peer.
        is_upgrade |= self.loads[best] <= _MAX_IDLE_LOAD < self.loads[slowest] - group.load
        if costs_s[slowest] > (1 if is_upgrade else _REPLACEMENT_COST_RATIO) * costs_s[best]:
            self._set_candidates(group, [best if name == slowest else name for name in holders])

    def _count_candidates(self) -> int:
        """With one share for each domain, a save needs two certain shares, so each has a substitute."""
        domains = self._fleet.domains
        return 2 * ROOT_COUNT if domains.declared and domains.separates_shares() else _CANDIDATE_COUNT

    def _refresh_candidates(self, group: _Group) -> list[str]:
        fleet, candidates = self._fleet, group.candidates
        if (
            len(candidates) < self._count_candidates()
            or not fleet.can_accept(*candidates)
            or group.arrival_count != self._arrival_count
            or fleet.domains.needs_other_domain(candidates[:2])
        ):
            # A substitute replaces a lost holder, because uploads have already turned to it.
            kept = (name for name in candidates if name in group.holders or not fleet.members[name].is_slow)
            self._set_candidates(group, list(filter(fleet.can_accept, kept)))
        return group.candidates

    def _set_candidates(self, group: _Group, names: list[str]) -> None:
        previous = group.get_loads()
        domains, count = self._fleet.domains, self._count_candidates()
        if domains.declared:
            # A second clinic of one domain gives way to a domain that the group lacks.
            is_spread = len(names) == count and not domains.needs_other_domain(names, "", count)
            further = [] if is_spread else self.choose_further_peers(count, names)
            names = domains.spread_names(names + further)[:count]
        group.candidates = names + self.choose_peers(count - len(names), names)
        group.rankings, group.arrival_count = (), self._arrival_count
        self._change_loads(previous, group.get_loads())

    def _change_loads(self, previous: dict[str, float], current: dict[str, float]) -> None:
        for name in previous | current:
            if change := current.get(name, 0) - previous.get(name, 0):
                self.loads[name] += change
                self._push_peer(name)
