"""Pushes every head to every clinic, in few frames, and keeps their download paths current."""

import math
import operator
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from itertools import compress, filterfalse

import msgspec

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.fleet import Fleet, Member
from peermoe.coordinator.core.holdings import Holdings
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.core.relays import RelayTree
from peermoe.ledger.state import Version
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import MAX_STEP_COUNT, Head, Heads, MergesPending, Step
from peermoe.transport.endpoint import Peer

# A frame takes about 50 us of CPU, so this period limits broadcasts to 5% of one core.
_BROADCAST_PERIOD_S_PER_CLINIC = 0.001
# Rebuilding the relay tree costs a tenth of a broadcast.
_REBUILDS_PER_BROADCAST = 10
# A clinic that awaits further merges gets at most this many frames in a period.
_EARLY_FRAMES_PER_BROADCAST = 2
# A step up to this size causes no such frame, which would save its followers only a short download.
_MAX_POSTPONED_STEP_BYTES = 32 << 10
# While merges are running, a broadcast waits for this many periods, because it would delay their heads.
_MERGING_PERIOD_COUNT = 3
# Up to this many unsent heads all join a follower's frame, which may save it the broadcast's.
_MAX_UNFILTERED_COUNT = 32
# From this many clinics on, none does while merges are running: their downloads would delay the awaited ones.
_MIN_LARGE_FLEET_COUNT = 200
# While merges are running, a clinic gets the unsent heads once their steps would fill its downlink for this
# long, in at most this many frames a period. A slow link then has few of them left after the last merge.
_MIN_BACKLOG_S, _BACKLOG_FRAMES_PER_BROADCAST = 0.2, 4
_MAX_LISTED_HOLDERS = 3

_get_downlink_mbps = operator.attrgetter("downlink_mbps")


