"""What the coordinator knows about each clinic in this epoch. None of it is in the ledger."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from peermoe.coordinator.core.domains import FailureDomains
from peermoe.coordinator.core.isolation import find_isolated_clinics
from peermoe.coordinator.core.outbox import Outbox
from peermoe.ledger.promotions import Promotion
from peermoe.protocol.control import Assignment, Health, Hello
from peermoe.transport.endpoint import Peer

_DISK_FULL_BACKOFF_S = 30.0


@dataclass(slots=True, eq=False)
class Member:
    name: str
    # None for an outbound-only clinic.
    peer: Peer | None = None
    uplink_mbps: float = 0.0
    downlink_mbps: float = 0.0
    has_initial_weights: bool = False
    unmasking_key: bytes = b""
    is_storage: bool = False
    is_connected: bool = False
    # Connected, and its lease has not expired.
    is_live: bool = False
    is_leaving: bool = False
    connected_at: float = 0.0
    absent_since: float = 0.0
    # Until then, peers may still report it as unreachable because of its last absence.
    redialled_at: float = 0.0
    # The last round in which it saved a contribution.
    saved_round: int = 0
    # The clinic was live, but had saved nothing when the straggler timer of a round expired.
    is_stalled: bool = False
    # Rounds that sealed without it since it last finished in time.
    missed_round_count: int = 0
    # Its training time in the last round, and what `update_speeds` concludes from those times.
    trained_s: float = 0.0
    excess_training_s: float = 0.0
    is_slow: bool = False
    slow_round_count: int = 0
    slow_until_round: int = 0
    disk_full_until: float = -math.inf
    # Peers with which it has been asked to keep a connection.
    connected_names: set[str] = field(default_factory=set)
    # The last one of its session.
    assignment: Assignment | None = None
    # From its latest Intent.
    intent_round: int = 0
    example_counts: dict[int, int] = field(default_factory=dict)
    usage: dict[int, int] = field(default_factory=dict)
    followed: set[int] = field(default_factory=set)
    served_versions: dict[int, int] = field(default_factory=dict)
    # The last closed round whose heads it has all served, or the round in which its session began.
    current_round: int = 0
    served_promotion: Promotion | None = None
    health: Health | None = None
    last_problem: tuple[int, str] | None = None
    # Unlike other problems, it lasts until the clinic serves a promotion.
    lost_approval: str | None = None

    @property
    def bandwidth_mbps(self) -> float:
        return min(self.uplink_mbps, self.downlink_mbps)


@dataclass(slots=True)
class PendingRevocation:
    """The clinic counts as absent, except as a source of repair."""

    keeps_contributions: bool
    is_answering: bool = False


class Fleet:
    def __init__(self, outbox: Outbox, now: float, merge_size: int = 0) -> None:
        self._merge_size = merge_size
        self.now = now
        self.started_at = now
        self.last_connected_at = now
        self.last_disconnected_at = -math.inf
        self.members: dict[str, Member] = {}
        # The members that are not live.
        self.absent_names: set[str] = set()
        self.inbound_names: set[str] = set()
        self.revocations: dict[str, PendingRevocation] = {}
        # clinic -> the peers that it cannot reach, and the live clinics that are cut off according to those
        self.unreachable_peers: dict[str, tuple[str, ...]] = {}
        self.isolated_names: set[str] = set()
        # Only of the clinics that have declared a capacity: that, and the bytes of their reported pins.
        self.capacities: dict[str, float] = {}
        self.held_bytes: Counter[str] = Counter()
        self.problem_counts: Counter[str] = Counter()
        # Rises whenever a member's `served_versions` or `served_promotion` changes.
        self.serving_revision = 0
        self.domains = FailureDomains(outbox, self)

    def connect_member(self, name: str, hello: Hello) -> Member:
        member = self.members.setdefault(name, Member(name, absent_since=self.now))
        member.peer = Peer(name, hello.address) if hello.address else None
        (self.inbound_names.add if member.peer else self.inbound_names.discard)(name)
        self.domains.index_member(name, bool(member.peer))
        member.uplink_mbps, member.downlink_mbps = hello.uplink_mbps, hello.downlink_mbps
        member.has_initial_weights = hello.has_initial_weights
        member.unmasking_key = hello.unmasking_key or b""
        member.is_connected, member.is_storage = True, hello.role == "storage"
        member.assignment = None
        self.unreachable_peers.pop(name, None)
        self.capacities.pop(name, None)
        if hello.capacity_bytes is not None:
            self.capacities[name] = hello.capacity_bytes
        if hello.joined_sequence is None:
            member.served_versions.clear()
            self.record_served_promotion(member, None)
            member.missed_round_count = 0
            member.is_leaving, member.is_stalled, member.disk_full_until = False, False, -math.inf
        while member.connected_names:
            self.members[member.connected_names.pop()].connected_names.remove(name)
        self.last_connected_at = member.connected_at = self.now
        return member

    def record_served_versions(self, member: Member, versions: dict[int, int]) -> None:
        member.served_versions.update(versions)
        self.serving_revision += 1

    def record_served_promotion(self, member: Member, promotion: Promotion | None) -> None:
        member.served_promotion = promotion
        self.serving_revision += 1

    def update_isolation(self) -> None:
        reports = {
            name: peers for name, peers in self.unreachable_peers.items() if peers and self.is_live(name)
        }
        inbound = set(filter(self.is_live, self.inbound_names)) if reports else set()
        returned = {name for name in inbound if self.now < self.members[name].redialled_at}
        reports = {name: tuple(set(peers) - returned) for name, peers in reports.items()}
        self.isolated_names = find_isolated_clinics(reports, inbound, self.domains.get_domain)

    def is_reachable(self, name: str) -> bool:
        """Whether other clinics can download from it."""
        return self.is_live(name) and name not in self.isolated_names

    def is_live(self, name: str) -> bool:
        member = self.members.get(name)
        return member is not None and member.is_live

    def can_send_copies(self, name: str) -> bool:
        revocation = self.revocations.get(name)
        return revocation.is_answering if revocation else self.is_live(name)

    def is_retiring(self, author: str) -> bool:
        """Whether a pending revocation will retire the unmerged contributions of `author`."""
        return author in self.revocations and not self.revocations[author].keeps_contributions

    def can_hold(self, *names: str) -> bool:
        return self.isolated_names.isdisjoint(names) and self.can_store(*names)

    def can_store(self, *names: str) -> bool:
        members, now = self.members, self.now
        for name in names:
            member = members.get(name)
            if (
                not (member and member.is_live and member.peer)
                or member.is_leaving
                or member.disk_full_until >= now
            ):
                return False
        return True

    def has_space(self, name: str, merge_count: int = 1) -> bool:
        """Whether the declared capacity has room for that many results of merges."""
        capacity = self.capacities.get(name)
        return capacity is None or self.held_bytes[name] + merge_count * self._merge_size <= capacity

    def can_accept(self, *names: str) -> bool:
        """Whether they may be given further blobs."""
        return self.can_hold(*names) and (not self.capacities or all(map(self.has_space, names)))

    def get_absence_s(self, name: str) -> float:
        member = self.members.get(name)
        if member is None:
            return self.now - self.started_at
        return 0.0 if member.is_live else self.now - member.absent_since

    def list_peers(self, names: Iterable[str]) -> list[Peer]:
        members = (self.members.get(name) for name in names)
        return [member.peer for member in members if member and member.peer]

    def list_live_members(self) -> list[Member]:
        """Without the storage peers, which neither train nor serve."""
        return [member for member in self.members.values() if member.is_live and not member.is_storage]

    def record_problem(
        self, member: Member, round_number: int, code: str, message: str, count: int = 1
    ) -> None:
        # The limit keeps a faulty clinic from growing the table with invented codes.
        is_counted = code in self.problem_counts or len(self.problem_counts) < 100
        self.problem_counts[code if is_counted else "other"] += count
        # `health` has the current state of the exports, so that a repair clears it.
        if code == "approval_lost":
            member.lost_approval = f"{code}: {message}"
        elif code != "bad_export":
            member.last_problem = (round_number, f"{code}: {message}")
        if code == "disk_full":
            member.disk_full_until = self.now + _DISK_FULL_BACKOFF_S
