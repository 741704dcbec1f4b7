"""Gives each clinic a home relay, through which it downloads every expert.

A clinic then needs one connection for the whole model, and a version's holders send it to the relays only.
"""

import heapq
import zlib
from collections import Counter
from hashlib import blake2s

from peermoe.coordinator.core.fleet import Fleet, Member
from peermoe.coordinator.core.outbox import Outbox
from peermoe.protocol.control import Relays
from peermoe.transport.endpoint import Peer

_CLINICS_PER_RELAY = 8
_MIN_RELAY_COUNT = 2
# Further relays download through these, which bounds the uploads of a version's holders.
_MAX_TOP_RELAY_COUNT = 128
# With fewer, a gateway spares the holders one upload at most, and costs a hop.
_MIN_RELAYS_FOR_GATEWAY = 3
# A move costs a connection, so a relay keeps its clinics up to this multiple of its fair share.
_LOAD_TOLERANCE = 1.25


class RelayTree:
    def __init__(self, outbox: Outbox, fleet: Fleet) -> None:
        self.relays: set[str] = set()
        self._outbox = outbox
        self._fleet = fleet
        self._top: list[Member] = []
        self._parents: dict[str, str] = {}
        self._sent: dict[str, Relays] = {}

    def send_relays(self, clinic: str) -> None:
        """Repeat the path for a new session. A clinic without one downloads from the holders."""
        if clinic in self._sent:
            self._outbox.send_message(clinic, self._sent[clinic])

    def choose_gateway(self, lineage: int, holder_mbps: float) -> Peer | None:
        """Return a top relay that is much faster than a version's holders, the same one in each round."""
        faster = [relay for relay in self._top if relay.is_live and relay.uplink_mbps >= 2 * holder_mbps]
        if not faster or len(self._top) < _MIN_RELAYS_FOR_GATEWAY:
            return None
        fastest = (relay for relay in faster if 2 * relay.uplink_mbps > faster[0].uplink_mbps)
        return max(fastest, key=lambda relay: blake2s(f"{lineage}/{relay.name}".encode()).digest()).peer

    def is_outdated(self) -> bool:
        return len(self._sent) < len(self._fleet.members) or not all(map(self._fleet.is_live, self.relays))

    def rebuild_tree(self) -> None:
        """Replace absent relays, even out the load, and tell the clinics whose path has changed."""
        members = self._fleet.members
        candidates = sorted(
            (member for member in members.values() if member.is_live and member.peer),
            key=lambda member: (
                member.is_leaving,
                -member.uplink_mbps,
                member.name not in self.relays,
                zlib.crc32(member.name.encode()),
            ),
        )
        candidates = candidates[: max(_MIN_RELAY_COUNT, len(members) // _CLINICS_PER_RELAY)]
        shares = Counter(_assign_relays(candidates, Counter(), len(members) - len(candidates)))
        relays = [member for member in candidates if shares[member.name]]
        self.relays = {member.name for member in relays}
        top, lower = relays[:_MAX_TOP_RELAY_COUNT], relays[_MAX_TOP_RELAY_COUNT:]
        self._top = top
        previous, self._parents = self._parents, {}
        self._attach_clinics([member.name for member in lower], top, previous)
        self._attach_clinics([name for name in members if name not in self.relays], relays, previous)
        paths = {name: self._build_path(name) for name in self.relays}
        messages = {name: Relays(tuple(self._fleet.list_peers(path)), False) for name, path in paths.items()}
        for name, member in members.items():
            message = messages.get(self._parents.get(name, ""), Relays((), False))
            if name in self.relays:
                message = Relays(message.path, True)
            if self._sent.get(name) != message:
                self._sent[name] = message
                if member.is_connected:
                    self._outbox.send_message(name, message)

    def _build_path(self, relay: str) -> list[str]:
        return [relay, self._parents[relay]] if relay in self._parents else [relay]

    def _attach_clinics(self, names: list[str], relays: list[Member], previous: dict[str, str]) -> None:
        shares, loads, orphans = Counter(_assign_relays(relays, Counter(), len(names))), Counter[str](), []
        available = {member.name for member in relays}
        for name in names:
            parent = previous.get(name, "")
            if parent in available and loads[parent] < max(1, _LOAD_TOLERANCE * shares[parent]):
                self._parents[name] = parent
                loads[parent] += 1
            else:
                orphans.append(name)
        self._parents.update(zip(orphans, _assign_relays(relays, loads, len(orphans)), strict=False))


def _assign_relays(relays: list[Member], loads: Counter[str], count: int) -> list[str]:
    """Return a relay for each of `count` further clinics: the one that would have the most uplink for it."""
    heap = [
        ((loads[relay.name] + 1) / relay.uplink_mbps, index, loads[relay.name] + 1)
        for index, relay in enumerate(relays)
    ]
    heapq.heapify(heap)
    chosen = []
    for _ in range(count if relays else 0):
        _, index, load = heap[0]
        chosen.append(relays[index].name)
        heapq.heapreplace(heap, ((load + 1) / relays[index].uplink_mbps, index, load + 1))
    return chosen