class HeadPublisher:
    """A clinic gets a frame as soon as the last merge that it awaits has committed, and its earlier merges
    share frames. Other heads follow in the next broadcast."""

    def __init__(self, outbox: Outbox, fleet: Fleet, holdings: Holdings, codec: UpdateCodec) -> None:
        self.tree = RelayTree(outbox, fleet, codec)
        self._implied_step_size = codec.implied_step_size
        self._outbox = outbox
        self._state = outbox.state
        self._fleet = fleet
        self._holdings = holdings
        # By lineage, and the reverse.
        self._followers: dict[int, set[str]] = defaultdict(set)
        self._followed_lineages: dict[str, set[int]] = defaultdict(set)
        # The heads since the last broadcast, and how many of them each clinic has been sent.
        self._log: list[Head] = []
        self._log_experts: list[int] = []
        self._log_lineages: list[int] = []
        self._sent_counts: dict[str, int] = {}
        # For each length of the log: the steps that an average clinic downloads for it.
        self._log_megabits = [0.0]
        self._backlog_checked_at = -math.inf
        # lineage -> its indices in the log
        self._log_indices: dict[int, list[int]] = defaultdict(list)
        # By clinic, the followed heads that it has been sent beyond its count.
        self._sent_followed: dict[str, set[Head]] = defaultdict(set)
        self._broadcast_at = math.inf
        self._was_merging = False
        self._rebuilt_at = -math.inf
        # Clinics that are to get a frame at the next flush, and those that may await further merges first.
        self._urgent_clinics: set[str] = set()
        self._due_followers: set[str] = set()
        self._early_frame_at = math.inf
        # Those whose last `MergesPending` was True.
        self._pending_clinics: set[str] = set()
        # By gateway, the lineages that it is to get at the next flush.
        self._gateway_lineages: dict[str, list[int]] = defaultdict(list)
        # lineage -> its recent versions. A paused clinic needs older ones than the ledger's state has.
        self._histories: dict[int, deque[Version]] = {}
        # Lineages whose initial weights were announced before any peer held them.
        self._unheld: set[int] = set()
        self._described: dict[tuple[int, int], Head] = {}
        # By head and known version. After an outage, the whole fleet has missed the same steps.
        self._caught_up: dict[tuple[Head, int], Head] = {}

    def follow_experts(self, member: Member, experts: set[int]) -> None:
        """Replace the experts whose merges the clinic receives at once. Repeat it after a move."""
        name, previous = member.name, self._followed_lineages[member.name]
        lineages = set(self._state.iterate_lineages(name, experts))
        for lineage in previous - lineages:
            self._followers[lineage].remove(name)
        for lineage in lineages - previous:
            self._followers[lineage].add(name)
        member.followed, self._followed_lineages[name] = experts, lineages

    def describe_head(self, lineage: int) -> Head:
        expert, head = self._state.lineages[lineage].expert, self._state.get_head(lineage)
        key = (lineage, head.number)
        if key not in self._described:
            confirmed = self._holdings.find_digest_holders(expert, head.blob_digest)
            names = sorted(confirmed.union(head.holders), key=lambda name: (name not in head.holders, name))
            live = [name for name in names if name in confirmed and self._fleet.is_reachable(name)]
            if not names and not self._state.genesis.model.seeded:
                self._unheld.add(lineage)
            members = self._fleet.members
            peers = self._fleet.list_peers(live or names)
            peers.sort(key=lambda peer: -members[peer.name].uplink_mbps)
            rates = [members[peer.name].uplink_mbps for peer in peers[:_MAX_LISTED_HOLDERS]]
            # A clinic that moves or is rolled back may need only the step that first gave these weights.
            earlier_steps = [] if head.step_digest else self._list_steps(lineage)
            self._described[key] = Head(
                expert,
                lineage,
                head.number,
                head.digest,
                tuple(peers[:_MAX_LISTED_HOLDERS]),
                head.parent_digest,
                head.step_digest,
                self._get_step_size(head),
                tuple(step for step in earlier_steps if step.digest == head.digest)[-1:],
                fast_holder_count=sum(2 * rate > rates[0] for rate in rates),
                gateways=self.tree.choose_gateways(lineage, rates[0]) if rates else (),
                package_digest=head.package_digest,
                package_size=head.package_size,
                # A rollback numbers the root lineage first.
                rollback_version=self._state.lineages[expert].min_base_version,
            )
        return self._described[key]

    def start_session(self, clinic: str, known_versions: Mapping[int, int], is_new_process: bool) -> None:
        """A new process gets every head, to check its files against; any other those that it has missed."""
        self.tree.send_relays(clinic)
        self._pending_clinics.discard(clinic)
        self._sent_counts[clinic] = len(self._log)
        heads = []
        for expert in self._state.versions:
            lineage, known_version = self._state.get_lineage(clinic, expert), known_versions.get(expert, -1)
            if is_new_process or self._state.get_head(lineage).number > known_version:
                if (key := (self.describe_head(lineage), known_version)) not in self._caught_up:
                    self._caught_up[key] = self._add_missed_steps(*key)
                heads.append(self._caught_up[key])
        self._send_heads(clinic, heads)

    def repeat_heads(self, clinic: str, experts: Iterable[int]) -> None:
        """Send heads again, with their current holders. A relay also gets other relays as sources."""
        self.send_pending(clinic)
        lineages = (self._state.get_lineage(clinic, expert) for expert in experts)
        relays = self.tree.choose_fallback_relays(clinic)
        self._send_heads(clinic, [_add_holders(self.describe_head(lineage), relays) for lineage in lineages])

    def publish_head(
        self, lineage: int, clinics: Iterable[str] | None = None, working_roots: Iterable[str] = ()
    ) -> None:
        """Announce a new head: first to `clinics`, by default its followers, and soon to all.

        `working_roots` will have it by the time that a download from its holders has timed out.
        """
        expert = self._state.lineages[lineage].expert
        head = self.describe_head(lineage)
        if clinics is None:
            self._due_followers.update(self._fleet.members if expert == SHARED else self._followers[lineage])
        else:
            self._urgent_clinics.update(self._filter_members(clinics, head))
        # These then download the step while the requests of the followers are on their way to them.
        for name in self._filter_members((peer.name for peer in head.gateways), head):
            self._gateway_lineages[name].append(lineage)
        self._log_indices[lineage].append(len(self._log))
        self._log.append(head := _add_holders(head, self._fleet.list_peers(working_roots)))
        self._log_experts.append(expert)
        self._log_lineages.append(lineage)
        megabits = head.step_size / BYTES_PER_MEGABIT / len(self._state.list_lineages(expert))
        self._log_megabits.append(self._log_megabits[-1] + megabits)
        now, period_s = self._fleet.now, self._get_broadcast_period_s()
        self._broadcast_at = min(self._broadcast_at, now + period_s)
        if not 0 < head.step_size <= _MAX_POSTPONED_STEP_BYTES:
            self._early_frame_at = min(self._early_frame_at, now + period_s / _EARLY_FRAMES_PER_BROADCAST)
        self._update_history(lineage)
        self._holdings.changed_experts.add(expert)

    def send_pending(self, clinic: str) -> None:
        """Call this before a message that presumes the current heads."""
        sent_count, member = self._sent_counts.get(clinic, 0), self._fleet.members.get(clinic)
        if sent_count == len(self._log) or member is None or not member.is_connected:
            return
        self._sent_counts[clinic] = len(self._log)
        lineages = self._state.iterate_lineages(clinic, self._log_experts[sent_count:])
        is_own = map(operator.eq, lineages, self._log_lineages[sent_count:])
        is_sent = self._sent_followed.pop(clinic, set()).__contains__
        self._send_heads(clinic, list(filterfalse(is_sent, compress(self._log[sent_count:], is_own))))

    def _send_selected(self, member: Member, lineages: Iterable[int], max_unfiltered_count: int) -> None:
        """Send the unsent heads of `lineages`, or all unsent ones if those are few."""
        sent_count = self._sent_counts.get(member.name, 0)
        if len(self._log) - sent_count <= max_unfiltered_count or not member.is_connected:
            self.send_pending(member.name)
            return
        sent = self._sent_followed[member.name]
        heads = [
            self._log[index]
            for lineage in lineages
            for index in self._log_indices.get(lineage, ())
            if index >= sent_count and self._log[index] not in sent
        ]
        sent.update(heads)
        self._send_heads(member.name, heads)

    def flush_heads(
        self,
        filter_merged: Callable[[set[str]], set[str]] = set,
        is_merging: bool = False,
        filter_saved: Callable[[set[str]], set[str]] = set,
    ) -> None:
        """Call this once before each output. The filters keep the clinics that await no merge or no save."""
        now = self._fleet.now
        self._described.clear()
        self._caught_up.clear()
        for lineage in [lineage for lineage in self._unheld if self._state.get_head(lineage).holders]:
            self._unheld.remove(lineage)
            self.publish_head(lineage, ())
        may_rebuild = now - self._rebuilt_at >= self._get_broadcast_period_s() / _REBUILDS_PER_BROADCAST
        if may_rebuild and self.tree.is_outdated():
            self._rebuilt_at = now
            self.tree.rebuild_tree()
        if now >= self._early_frame_at:
            due, self._early_frame_at = set(self._due_followers), math.inf
        else:
            due = filter_merged(self._due_followers) if self._due_followers else set()
        is_selective = is_merging and len(self._fleet.members) >= _MIN_LARGE_FLEET_COUNT
        delay_s = (_MERGING_PERIOD_COUNT - 1) * self._get_broadcast_period_s()
        is_broadcast = now >= self._broadcast_at + (delay_s if is_merging or self._was_merging else 0)
        if self._was_merging and not is_merging and self._log:
            # The last merge's followers go first, and the next flush broadcasts.
            self._broadcast_at = now
        self._was_merging = is_merging
        if is_merging and not is_broadcast:
            # Downloads would delay the acknowledgements of a clinic's uploads.
            self._urgent_clinics |= filter_saved(self._find_backlogged_clinics())
        members = self._fleet.members
        self._announce_pending_merges(
            set(members) if is_broadcast else self._urgent_clinics.union(due, self._gateway_lineages),
            filter_merged,
        )
        for member in sorted(members.values(), key=_get_downlink_mbps) if is_broadcast else ():
            self.send_pending(member.name)
        for clinic in sorted(self._urgent_clinics):
            self.send_pending(clinic)
        for clinic, lineages in self._gateway_lineages.items():
            self._send_selected(
                members[clinic], dict.fromkeys(lineages), 0 if is_selective else len(self._log)
            )
        for member in map(members.__getitem__, sorted(due)):
            followed = self._state.iterate_lineages(member.name, (SHARED, *member.followed))
            self._send_selected(member, followed, 0 if is_selective else _MAX_UNFILTERED_COUNT)
        self._gateway_lineages.clear()
        for clinic in sorted(filter_merged(self._pending_clinics)) if self._pending_clinics else ():
            self._pending_clinics.remove(clinic)
            self._outbox.send_message(clinic, MergesPending(False))
        self._due_followers -= due
        self._urgent_clinics.clear()
        if is_broadcast:
            self._log, self._log_experts, self._log_lineages, self._sent_counts = [], [], [], {}
            self._log_megabits = [0.0]
            self._broadcast_at = self._early_frame_at = math.inf
            for container in (self._due_followers, self._log_indices, self._sent_followed):
                container.clear()
            for lineage in self._histories.keys() - self._state.lineages.keys():
                del self._histories[lineage]
        self._described.clear()

    def _announce_pending_merges(
        self, recipients: set[str], filter_merged: Callable[[set[str]], set[str]]
    ) -> None:
        """A fit of these heads would delay that of the clinic's last merge."""
        for clinic in sorted(recipients - filter_merged(recipients) - self._pending_clinics):
            if self._fleet.members[clinic].is_connected:
                self._pending_clinics.add(clinic)
                self._outbox.send_message(clinic, MergesPending(True))

    def _find_backlogged_clinics(self) -> set[str]:
        now, megabits, sent_counts = self._fleet.now, self._log_megabits, self._sent_counts
        interval_s = self._get_broadcast_period_s() / _BACKLOG_FRAMES_PER_BROADCAST
        if not self._log or now < self._backlog_checked_at + interval_s:
            return set()
        self._backlog_checked_at = now
        return {
            name
            for name, member in self._fleet.members.items()
            if megabits[-1] - megabits[sent_counts.get(name, 0)] >= _MIN_BACKLOG_S * member.downlink_mbps
        }

    def _filter_members(self, clinics: Iterable[str], head: Head) -> list[str]:
        assignments, expert, root = self._state.assignments, head.expert, dict[int, int]()
        return [name for name in clinics if assignments.get(name, root).get(expert, expert) == head.lineage]

    def _get_broadcast_period_s(self) -> float:
        return _BROADCAST_PERIOD_S_PER_CLINIC * len(self._fleet.members)

    def _get_step_size(self, version: Version) -> int:
        """A record has no `step_size` if the encoding gives every step the same size."""
        return (version.step_size or self._implied_step_size) if version.step_digest else 0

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
        steps = tuple(
            step for step in self._list_steps(head.lineage) if known_version < step.version < head.version
        )
        if self._histories[head.lineage][0].number > known_version or (
            0 < head.package_size <= sum(step.size for step in steps)
        ):
            return head
        return msgspec.structs.replace(head, missed_steps=steps or head.missed_steps)

    def _list_steps(self, lineage: int) -> list[Step]:
        return [
            Step(
                version.digest,
                version.parent_digest,
                version.step_digest,
                self._get_step_size(version),
                version.number,
                version.package_digest,
            )
            for version in self._update_history(lineage)
            if version.parent_digest and version.step_digest
        ]


def _add_holders(head: Head, peers: Iterable[Peer]) -> Head:
    return msgspec.structs.replace(head, holders=tuple(dict.fromkeys([*head.holders, *peers])))
