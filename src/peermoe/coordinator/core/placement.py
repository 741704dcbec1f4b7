"""Chooses holders and roots by bandwidth, CPU load and measured speed.

The members of a lineage form groups, and each group uploads to its own holders. These are stable, so a round
needs no connection that the previous round did not have. The first group's three holders are the lineage's
roots, so they have its contributions, the parent and its remainder. See journal/placement.md.
"""

import heapq
import math
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from hashlib import blake2s
from typing import NamedTuple

from peermoe.blobs.mask_sums import get_masked_shape
from peermoe.blobs.plan import MAX_SMALL_CONTRIBUTION_BYTES, ROOT_COUNT
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.fleet import Fleet
from peermoe.ledger.seals import get_min_author_count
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
# Costs within this ratio are ranked as equal.
_COST_STEP = 1.1
_SLOW_COST_RATIO, _EXCESS_TRAINING_RATIO = 20, 2
# Loads are multiples of this, which float additions represent exactly.
_LOAD_UNIT_S = 1 / 1024
# Of a typical group's CPU time. A substitute has a load too, so that the groups choose different ones.
_SUBSTITUTE_SHARE, _SHARED_SHARE, _MAX_IDLE_SHARE = 1 / 16, 1 / 4, 1 / 4
# A holder's CPU time to receive, store and sum one contribution: a fixed part, and one for its bytes.
_CONTRIBUTION_CPU_S, _CONTRIBUTION_BYTES_PER_S = 0.0018, 2e8
# The same for a root's merge, whose second part is for the expert's weights.
_MERGE_CPU_S, _WEIGHT_BYTES_PER_S = 0.008, 4e8
_PARTIAL_SUM_CPU_S = 0.005
# Training, downloads and predictions take the rest of a holder's core.
_CORE_SHARE = 0.5
# Disk writes count as load, which spreads them. Beyond this much for a group, the links decide.
_DISK_MBPS, _MAX_WEIGHTED_WRITE_MEGABITS = 400, 200
_GATEWAY_HOP_S = 0.1
# What a holder sends to open a batch, in contributions.
_MASK_SUM_RATIO = 1.5
# A holder that would forward its part of the uploads for longer than this leaves that to faster ones.
_MAX_FORWARDING_S = 0.5
# Such a passive holder frees a fast peer for another group.
_PASSIVE_COST_RATIO = 0.7
# Every commit waits for the witnesses, whose work grows with the fleet.
_WITNESS_COST_S_PER_CLINIC = 0.002

# A peer's cost, a tie-breaker and its name.
_Rank = tuple[float, bytes, str]
# A group's candidates in one order, and their names. Without names, one of them cannot hold.
_Ranking = tuple[list[Peer], frozenset[str] | None]


class _Work(NamedTuple):
    """What a group costs each of its holders in a round."""

    cpu_s: float
    received_megabits: float = 0.0
    sent_megabits: float = 0.0
    # What a root sends to the relays.
    step_megabits: float = 0.0


@dataclass(slots=True, eq=False)
class _Group:
    index: int
    holder_count: int
    work: _Work
    loads_s: dict[str, float] = field(default_factory=dict)
    # The holders, and then their substitutes.
    candidates: list[str] = field(default_factory=list)
    # The candidates as peers, with each holder that receives uploads in front. Empty if outdated.
    rankings: tuple[list[Peer], ...] = ()
    ranked_names: list[frozenset[str]] = field(default_factory=list)
    members: set[str] = field(default_factory=set)
    # The members that contribute in this round, and the number expected to.
    active: set[str] = field(default_factory=set)
    size: int = 0
    # `Placement._arrival_count` when the candidates were chosen.
    arrival_count: int = 0
    # `Placement._layout_count` when `rankings` were last found to have every failure domain, or -1.
    complete_layout_count: int = -1

    @property
    def holders(self) -> list[str]:
        return self.candidates[: self.holder_count]


