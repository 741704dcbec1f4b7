"""Gives each clinic one relay, through which it downloads every expert.

A clinic then needs one connection for the whole model, and a version's holders send it to the relays only.
Its hedged requests go to a backup relay, which is a top relay, so that they form no cycle.
"""

import heapq
import math
import zlib
from collections import Counter
from functools import lru_cache
from hashlib import blake2s

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.fleet import Fleet, Member
from peermoe.coordinator.core.outbox import Outbox
from peermoe.protocol.control import Relays
from peermoe.transport.endpoint import Peer

_CLINICS_PER_RELAY = 8
_MIN_RELAY_COUNT = 2
# Further relays download through these, which bounds the uploads of a version's holders.
_MAX_TOP_RELAY_COUNT = 128
# With fewer, a gateway saves the holders one upload at most, and costs a hop.
_MIN_RELAYS_FOR_GATEWAY = 3
# No gateway is used if a holder uploads the lineage's step to all top relays within this time.
_MAX_DIRECT_UPLOAD_S = 0.15
# A move costs a connection, so a relay keeps its clinics up to this multiple of its fair share.
_LOAD_TOLERANCE = 1.25
# Bounds the server bytes of a repeated head, and the requests of one download attempt.
_MAX_FALLBACK_RELAY_COUNT = 3


class RelayTree:
    def __init__(self, outbox: Outbox, fleet: Fleet, codec: UpdateCodec) -> None:
        self.estimate_step_size = codec.estimate_step_size
        self.relays: set[str] = set()
        self._outbox = outbox
        self._fleet = fleet
        self._top: list[Member] = []
        self._parents: dict[str, str] = {}
        self._backups: dict[str, str] = {}
        self._sent: dict[str, Relays] = {}
        self._fallback_offsets: Counter[str] = Counter()

    def send_relays(self, clinic: str) -> None:
        """Repeat the path for a new session. A clinic without one downloads from the holders."""
        if clinic in self._sent:
            self._outbox.send_message(clinic, self._sent[clinic])

    def list_top_relays(self) -> set[str]:
        return {relay.name for relay in self._top}

    def choose_gateways(self, lineage: int, holder_mbps: float) -> tuple[Peer, ...]:
        """Return the top relays that pass a version on to the others, the same ones in each round."""
        step_size = self.estimate_step_size(self._outbox.state.lineages[lineage].expert)
        megabits = len(self._top) * step_size / BYTES_PER_MEGABIT
        if len(self._top) < _MIN_RELAYS_FOR_GATEWAY or megabits <= _MAX_DIRECT_UPLOAD_S * holder_mbps:
            return ()
        live = [relay for relay in self._top if relay.is_live]
        best_mbps = max((relay.uplink_mbps for relay in live), default=0.0)
        fastest = [relay for relay in live if 2 * relay.uplink_mbps > best_mbps]
        if not fastest:
            return ()
        # With more than `balanced_count`, the holder's uploads would take longer than each gateway's.
        balanced_count = math.sqrt(len(self._top) * holder_mbps / best_mbps)
        count = math.ceil(min(2 * megabits / best_mbps / _MAX_DIRECT_UPLOAD_S, balanced_count, len(fastest)))
        # Two holders share the uploads.
        if best_mbps < 2 * holder_mbps and count * best_mbps <= 4 * holder_mbps:
            return ()
        ranked = sorted(
            [relay.name for relay in fastest], key=_get_gateway_ranks(lineage).__getitem__, reverse=True
        )
        return tuple(self._fleet.list_peers(ranked[:count]))

    def choose_fallback_relays(self, clinic: str) -> list[Peer]:
        """Return live relays that may have downloaded a version before its holders failed, others each time.

        The list is empty unless `clinic` is a relay, because every other clinic retries through its relay.
        """
        if clinic not in self.relays:
            return []
        names = sorted(self.relays - {clinic}, key=lambda name: (name < clinic, name))
        names = list(filter(self._fleet.is_reachable, names))
        offset = self._fallback_offsets[clinic] % max(len(names), 1)
        self._fallback_offsets[clinic] += _MAX_FALLBACK_RELAY_COUNT
        return self._fleet.list_peers((names[offset:] + names[:offset])[:_MAX_FALLBACK_RELAY_COUNT])

    def is_outdated(self) -> bool:
        return len(self._sent) < len(self._fleet.members) or not all(
            map(self._fleet.is_reachable, self.relays)
        )

    def rebuild_tree(self) -> None:
        """Replace absent relays, even out the load, and tell the clinics whose path has changed."""
        members = self._fleet.members
        candidates = sorted(
            (member for member in members.values() if member.peer and self._fleet.is_reachable(member.name)),
            key=lambda member: (
                member.is_leaving or member.is_slow,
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
        paths = {name: tuple(self._fleet.list_peers(self._build_path(name))) for name in self.relays}
        self._assign_backups()
        for name, member in members.items():
            backup = members[self._backups[name]].peer if name in self._backups else None
            message = Relays(paths.get(self._parents.get(name, ""), ()), name in self.relays, backup)
            if self._sent.get(name) != message:
                self._sent[name] = message
                if member.is_connected:
                    self._outbox.send_message(name, message)

    def _build_path(self, relay: str) -> list[str]:
        return [relay, self._parents[relay]] if relay in self._parents else [relay]

    def _attach_clinics(self, names: list[str], relays: list[Member], previous: dict[str, str]) -> None:
        shares, loads = Counter(_assign_relays(relays, Counter(), len(names))), Counter[str]()
        available = {member.name for member in relays}
        # A clinic is already connected to its previous relay and to its backup.
        for preferred in (previous, self._backups):
            for name in names:
                parent = preferred.get(name, "")
                if parent in available and loads[parent] < max(1, _LOAD_TOLERANCE * shares[parent]):
                    self._parents[name] = parent
                    loads[parent] += 1
            names = [name for name in names if name not in self._parents]
        self._parents.update(zip(names, _assign_relays(relays, loads, len(names)), strict=False))

    def _assign_backups(self) -> None:
        """A clinic keeps its backup while that is a top relay. A faster relay is drawn more often."""
        top_names, previous, self._backups = self.list_top_relays(), self._backups, {}
        slots = [*sorted(top_names), *_assign_relays(self._top, Counter(), len(self._top) * 2)]
        for name, parent in self._parents.items() if len(top_names) > 1 else ():
            backup, index = previous.get(name, ""), zlib.crc32(name.encode())
            while backup == parent or backup not in top_names:
                backup, index = slots[index % len(slots)], index + 1
            self._backups[name] = backup


class _GatewayRanks(dict[str, bytes]):
    """By relay, for one lineage. A lookup needs no Python call."""

    def __init__(self, lineage: int) -> None:
        self._lineage = lineage

    def __missing__(self, name: str) -> bytes:
        return self.setdefault(name, blake2s(f"{self._lineage}/{name}".encode(), digest_size=8).digest())


_get_gateway_ranks = lru_cache(maxsize=1 << 10)(_GatewayRanks)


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
