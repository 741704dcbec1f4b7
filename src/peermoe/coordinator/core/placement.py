"""Chooses holders by bandwidth, and routes downloads back along the upload paths.

The members of a lineage form groups. A group uploads to one pair of holders, which sums it and later relays
the step to it, so a round needs no connection that the previous round did not have.
"""

import heapq
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from hashlib import blake2s

from peermoe.blobs.messages import Sources
from peermoe.coordinator.core.fleet import Fleet
from peermoe.model.protocol import SHARED
from peermoe.transport.endpoint import Peer

GROUP_SIZE = 24

# Two holders and two spares: three remain when one of them is the author.
_CANDIDATE_COUNT = 4
_RELAY_FAN_OUT = 12
# A new holder costs its group new connections, so only a much lower load for its bandwidth justifies one.
_REPLACEMENT_LOAD_RATIO = 4
# A group's uploads spread over the round, but its partial sum and step are on the critical path. That
# transfer counts as several groups, so that a slow peer is chosen only when the fast ones are busy.
_BASE_LOAD = 4


def _hash_name(name: str) -> int:
    return zlib.crc32(name.encode())


@dataclass(slots=True, eq=False)
class _Group:
    index: int
    candidates: list[str] = field(default_factory=list)
    member_count: int = 0
    # The members that contribute in this round, and the number expected to.
    active: set[str] = field(default_factory=set)
    size: int = 0


class Placement:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        # holder -> the number of groups in which it is one of the first two candidates
        self.loads: Counter[str] = Counter()
        self._groups: dict[int, list[_Group]] = defaultdict(list)
        self._memberships: dict[tuple[str, int], _Group] = {}
        self._heap: list[tuple[float, bytes, str]] = []

    def add_peer(self, name: str) -> None:
        """Rank a clinic that has become live, possibly with a new link."""
        if self._fleet.members[name].peer:
            heapq.heappush(self._heap, self._rank_peer(name))

    def start_round(self) -> None:
        for lineage, groups in self._groups.items():
            for group in groups:
                self._replace_slow_holders(group)
                # Every clinic downloads the shared parts in every round.
                if lineage != SHARED:
                    group.size, group.active = len(group.active), set()

    def choose_peers(self, count: int, excluded: Collection[str]) -> list[str]:
        """Return up to `count` peers that can hold, least loaded for their bandwidth first."""
        members = self._fleet.members
        if len(self._heap) > 4 * len(members):
            self._heap = sorted(self._rank_peer(name) for name in members if members[name].peer)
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
        """Add the clinic to a group of the lineage, and return the holders for its contribution."""
        candidates = self._refresh_candidates(self.join_group(clinic, lineage))
        return self._fleet.list_peers(name for name in candidates if name != clinic)

    def join_group(self, clinic: str, lineage: int) -> _Group:
        """A clinic keeps its group through the rounds in which it trains other experts."""
        group = self._memberships.get((clinic, lineage))
        if group is None:
            groups = self._groups[lineage]
            # The clinic has been refreshing through this group's relay, so it has that connection.
            preferred = groups[_hash_name(clinic) % len(groups) :][:1] if groups else []
            group = next((group for group in (*preferred, *groups[::-1]) if group.size < GROUP_SIZE), None)
            if group is None:
                groups.append(group := _Group(len(groups)))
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
                self._set_candidates(groups.pop(), [])

    def list_first_holders(self, lineage: int) -> list[str]:
        groups = self._groups[lineage]
        return self._refresh_candidates(groups[0])[:2] if groups else []

    def create_router(self, lineage: int, holders: list[str]) -> "Router":
        relays = [self._refresh_candidates(group)[:1] for group in self._groups[lineage]]
        return Router(self._fleet, self._memberships, lineage, relays, holders)

    def _rank_peer(self, name: str) -> tuple[float, bytes, str]:
        # The hash breaks ties, so that the first names do not collect every role. Its order changes
        # with the load, or two peers would share all their groups, and forward them over one connection.
        load = (self.loads[name] + _BASE_LOAD) / self._fleet.members[name].bandwidth_mbps
        return load, blake2s(f"{name}/{self.loads[name]}".encode()).digest(), name

    def _replace_slow_holders(self, group: _Group) -> None:
        """A group that formed before the fast peers connected would otherwise keep its slow holders."""
        holders = group.candidates[:2]
        if best := self.choose_peers(1, holders):
            load_limit = _REPLACEMENT_LOAD_RATIO * self._rank_peer(best[0])[0]
            kept = [name for name in holders if self._rank_peer(name)[0] <= load_limit]
            if kept != holders:
                self._set_candidates(group, kept + self.choose_peers(_CANDIDATE_COUNT - len(kept), kept))

    def _refresh_candidates(self, group: _Group) -> list[str]:
        usable = [name for name in group.candidates if self._fleet.can_hold(name)]
        if len(usable) < _CANDIDATE_COUNT:
            # A lost holder is replaced by the least loaded peer, which is rarely the old spare.
            kept = [name for name in group.candidates[:2] if name in usable]
            self._set_candidates(group, kept + self.choose_peers(_CANDIDATE_COUNT - len(kept), kept))
        return group.candidates

    def _set_candidates(self, group: _Group, candidates: list[str]) -> None:
        changed = set(group.candidates[:2]) ^ set(candidates[:2])
        self.loads.subtract(group.candidates[:2])
        self.loads.update(candidates[:2])
        group.candidates = candidates
        for name in changed:
            heapq.heappush(self._heap, self._rank_peer(name))


class Router:
    """The download paths to one version: a tree over the groups' first holders, rooted at its holders."""

    def __init__(
        self,
        fleet: Fleet,
        memberships: dict[tuple[str, int], _Group],
        lineage: int,
        relays: list[list[str]],
        holders: list[str],
    ) -> None:
        self._fleet = fleet
        self._memberships = memberships
        self._lineage = lineage
        self._relays = relays
        self._holders = holders
        # A peer that relays for several groups takes the position of the first, which rules out cycles.
        self._positions = {name: index for index in reversed(range(len(relays))) for name in relays[index]}
        self._sources: dict[int, Sources] = {}

    def get_sources(self, clinic: str) -> Sources:
        index = self._positions.get(clinic)
        if index is None:
            group = self._memberships.get((clinic, self._lineage))
            is_known = group is not None and group.index < len(self._relays)
            index = group.index if group and is_known else _hash_name(clinic) % (len(self._relays) or 2)
        if index not in self._sources:
            self._sources[index] = self._build_sources(index)
        return self._sources[index]

    def _build_sources(self, index: int) -> Sources:
        offset = index % len(self._holders) if self._holders else 0
        holders = self._holders[offset:] + self._holders[:offset]
        path = []
        while holders and 0 <= index < len(self._relays) and self._relays[index]:
            (relay,) = self._relays[index]
            if relay in holders:
                holders.insert(0, holders.pop(holders.index(relay)))
                break
            path.append(relay)
            index = self._positions[relay] // _RELAY_FAN_OUT - 1
        return Sources(tuple(self._fleet.list_peers(path)), tuple(self._fleet.list_peers(holders)))