class Placement:
    def __init__(self, fleet: Fleet, state: LedgerState, codec: UpdateCodec) -> None:
        self._fleet = fleet
        self._state = state
        self._codec = codec
        is_small = codec.typical_size <= MAX_SMALL_CONTRIBUTION_BYTES
        self._copy_count = ROOT_COUNT if is_small or state.genesis.is_masked else 2
        # peer -> the time that its groups take in a round
        self.loads_s: dict[str, float] = defaultdict(float)
        self._groups: dict[int, list[_Group]] = defaultdict(list)
        self._memberships: dict[tuple[str, int], _Group] = {}
        # By failure domain, so that avoiding a domain skips none of its peers one by one.
        self._heaps: dict[str | None, list[_Rank]] = defaultdict(list)
        self._peers: dict[str, Peer] = {}
        # Rises with each peer that may bring a failure domain which a group lacks.
        self._arrival_count = 0
        # Rises with each new peer, and with each change of a peer's failure domain.
        self._layout_count = 0
        self._peer_domains: dict[str, str | None] = {}
        self._update_costs()

    def add_peer(self, name: str) -> None:
        """Rank a clinic that has become live, or whose link, address or domain may have changed."""
        if peer := self._fleet.members[name].peer:
            self._push_peer(name)
            self._arrival_count += bool(self._fleet.domains.declared)
            if self._peer_domains.get(name, "") != (domain := self._state.domains.by_clinic.get(name)):
                self._peer_domains[name] = domain
                self._layout_count += 1
            if self._peers.setdefault(name, peer) != peer:
                self._peers[name] = peer
                for group in self._list_groups():
                    group.rankings = ()

    def list_loaded_peers(self, *, includes_substitutes: bool = True) -> list[str]:
        if includes_substitutes:
            return [name for name, load in self.loads_s.items() if load]
        return [name for group in self._list_groups() for name in group.holders]

    def rebalance_groups(self) -> None:
        """Call after a round, whose contributors give each group its size."""
        self._drop_closed_groups()
        self._update_costs()
        for lineage, groups in self._groups.items():
            for group in groups if lineage != SHARED else ():
                self._resize_group(lineage, group)
        members = self._fleet.members
        peers = sorted(filter(self._fleet.can_accept, self._peers), key=lambda n: -members[n].bandwidth_mbps)
        # A large group is the first to get a fast peer that has become free.
        for group in sorted(self._list_groups(), key=lambda group: -group.work.received_megabits):
            # Roots change one at a time, so that the others still have the remainder.
            for _ in range(group.holder_count if group.index else 1):
                if not self._replace_slowest_holder(group, peers):
                    break

    def choose_peers(
        self, count: int, excluded: Collection[str], avoided_domains: Collection[str] = ()
    ) -> list[str]:
        """Return up to `count` peers that can hold, by the time that one more group would take them."""
        members, declared = self._fleet.members, self._state.domains.by_clinic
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
        """Return a plan's first roots, or one unless two domains can hold. A retention limit allows two."""
        root_count = ROOT_COUNT if self._state.retention_limit is None else 2
        domains, roots = self._fleet.domains, [name for name in preferred if name not in excluded]
        further = self.choose_further_peers(2 - domains.count_domains(roots), roots, excluded)
        roots = domains.spread_names(roots + further)[:root_count]
        return roots if domains.count_domains(roots) >= 2 else roots[:1]

    def rank_holders(self, clinic: str, lineage: int) -> list[Peer]:
        """Add the clinic to a group of the lineage, and return the holders for its contribution.

        Each holder that is not passive is first for an equal part of the group. The list is shared, and must
        not be changed.
        """
        return self.assign_holders({clinic: {lineage: lineage}})[clinic][lineage]

    def assign_holders(self, lineages: Mapping[str, Mapping[int, int]]) -> dict[str, dict[int, list[Peer]]]:
        """`rank_holders` for the lineage of each clinic and expert. Each group is checked only once."""
        fleet, checked_rankings = self._fleet, dict[_Group, list[_Ranking]]()
        assignments: dict[str, dict[int, list[Peer]]] = {}
        for clinic, lineages_by_expert in lineages.items():
            holders = assignments[clinic] = {}
            rotation = zlib.crc32(clinic.encode())
            for expert, lineage in lineages_by_expert.items():
                group = self.join_group(clinic, lineage)
                if (rankings := checked_rankings.get(group)) is None:
                    rankings = checked_rankings[group] = self._refresh_rankings(group)
                peers, names = rankings[rotation % len(rankings)]
                if names is None or clinic in names:
                    others = (
                        peer.name for peer in peers if peer.name != clinic and fleet.can_hold(peer.name)
                    )
                    peers = fleet.list_peers(self.separate_shares(fleet.domains.spread_names(others), clinic))
                holders[expert] = (
                    self._replace_unreachable_holders(clinic, peers) if fleet.isolated_names else peers
                )
        return assignments

    def _refresh_rankings(self, group: _Group) -> list[_Ranking]:
        fleet, candidates = self._fleet, self._refresh_candidates(group)
        if not group.rankings or len(group.rankings[0]) < 2:
            first, substitutes = candidates[: self._copy_count], candidates[self._copy_count :]
            group.rankings = tuple(
                fleet.list_peers(self.separate_shares(first[i:] + first[:i] + substitutes))
                for i in range(self._copy_count)
                if i >= len(first) or not self._count_faster_holders(first[i], group.work, first)
            )
            group.ranked_names = [frozenset([peer.name for peer in peers]) for peers in group.rankings]
            group.complete_layout_count = self._layout_count if self._has_all_domains(group) else -1
        # `separate_shares` may have added a substitute, which no refresh of the candidates covers.
        return [
            (peers, None if peers and not fleet.can_hold(peers[-1].name) else names)
            for peers, names in zip(group.rankings, group.ranked_names, strict=True)
        ]

    def _has_all_domains(self, group: _Group) -> bool:
        """Whether no peer's return can change the group's candidates or their rankings."""
        domains, count, candidates = self._fleet.domains, self._count_candidates(), set(group.candidates)
        domain_count = count if None in self._heaps else min(count, len(self._heaps))
        return (
            bool(domains.declared)
            and len(candidates) == count
            and domains.count_domains(candidates) >= domain_count
            and all(names == candidates for names in group.ranked_names)
        )

    def separate_shares(self, names: list[str], author: str = "") -> list[str]:
        """Reorder and complete a contribution's candidates, so that each domain gets one key share only."""
        domains = self._fleet.domains
        if not self._separates_shares():
            return names
        ordered = order_key_holders(extended := names, domains.declared)
        while (position := len(ordered)) < self._count_candidates():
            other_holders = [name for index, name in enumerate(ordered) if (position - index) % ROOT_COUNT]
            extended = extended + self.choose_further_peers(1, other_holders, [author, *extended])
            if len(ordered := order_key_holders(extended, domains.declared)) <= position:
                break
        return ordered

    def join_group(self, clinic: str, lineage: int) -> _Group:
        """A clinic keeps its group through the rounds in which it trains other experts."""
        group = self._memberships.get((clinic, lineage))
        if group is None:
            groups = self._groups[lineage]
            expert = self._state.lineages[lineage].expert
            limit = self._compute_size_limit(expert) if lineage != SHARED else math.inf
            group = next((group for group in groups if group.size < limit), None) or self._add_group(lineage)
            group.size += lineage != SHARED
            group.members.add(clinic)
            self._memberships[clinic, lineage] = group
        group.active.add(clinic)
        return group

    def leave_group(self, clinic: str, lineage: int) -> None:
        if group := self._memberships.pop((clinic, lineage), None):
            group.members.remove(clinic)
            groups = self._groups[lineage]
            while groups and not groups[-1].members:
                self._change_loads(groups.pop(), {})

    def list_group_members(self, lineage: int) -> list[set[str]]:
        return [group.members for group in self._groups.get(lineage, ())]

    def find_group(self, clinic: str, lineage: int) -> tuple[int, set[str]] | None:
        """Return the index and the members of the clinic's group."""
        group = self._memberships.get((clinic, lineage))
        return (group.index, group.members) if group else None

    def iterate_assigned_groups(self) -> Iterator[tuple[int, set[str], list[str]]]:
        """Yield the lineage, this round's authors and the holders of each group that has any."""
        for lineage, groups in self._groups.items():
            if lineage != SHARED and lineage in self._state.lineages:
                yield from ((lineage, group.active, group.holders) for group in groups if group.active)

    def list_first_holders(self, lineage: int) -> list[str]:
        """Return the lineage's roots, or the holders of the shared parts."""
        group = self._groups[lineage][0] if self._groups[lineage] else self._add_group(lineage)
        self._refresh_candidates(group)
        return group.holders

    def iterate_roots(self) -> Iterator[tuple[int, list[str]]]:
        """Yield each lineage with the probable roots of its next plan. This changes no group."""
        fleet, root_count = self._fleet, ROOT_COUNT if self._state.retention_limit is None else 2
        for lineage, groups in self._groups.items():
            if groups and lineage != SHARED and lineage in self._state.lineages:
                names = groups[0].holders
                if names := names if fleet.can_accept(*names) else list(filter(fleet.can_accept, names)):
                    yield lineage, names[:root_count]

    def iterate_candidates(self) -> Iterator[tuple[int, list[list[str]]]]:
        """Yield each lineage with the holders and substitutes of each of its groups."""
        self._drop_closed_groups()
        for lineage, groups in self._groups.items():
            if groups:
                yield lineage, list(map(self._refresh_candidates, groups))

    def _list_groups(self) -> list[_Group]:
        return [group for groups in self._groups.values() for group in groups]

    def _resize_group(self, lineage: int, group: _Group) -> None:
        group.size, group.active, group.rankings = len(group.active), set(), ()
        chain, group_count = self._state.lineages[lineage], len(self._groups[lineage])
        # Authors that are too few for a batch have an assignment, but do not train.
        min_size = get_min_author_count(len(self._fleet.members)) * self._state.genesis.is_masked
        if group_count > 1 or group.size >= min_size or chain.merged_round:
            group.work = self._estimate_work(chain.expert, group.size, 0 if group.index else group_count)
        else:
            group.work = _Work(_SUBSTITUTE_SHARE * self._typical.cpu_s)
        self._update_loads(group)

    def _drop_closed_groups(self) -> None:
        for lineage in sorted(self._groups.keys() - self._state.lineages.keys()):
            for group in self._groups.pop(lineage):
                self._change_loads(group, {})

    def _replace_unreachable_holders(self, author: str, peers: list[Peer]) -> list[Peer]:
        """An author on the cut-off side of a partition saves on that side, if it spans two domains."""
        fleet = self._fleet
        excluded = {author, *fleet.unreachable_peers.get(author, ())}
        if not all(peer.name in excluded for peer in peers):
            return peers
        names = fleet.domains.spread_names(sorted(filter(fleet.can_store, fleet.isolated_names - excluded)))
        if self._separates_shares():
            names = order_key_holders(names, fleet.domains.declared)
        return (
            fleet.list_peers(names[:_CANDIDATE_COUNT]) if fleet.domains.count_domains(names) >= 2 else peers
        )

    def _update_costs(self) -> None:
        spec, members = self._state.genesis.model, self._fleet.members
        rates = sorted(members[name].bandwidth_mbps for name in self._peers) or [0.0]
        self._best_mbps, self._median_mbps = rates[-1], rates[len(rates) // 2]
        self._cohort_size = max(len(members) * spec.experts_per_round / spec.expert_count, 1)
        self._typical = self._estimate_new_work(spec.expert_count - 1, 1)
        # A peer whose cost changed between two rebuilds would leave the heap.
        hosts = (name for name, member in members.items() if member.health and member.health.witness)
        self._witness_costs_s = dict.fromkeys(hosts, _WITNESS_COST_S_PER_CLINIC * len(members))
        self._own_megabits = spec.experts_per_round * self._codec.typical_size / BYTES_PER_MEGABIT
        self._rebuild_heaps()

    def _get_contribution_size(self, expert: int) -> int:
        if self._state.genesis.is_masked:
            return get_blob_size(get_masked_shape(self._codec, expert))
        return self._codec.estimate_step_size(expert)

    def _compute_size_limit(self, expert: int) -> int:
        max_bytes = _MAX_GROUP_TRANSFER_S * self._best_mbps * BYTES_PER_MEGABIT
        return min(
            max(int(max_bytes / self._get_contribution_size(expert)), _MIN_GROUP_SIZE), _MAX_GROUP_SIZE
        )

    def _estimate_new_work(self, expert: int, sum_count: int) -> _Work:
        limit = self._compute_size_limit(expert)
        return self._estimate_work(expert, min(self._cohort_size, limit) if sum_count else limit, sum_count)

    def _estimate_work(self, expert: int, group_size: float, sum_count: int) -> _Work:
        """`sum_count` is the lineage's number of groups for its roots, and otherwise 0."""
        size, step_megabits = self._get_contribution_size(expert), 0.0
        cpu_s = group_size * (_CONTRIBUTION_CPU_S + size / _CONTRIBUTION_BYTES_PER_S)
        if sum_count:
            cpu_s += _MERGE_CPU_S + self._codec.layout.file_size / _WEIGHT_BYTES_PER_S
            cpu_s += (sum_count - 1) * _PARTIAL_SUM_CPU_S
            # Two roots serve one relay for every eight clinics.
            step_bytes = len(self._fleet.members) / 16 * self._codec.estimate_step_size(expert)
            step_megabits = step_bytes / BYTES_PER_MEGABIT
        # A holder sends the other copies of its part of the uploads.
        sent_count = group_size * (1 - 1 / self._copy_count) + _MASK_SUM_RATIO * self._state.genesis.is_masked
        megabits = size / BYTES_PER_MEGABIT
        return _Work(cpu_s, group_size * megabits, sent_count * megabits, step_megabits)

    def _rebuild_heaps(self) -> None:
        self._heaps.clear()
        for name in filter(self._fleet.inbound_names.__contains__, self._peers):
            self._push_peer(name)

    def _push_peer(self, name: str) -> None:
        heapq.heappush(self._heaps[self._state.domains.by_clinic.get(name)], self._rank_peer(name))

    def _count_faster_holders(self, name: str, work: _Work, holders: Collection[str]) -> int:
        """Return how many of `holders` should forward the uploads instead of `name`."""
        members, min_mbps = self._fleet.members, work.sent_megabits / _MAX_FORWARDING_S
        if members[name].uplink_mbps >= min_mbps:
            return 0
        return sum(members[other].uplink_mbps >= min_mbps for other in holders)

    def _estimate_times_s(self, name: str, work: _Work, is_passive: bool) -> tuple[float, float]:
        """Return the load that `work` adds to a holder, and the time of its forwarding."""
        member = self._fleet.members[name]
        sending_s = 0.0 if is_passive else work.sent_megabits / member.uplink_mbps
        load_s = max(work.cpu_s / _CORE_SHARE, sending_s, work.received_megabits / member.downlink_mbps)
        load_s += min(work.received_megabits, _MAX_WEIGHTED_WRITE_MEGABITS) / _DISK_MBPS
        return _LOAD_UNIT_S * math.ceil(load_s / _LOAD_UNIT_S), sending_s

    def _estimate_cost_s(
        self, name: str, work: _Work, other_load_s: float, is_passive: bool = False
    ) -> float:
        """Return when a peer with `other_load_s` has completed `work`."""
        member = self._fleet.members[name]
        cost_s = other_load_s + sum(self._estimate_times_s(name, work, is_passive))
        # Training shares the core, and every lineage of a late author waits for it.
        cost_s += _EXCESS_TRAINING_RATIO * member.excess_training_s + self._witness_costs_s.get(name, 0.0)
        cost_s += 0.0 if member.is_storage else self._own_megabits / member.uplink_mbps
        # A root sends the step through a gateway if that is faster.
        cost_s += min(work.step_megabits / member.uplink_mbps, _GATEWAY_HOP_S)
        cost_s *= _SLOW_COST_RATIO if member.is_slow else 1
        return cost_s * _PASSIVE_COST_RATIO if is_passive else cost_s

    def _rank_peer(self, name: str) -> _Rank:
        cost_s = self._estimate_cost_s(name, self._typical, self.loads_s[name])
        cost_s = _COST_STEP ** math.ceil(math.log(cost_s, _COST_STEP))
        # The hash breaks ties, so that the first names do not collect every role. Its order changes
        # with the load, or two peers would share all their groups, and forward them over one connection.
        return cost_s, blake2s(f"{name}/{self.loads_s[name]:g}".encode()).digest(), name

    def _add_group(self, lineage: int) -> _Group:
        groups = self._groups[lineage]
        if lineage == SHARED:
            group = _Group(len(groups), 2, _Work(_SHARED_SHARE * self._typical.cpu_s))
        else:
            work = self._estimate_new_work(self._state.lineages[lineage].expert, not groups)
            group = _Group(len(groups), self._copy_count if groups else ROOT_COUNT, work)
        groups.append(group)
        if len(groups) == 1 and lineage != SHARED and (best := self.choose_peers(1, ())):
            # After a restart or a takeover, the previous roots have the remainder and the connections.
            limit_s = _REPLACEMENT_COST_RATIO * self._rank_peer(best[0])[0]
            holders = filter(self._fleet.can_hold, self._state.get_head(lineage).holders)
            self._set_candidates(
                group, [name for name in holders if self._rank_peer(name)[0] <= limit_s][:ROOT_COUNT]
            )
        return group

    def _replace_slowest_holder(self, group: _Group, peers_by_bandwidth: list[str]) -> bool:
        holders, work, domains = group.holders, group.work, self._fleet.domains

        def estimate_cost_s(name: str, others: list[str]) -> float:
            other_load_s = self.loads_s[name] - group.loads_s.get(name, 0.0)
            return self._estimate_cost_s(name, work, other_load_s, self._is_passive(name, group, others))

        costs_s = {name: estimate_cost_s(name, holders) for name in holders}
        if (slowest := max(holders, key=costs_s.__getitem__, default=None)) is None:
            return False
        kept = [name for name in holders if name != slowest]
        used_domains = domains.list_domains(kept)
        alternatives = self.choose_peers(_CANDIDATE_COUNT, holders, used_domains)
        # The ranking is for a typical group, and a larger one may need other peers than its first entries.
        if work.received_megabits > self._typical.received_megabits:
            # In a large fleet, each group and round compares another sample.
            stride = len(peers_by_bandwidth) // _MAX_COMPARED_COUNT + 1
            alternatives += peers_by_bandwidth[(group.index + self._state.round_number) % stride :: stride]
        for name in alternatives:
            if name not in holders and domains.declared.get(name) not in used_domains:
                costs_s[name] = estimate_cost_s(name, kept)
        best = min((name for name in costs_s if name not in holders), key=costs_s.__getitem__, default=None)
        if best is None:
            return False
        members, idle_s = self._fleet.members, _MAX_IDLE_SHARE * self._typical.cpu_s / _CORE_SHARE
        # A large group moves to a much faster link for any gain. A move back needs the full ratio.
        size_ratio = work.received_megabits / self._typical.received_megabits
        speedup = members[best].bandwidth_mbps / members[slowest].bandwidth_mbps
        is_upgrade = min(size_ratio, speedup) > _REPLACEMENT_COST_RATIO
        # So does one that frees a fast or shared holder for an idle peer, or a holder that trains long.
        is_shared = self.loads_s[slowest] - group.loads_s[slowest] > idle_s
        is_freed = self._is_passive(best, group, kept) and not self._is_passive(slowest, group, kept)
        is_upgrade |= self.loads_s[best] <= idle_s and (is_shared or is_freed)
        is_upgrade |= members[slowest].excess_training_s > members[best].excess_training_s + idle_s
        if costs_s[slowest] <= (1 if is_upgrade else _REPLACEMENT_COST_RATIO) * costs_s[best]:
            return False
        self._set_candidates(group, [best if name == slowest else name for name in holders])
        return True

    def _is_passive(self, name: str, group: _Group, holders: list[str]) -> bool:
        """Whether two faster holders forward the uploads and open the batch. A root does that itself."""
        # If the median peer can forward the group, a slower one would only receive it later.
        is_large = group.work.sent_megabits > _MAX_FORWARDING_S * self._median_mbps
        return group.index > 0 and is_large and self._count_faster_holders(name, group.work, holders) >= 2

    def _count_candidates(self) -> int:
        """With one share for each domain, a save needs two certain shares, so each has a substitute."""
        return 2 * ROOT_COUNT if self._separates_shares() else _CANDIDATE_COUNT

    def _separates_shares(self) -> bool:
        return self._state.genesis.is_masked and bool(self._fleet.domains.declared)

    def _refresh_candidates(self, group: _Group) -> list[str]:
        fleet, candidates = self._fleet, group.candidates
        is_complete = bool(group.rankings) and group.complete_layout_count == self._layout_count
        if (
            len(candidates) < self._count_candidates()
            or not fleet.can_accept(*candidates)
            or (group.arrival_count != self._arrival_count and not is_complete)
            or fleet.domains.needs_other_domain(candidates[:2])
        ):
            # A substitute replaces a lost holder, because uploads have already turned to it.
            kept = (name for name in candidates if name in group.holders or not fleet.members[name].is_slow)
            self._set_candidates(group, list(filter(fleet.can_accept, kept)))
        return group.candidates

    def _set_candidates(self, group: _Group, names: list[str]) -> None:
        domains, count = self._fleet.domains, self._count_candidates()
        if domains.declared:
            # A second clinic of one domain gives way to a domain that the group lacks.
            is_spread = len(names) == count and not domains.needs_other_domain(names, "", count)
            further = [] if is_spread else self.choose_further_peers(count, names)
            names = domains.spread_names(names + further)[:count]
        group.candidates = names + self.choose_peers(count - len(names), names)
        group.rankings, group.arrival_count = (), self._arrival_count
        self._update_loads(group)

    def _update_loads(self, group: _Group) -> None:
        substitute = _Work(_SUBSTITUTE_SHARE * self._typical.cpu_s)
        holders, loads_s = group.holders, {}
        for name in group.candidates:
            work = group.work if name in holders else substitute
            loads_s[name] = self._estimate_times_s(name, work, self._is_passive(name, group, holders))[0]
        self._change_loads(group, loads_s)

    def _change_loads(self, group: _Group, loads_s: dict[str, float]) -> None:
        for name in group.loads_s | loads_s:
            if change_s := loads_s.get(name, 0) - group.loads_s.get(name, 0):
                self.loads_s[name] += change_s
                self._push_peer(name)
        group.loads_s = loads_s
