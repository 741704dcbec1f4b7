"""Pushes every head to every clinic, in few frames, and keeps their download paths current."""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping

import msgspec

from peermoe.coordinator.core.fleet import Fleet, Member
from peermoe.coordinator.core.holdings import Holdings
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.core.relays import RelayTree
from peermoe.ledger.state import Version
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import MAX_STEP_COUNT, Head, Heads, Step

# A frame takes about 50 us of CPU, so this period limits broadcasts to 5% of one core.
_BROADCAST_PERIOD_S_PER_CLINIC = 0.001
# Rebuilding the relay tree costs a tenth of a broadcast.
_REBUILDS_PER_BROADCAST = 10
_MAX_LISTED_HOLDERS = 3


class HeadPublisher:
    """A clinic gets a frame as soon as an expert that it follows has a new head. Other heads join that
    frame, or the next broadcast."""

    def __init__(self, outbox: Outbox, fleet: Fleet, holdings: Holdings, typical_step_size: int) -> None:
        self.tree = RelayTree(outbox, fleet)
        self._outbox = outbox
        self._state = outbox.state
        self._fleet = fleet
        self._holdings = holdings
        self._followers: dict[int, set[str]] = defaultdict(set)
        # The heads since the last broadcast, and how many of them each clinic has been sent.
        self._log: list[Head] = []
        self._sent_counts: dict[str, int] = {}
        self._broadcast_at = math.inf
        self._rebuilt_at = -math.inf
        self._urgent_clinics: set[str] = set()
        # lineage -> its recent versions. A paused clinic needs older ones than the ledger's state has.
        self._histories: dict[int, deque[Version]] = {}
        # Lineages whose initial weights were announced before any peer held them.
        self._unheld: set[int] = set()
        self._described: dict[tuple[int, int], Head] = {}
        self._typical_step_size = typical_step_size

    def follow_experts(self, member: Member, experts: set[int]) -> None:
        """Replace the experts whose merges the clinic receives at once."""
        for expert in member.followed - experts:
            self._followers[expert].remove(member.name)
        for expert in experts - member.followed:
            self._followers[expert].add(member.name)
        member.followed = experts

    def describe_head(self, lineage: int) -> Head:
        expert, head = self._state.lineages[lineage].expert, self._state.get_head(lineage)
        key = (lineage, head.number)
        if key not in self._described:
            confirmed = self._holdings.find_digest_holders(expert, head.digest)
            names = sorted(confirmed.union(head.holders), key=lambda name: (name not in head.holders, name))
            live = [name for name in names if name in confirmed and self._fleet.is_live(name)]
            if not names and not self._state.genesis.model.seeded:
                self._unheld.add(lineage)
            members = self._fleet.members
            peers = self._fleet.list_peers(live or names)
            peers.sort(key=lambda peer: -members[peer.name].uplink_mbps)
            rates = [members[peer.name].uplink_mbps for peer in peers[:_MAX_LISTED_HOLDERS]]
            self._described[key] = Head(
                expert,
                lineage,
                head.number,
                head.digest,
                tuple(peers[:_MAX_LISTED_HOLDERS]),
                head.parent_digest,
                head.step_digest,
                self._get_step_size(head),
                fast_holder_count=sum(2 * rate > rates[0] for rate in rates),
                gateway=self.tree.choose_gateway(lineage, rates[0]) if rates else None,
            )
        return self._described[key]

    def start_session(self, clinic: str, known_versions: Mapping[int, int], is_new_process: bool) -> None:
        """A new process gets every head, to check its files against; any other those that it has missed."""
        self.tree.send_relays(clinic)
        self._sent_counts[clinic] = len(self._log)
        heads = []
        for expert in self._state.versions:
            lineage, known_version = self._state.get_lineage(clinic, expert), known_versions.get(expert, -1)
            if is_new_process or self._state.get_head(lineage).number > known_version:
                heads.append(self._add_missed_steps(self.describe_head(lineage), known_version))
        self._send_heads(clinic, heads)

    def repeat_heads(self, clinic: str, experts: Iterable[int]) -> None:
        """Send heads again, with the holders that they have now."""
        self.send_pending(clinic)
        lineages = (self._state.get_lineage(clinic, expert) for expert in experts)
        self._send_heads(clinic, list(map(self.describe_head, lineages)))

    def publish_head(self, lineage: int, clinics: Iterable[str] | None = None) -> None:
        """Announce a new head: at once to `clinics`, by default its expert's followers, and soon to all."""
        expert = self._state.lineages[lineage].expert
        if clinics is None:
            clinics = self._fleet.members if expert == SHARED else self._followers[expert]
        self._urgent_clinics.update(
            clinic for clinic in clinics if self._state.get_lineage(clinic, expert) == lineage
        )
        self._log.append(self.describe_head(lineage))
        self._broadcast_at = min(self._broadcast_at, self._fleet.now + self._get_broadcast_period_s())
        self._update_history(lineage)
        self._holdings.changed_experts.add(expert)

    def send_pending(self, clinic: str) -> None:
        """Call this before a message that presumes the current heads."""
        sent_count, member = self._sent_counts.get(clinic, 0), self._fleet.members.get(clinic)
        if sent_count == len(self._log) or member is None or not member.is_connected:
            return
        self._sent_counts[clinic] = len(self._log)
        assigned = self._state.assignments.get(clinic, {})
        pending = self._log[sent_count:]
        self._send_heads(clinic, [h for h in pending if h.lineage == assigned.get(h.expert, h.expert)])

    def flush_heads(self) -> None:
        """Call this once before each output."""
        now = self._fleet.now
        self._described.clear()
        for lineage in [lineage for lineage in self._unheld if self._state.get_head(lineage).holders]:
            self._unheld.remove(lineage)
            self.publish_head(lineage, ())
        may_rebuild = now - self._rebuilt_at >= self._get_broadcast_period_s() / _REBUILDS_PER_BROADCAST
        if may_rebuild and self.tree.is_outdated():
            self._rebuilt_at = now
            self.tree.rebuild_tree()
        is_broadcast = now >= self._broadcast_at
        for clinic in self._fleet.members if is_broadcast else sorted(self._urgent_clinics):
            self.send_pending(clinic)
        if is_broadcast:
            self._log, self._sent_counts, self._broadcast_at = [], {}, math.inf
            for lineage in self._histories.keys() - self._state.lineages.keys():
                del self._histories[lineage]
        self._urgent_clinics.clear()
        self._described.clear()

    def _get_broadcast_period_s(self) -> float:
        return _BROADCAST_PERIOD_S_PER_CLINIC * len(self._fleet.members)

    def _get_step_size(self, version: Version) -> int:
        """A record has no `step_size` if the encoding gives every step the same size."""
        return (version.step_size or self._typical_step_size) if version.step_digest else 0

    def _send_heads(self, clinic: str, heads: list[Head]) -> None:
        if heads:
            self._outbox.send_message(clinic, Heads(heads))

    def _update_history(self, lineage: int) -> deque[Version]:
        chain = self._state.lineages[lineage]
        history = self._histories.setdefault(lineage, deque(maxlen=MAX_STEP_COUNT + 1))
        newest = history[-1].number if history else -1
        versions = self._state.versions[chain.expert]
        history.extend(versions[number] for number in chain.ancestry if number > newest)
        return history

    def _add_missed_steps(self, head: Head, known_version: int) -> Head:
        if head.version <= known_version + 1:
            return head
        history = self._update_history(head.lineage)
        if history[0].number > known_version:
            return head
        steps = tuple(
            Step(
                version.digest,
                version.parent_digest,
                version.step_digest,
                self._get_step_size(version),
                version.number,
            )
            for version in history
            if known_version < version.number < head.version and version.parent_digest and version.step_digest
        )
        return msgspec.structs.replace(head, missed_steps=steps)
