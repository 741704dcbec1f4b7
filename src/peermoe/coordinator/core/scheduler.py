"""Opens and closes rounds, and collects the clinics' reports in between."""

import math
import statistics
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from peermoe.config import BYTES_PER_MEGABIT, RoundConfig
from peermoe.coordinator.core.assignments import renew_step_key, send_advance_assignments
from peermoe.coordinator.core.attempts import AttemptRegistry
from peermoe.coordinator.core.capacity import choose_fitting_experts, has_room_to_train
from peermoe.coordinator.core.clipping import ClippingMonitor
from peermoe.coordinator.core.cohorts import apply_changes, describe_cohorts
from peermoe.coordinator.core.connections import request_connections
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.merges import MergeOutcome, MergeTracker
from peermoe.coordinator.core.migration import MigrationTracker
from peermoe.coordinator.core.moves import MoveTracker
from peermoe.coordinator.core.reconnections import ReconnectionWindow
from peermoe.coordinator.core.releases import rotate_checkpoints
from peermoe.coordinator.core.round import Round
from peermoe.coordinator.core.shared_sample import choose_sample
from peermoe.coordinator.core.stragglers import StragglerTimer
from peermoe.durations import OPERATION_TIMEOUT_S, POLL_S
from peermoe.errors import RefusalError
from peermoe.ledger.privacy_budget import is_budget_spent
from peermoe.ledger.records import RoundClosed, RoundOpened, RoundRequested
from peermoe.matching.protocol import Matcher, MatchReport, MatchRequest, Move, Split
from peermoe.model.protocol import SHARED
from peermoe.protocol.byte_limits import compute_deadline
from peermoe.protocol.control import Finished, RoundClosing, RoundOpen, Served
from peermoe.protocol.reports import RoundResult

MIN_INBOUND_CLINICS = 3
# The default deadline is at least this multiple of the last round's median training time.
_DEADLINE_RATIO = 3
# Several times the CPU time that a clinic costs in a whole round.
_PEAK_S_PER_CLINIC = 0.01


@dataclass
class _Closing:
    deadline: float
    timer: StragglerTimer
    unfinished: set[str]
    reports: dict[str, MatchReport] = field(default_factory=dict)


# One failure is usual after a takeover.
_MAX_FAILED_PRIVATE_ROUNDS = 2


class Scheduler:
    """The shared parts and the matcher's decision are computed outside the core.

    `shared_sample_size` is set before a round opens, `shared_sample` is cleared when the shared parts are
    done, and `close_round` is called once `match_reports` is not None.
    """

    def __init__(
        self,
        context: Context,
        config: RoundConfig,
        matcher: Matcher,
        wall_clock_offset: float,
        has_taken_over: bool = False,
    ) -> None:
        self.attempts = AttemptRegistry(context)
        self._clipping = ClippingMonitor(context)
        self.merges = MergeTracker(context, self.attempts, self._handle_outcome)
        self._migrations = MigrationTracker(context, self.attempts)
        self.moves = MoveTracker(context)
        self._reconnections = ReconnectionWindow(context.fleet, config.interval_s)
        self.round: Round | None = None
        self.detail = ""
        self.deadline_s = compute_deadline(context.state.genesis, config, slowest_uplink_mbps=100.0)
        self._typical_training_s = 0.0
        self.shared_sample_size: int | None = 0
        self.shared_sample: set[str] = set()
        self.unmasking_keys: dict[str, bytes] = {}
        self.match_reports: dict[str, MatchReport] | None = None
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._config = config
        self._matcher = matcher
        self.wall_clock_offset = wall_clock_offset
        self._has_taken_over = has_taken_over
        self._has_started = False
        # Whether another coordinator opened the round, and has received its first intents.
        self._is_round_resumed = False
        self._advanced_at, self._was_reconnecting = self._fleet.now, False
        self._delayed_until = self._fleet.now
        self._closing: _Closing | None = None
        self._upload_order = list(range(self._state.genesis.model.expert_count))
        self._fitting_experts: set[int] | None = None
        self._next_open_at = self._fleet.now
        self._assigned_at = math.inf
        renew_step_key(context)
        # The operator has asked for this round, so it ignores the interval.
        self._requested_round = 0
        # (number, opening time) of recent rounds
        self._openings: deque[tuple[int, float]] = deque(maxlen=64)
        self._recent_rounds = deque(filter(None, [self._state.round]), maxlen=2)
        if self._is_same_run() and self._state.round:
            # The minimum guards against a wall clock that was set back.
            opened_at = min(self._state.round.opened_at - wall_clock_offset, self._fleet.now)
            self._next_open_at = opened_at + config.interval_s

    def count_run_rounds(self) -> int:
        """Return the number of closed rounds under the configured run label."""
        return self._state.run_round_count - self._state.is_round_open if self._is_same_run() else 0

    def has_training_left(self) -> bool:
        if is_budget_spent(self._state):
            return False
        return self._config.limit is None or self.count_run_rounds() < self._config.limit

    def get_wall_time(self) -> float:
        return self._fleet.now + self.wall_clock_offset

    def delay_rounds(self, delay_s: float) -> None:
        """Open no round for `delay_s`, while a rollback is prepared."""
        self._delayed_until = self._fleet.now + delay_s

    def request_round(self, number: int) -> None:
        """Open round `number` as soon as its predecessor has closed. A repeat has no effect."""
        if number <= self._state.round_number:
            return
        if number > (next_number := self._state.next_round_number):
            raise RefusalError("bad_request", f"round is {number}, but the next round is {next_number}")
        if self._state.is_paused:
            raise RefusalError("training_stopped", "training is paused; run `peermoe resume` first")
        if not self.has_training_left() or (self._is_same_run() and self._is_last_round()):
            raise RefusalError("training_stopped", self._describe_limit())
        if self._requested_round != number:
            self._context.outbox.append_record(RoundRequested(round=number))
        self._requested_round = number

    def finish_rollback(self) -> None:
        """Between rounds, clinics refit their personal parts now, rather than after the next round."""
        self.delay_rounds(0.0)
        self.moves.drop_proposals()
        for member in self._fleet.list_live_members() if self.round is None else ():
            self._context.heads.send_pending(member.name)
            self.send_round_state(member)

    def get_phase(self) -> str:
        if self._state.is_paused and not self._state.is_round_open:
            return "paused"
        if self._has_started and not self.has_training_left():
            return "finished"
        if self.round is None:
            return "waiting"
        return "closing" if self._closing else self.round.get_phase()

    def is_at_peak(self) -> bool:
        """Whether a large fleet's round has just opened, and needs the coordinator's CPU time."""
        if self._state.retention_limit is not None:
            # Its merges may wait for the space of surplus copies.
            return False
        max_peak_s = _PEAK_S_PER_CLINIC * len(self._fleet.members)
        return bool(self.round and not self._closing and self.round.elapsed_s < max_peak_s)

    def list_urgent_clinics(self) -> set[str]:
        """Return the clinics whose failure must be noticed quickly."""
        if self.round is None:
            return set()
        # A head must be repaired before its second holder fails too.
        holders = {name for lineage in self._state.lineages for name in self._state.get_head(lineage).holders}
        if self._closing:
            unfinished = self._closing.unfinished
            return holders if self.round.are_most_working(len(unfinished)) else holders | unfinished
        blocking = self.round.list_blocking_clinics()
        if (phase := self.round.get_phase()) == "serving":
            blocking |= self.shared_sample
        return blocking.union(
            holders,
            self._context.heads.tree.relays,
            self._context.placement.list_loaded_peers(includes_substitutes=phase == "saving"),
            self.merges.list_awaited_clinics(),
        )

    def send_round_state(self, member: Member) -> None:
        if self.round and not self._closing:
            self._send_round_open(self.round, member.name, is_rejoin=True)
        elif self._closing or (self._state.round and not self._state.is_round_open):
            # Between rounds, a returning clinic still refreshes its experts and its personal parts.
            self._context.outbox.send_message(member.name, RoundClosing(self._state.round_number, True))
            if self._closing:
                self._closing.unfinished.discard(member.name)

    def record_return(self, clinic: str, redial_s: float) -> None:
        self._reconnections.record_return(clinic, redial_s)
        # The whole fleet may return between two calls of `advance_round`.
        self._was_reconnecting |= self._awaits_reconnections()

    def handle_served(self, clinic: str, message: Served) -> None:
        if self.round is None:
            return
        self.round.handle_served(clinic, message.versions)
        if message.current_round is not None and (participant := self.round.participants.get(clinic)):
            for number, opened_at in self._openings:
                if number == message.current_round:
                    participant.result.current_s = round(self._fleet.now - opened_at, 3)

    def handle_finished(self, clinic: str, message: Finished) -> None:
        if self.round is None or self._closing is None or message.round != self.round.number:
            return
        self._closing.unfinished.discard(clinic)
        self._closing.reports[clinic] = message.match_report
        if participant := self.round.participants.get(clinic):
            result = participant.result
            result.accuracy, result.upload_bytes = message.accuracy, message.upload_bytes
            result.refresh_bytes, result.max_staleness = message.refresh_bytes, message.max_staleness
            result.peak_upload_slots, result.comparison = message.peak_upload_slots, message.comparison
            result.quality, result.shifts, result.has_finished = message.quality, message.shifts, True

    def postpone_deadlines(self, delay_s: float) -> None:
        if self.round:
            self.round.postpone_deadlines(delay_s)
        if self._closing:
            self._closing.deadline += delay_s

    def advance_round(self) -> None:
        self._advance_phase()
        if self.round:
            self.round.send_assignments()

    def _advance_phase(self) -> None:
        self._migrations.advance_attempts()
        self.attempts.release_inputs()
        elapsed_s, self._advanced_at = self._fleet.now - self._advanced_at, self._fleet.now
        # The clinic whose return ends the wait is not late either.
        was_reconnecting, self._was_reconnecting = self._was_reconnecting, self._awaits_reconnections()
        if self.round is None:
            self.detail = self._describe_wait()
            if not self.detail and self._migrations.start_attempts():
                self.detail = "roots are adding the remainders that an earlier release has left"
            elif not self.detail:
                self._open_round()
            elif self._fleet.now >= self.moves.commit_at and self.get_phase() == "waiting":
                # A paused or finished network keeps its model.
                apply_changes(self._context, moves := self.moves.take_ready_moves())
                if moves:
                    self._assign_next_round()
        elif (was_reconnecting or self._was_reconnecting) and self.get_phase() == "saving":
            self.round.await_all_clinics(elapsed_s)
        elif self._is_fleet_reconnecting(self.round):
            return
        elif self._closing is None:
            self.merges.advance_merges()
            if (
                self._fleet.now >= self.round.seal_deadline
                and self.round.get_phase() == "saving"
                and not self._config.deadline_s
            ):
                self.round.extend_deadlines(self.deadline_s)
            self.round.advance_lineages()
            is_shared_done = not self.shared_sample or self._fleet.now >= self.round.merge_deadline
            if is_shared_done and self.round.is_served():
                self._start_closing(self.round)
        elif self.match_reports is None:
            now, closing = self._fleet.now, self._closing
            awaited = self.round.list_awaited_clinics(closing.unfinished)
            is_expired = closing.timer.has_expired(now, len(closing.reports), len(awaited))
            if is_expired or now >= closing.deadline or not awaited:
                self.match_reports = dict(self._closing.reports)

    def close_round(self, changes: Sequence[Split | Move]) -> RoundResult:
        assert self.round
        assert self._closing
        result = self.round.build_result()
        self.round.record_speeds()
        reports = (self.match_reports or {}).items()
        refitted = (clinic for clinic, report in reports if report.signatures or report.group_scores)
        splits = self.moves.propose_changes(changes, refitted)
        apply_changes(self._context, [*splits, *self.moves.take_ready_moves()])
        if not self._is_last_round():
            self.moves.request_prefetches()
        self._context.placement.rebalance_groups()
        self._context.heads.tree.rebuild_tree()
        renew_step_key(self._context)
        self._assign_next_round()
        request_connections(self._context)
        self._context.outbox.append_record(RoundClosed(round=self.round.number))
        rotate_checkpoints(
            self._context,
            self.get_wall_time(),
            self._config.checkpoint_days,
            self._recent_rounds,
            keeps_count=self._has_taken_over,
        )
        popularity = Counter(
            expert for member in self._fleet.members.values() for expert in member.example_counts
        )
        # Large cohorts take longest to reduce and to distribute, so they go first.
        self._upload_order.sort(key=lambda expert: -popularity[expert])
        self._next_open_at = self.round.opened_at + self._get_period_s(self.round)
        self.round = self._closing = self.match_reports = None
        return result

    def _assign_next_round(self) -> None:
        members, previous_at, self._assigned_at = self._fleet.members, self._assigned_at, self._fleet.now
        new_names = {name for name, member in members.items() if member.connected_at >= previous_at}
        if not (self._is_last_round() or self._state.is_paused):
            send_advance_assignments(self._context, self._state.next_round_number, new_names)

    def _awaits_reconnections(self) -> bool:
        return self._reconnections.is_open(len(self._state.joined_sequences))

    def _is_fleet_reconnecting(self, current: Round) -> bool:
        """Sealing while many sessions are reconnecting would leave out their contributions."""
        fleet = self._fleet
        stable_s = fleet.now - max(fleet.last_disconnected_at, fleet.last_connected_at)
        # After a restart, the coordinator proceeds once no clinic has reconnected for `POLL_S`.
        if stable_s >= POLL_S or fleet.now >= current.seal_deadline:
            return False
        # The handshakes of a whole fleet take several seconds. A clinic that has been disconnected for longer
        # than two operation timeouts counts as down, not as reconnecting.
        dropped = [
            member.name
            for member in fleet.members.values()
            if not member.is_connected and fleet.now - member.absent_since < 2 * OPERATION_TIMEOUT_S
        ]
        # The loss of one domain says nothing about the coordinator's own link.
        is_domain_lost = fleet.domains.is_one_domain(dropped) and 2 * len(dropped) < len(fleet.members)
        return len(dropped) > max(1, len(fleet.members) // 10) and not is_domain_lost

    def _is_last_round(self) -> bool:
        return self._config.limit is not None and self._state.run_round_count >= self._config.limit

    def _is_same_run(self) -> bool:
        return self._state.round is not None and self._state.round.run == self._config.run

    def _get_period_s(self, current: Round) -> float:
        if not current.record.training:
            # A round in which nobody trains takes no time, so such rounds start at most this often.
            return POLL_S
        return max(self._config.interval_s, 0.0 if self._has_trainers(current) else POLL_S)

    def _has_trainers(self, current: Round) -> bool:
        return any(self._fleet.members[clinic].example_counts for clinic in current.participants)

    def _describe_wait(self) -> str:
        """Return why no round can open now, or an empty string."""
        if not self._has_started and (reason := self._describe_start_wait()):
            return reason
        self._has_started = True
        if self._state.is_round_open:
            return ""
        if self._state.is_paused:
            return "training is paused until `peermoe resume`"
        if self._fleet.now < self._delayed_until:
            is_draining = self._fleet.now < self._context.draining_until and self._has_unmerged_work()
            return "" if is_draining else "a rollback or a change of the model is in progress"
        if not self.has_training_left():
            is_due = self._fleet.now >= self._next_open_at
            if not (is_due and self._has_unmerged_work()):
                return self._describe_limit()
        elif self._fleet.now < self._next_open_at and self._requested_round <= self._state.round_number:
            return f"the next round opens in {self._next_open_at - self._fleet.now:.0f} s"
        elif self._awaits_reconnections():
            return "the clinics are reconnecting"
        elif self.shared_sample_size is None:
            return "the last shared step is still running"
        elif budget := self._state.genesis.model.privacy:
            return self._describe_private_wait(budget.min_clinic_count)
        return ""

    def _describe_private_wait(self, min_clinic_count: int) -> str:
        """A round spends its part of the budget even if it has no sum, or no holders for the result."""
        fleet = self._fleet
        live = [member for member in fleet.list_live_members() if fleet.is_reachable(member.name)]
        count = sum(bool(member.health and member.health.is_training) for member in live)
        if count < min_clinic_count:
            return f"{count} of the {min_clinic_count} clinics that share the noise are live"
        if len(fleet.domains.choose_holders(sorted(filter(fleet.can_accept, fleet.inbound_names)))) < 2:
            return "the round's result needs two holders with room, in different failure domains"
        # Its clinics report no problems, so only the results show any other cause.
        failed_count = self._state.round_number - self._state.get_head(SHARED).round
        if failed_count >= _MAX_FAILED_PRIVATE_ROUNDS and self._requested_round <= self._state.round_number:
            return (
                f"the last {failed_count} rounds spent privacy budget without a new version; "
                "run `peermoe doctor` at the nodes, and then `peermoe round open`"
            )
        return ""

    def _describe_limit(self) -> str:
        if is_budget_spent(self._state):
            return "the privacy budget is spent"
        return f"the limit of {self._config.limit} rounds is reached"

    def _has_unmerged_work(self) -> bool:
        """Whether a further round would merge a saved contribution."""
        return self._context.authors.can_complete_leftovers() or any(
            map(self.merges.has_mergeable_contributions, self._state.lineages)
        )

    def _describe_start_wait(self) -> str:
        fleet = self._fleet
        connected = [member for member in fleet.members.values() if member.is_connected]
        inbound_count = sum(member.peer is not None for member in connected)
        if inbound_count < MIN_INBOUND_CLINICS and self._state.round is None:
            return (
                f"{inbound_count} of the {MIN_INBOUND_CLINICS} inbound clinics needed to start are connected"
            )
        is_expired = fleet.now - fleet.started_at >= self._config.start_timeout_s
        clinic_count = sum(not member.is_storage for member in connected)
        if not self._is_same_run() and clinic_count < self._config.minimum_clinics and not is_expired:
            return f"{clinic_count} of {self._config.minimum_clinics} clinics are connected"
        if not self._state.are_heads_available():
            return (
                "the initial weights are not on two holders yet; a clinic that has them, "
                "from `join --from-export` or its model's checkpoint, must be running"
            )
        is_membership_stable = connected and fleet.now - fleet.last_connected_at >= POLL_S
        if len(connected) < len(self._state.joined_sequences) and not is_membership_stable and not is_expired:
            return f"{len(connected)} of {len(self._state.joined_sequences)} clinics have reconnected"
        return ""

    def _open_round(self) -> None:
        live = self._fleet.list_live_members()
        slowest_mbps = min((member.uplink_mbps for member in live), default=100.0)
        self.deadline_s = compute_deadline(self._state.genesis, self._config, slowest_mbps)
        durations_s = [member.trained_s for member in live]
        # A clinic that has not trained has 0, which would lower the trainers' budget in every round.
        self._typical_training_s = statistics.median([value for value in durations_s if value] or [0.0])
        if not self._config.deadline_s:
            self.deadline_s = max(self.deadline_s, _DEADLINE_RATIO * statistics.median(durations_s or [0.0]))
        if self._state.is_round_open and not self._is_same_run():
            self._context.outbox.append_record(RoundClosed(round=self._state.round_number))
            return
        self._is_round_resumed = self._state.is_round_open
        if not self._is_round_resumed:
            # A holder that has restarted has another key.
            if self._assigned_at < self._fleet.last_connected_at:
                self._assign_next_round()
            self._context.outbox.append_record(
                RoundOpened(
                    round=self._state.next_round_number,
                    opened_at=self.get_wall_time(),
                    run=self._config.run,
                    training=self.has_training_left() and self._fleet.now >= self._delayed_until,
                )
            )
        record = self._state.round
        assert record
        self._recent_rounds.append(record)
        opened_at = min(record.opened_at - self.wall_clock_offset, self._fleet.now)
        self.round = Round(
            self._context, self.merges, record, opened_at, self.deadline_s, self._is_last_round()
        )
        self._openings.append((record.round, opened_at))
        self._context.heads.tree.rebuild_tree()
        if len(self._openings) == 1:
            self._context.placement.rebalance_groups()
        if self._state.genesis.is_masked:
            self._context.authors.start_round(record.training, self._is_round_resumed)
        self._fitting_experts = choose_fitting_experts(self._context)
        sample_size = (self.shared_sample_size or 0) if record.training else 0
        self.shared_sample, self.unmasking_keys = choose_sample(
            live, record.round, sample_size, self._fleet.domains.declared
        )
        # Each frame delays the later ones by about 50 us, and the slowest author decides the round.
        for member in sorted(self._fleet.members.values(), key=self._estimate_saving_s, reverse=True):
            if member.is_connected:
                self._send_round_open(self.round, member.name)

    def _estimate_saving_s(self, member: Member) -> float:
        megabits = len(member.example_counts) * self._context.codec.typical_size / BYTES_PER_MEGABIT
        return member.trained_s + megabits / member.uplink_mbps

    def _send_round_open(self, current: Round, clinic: str, is_rejoin: bool = False) -> None:
        self._context.heads.send_pending(clinic)
        order = list(self._upload_order) if current.record.training else []
        if self._state.genesis.is_masked:
            order = self._context.authors.filter_trainable(clinic, self._upload_order)
        if self._fitting_experts is not None and not has_room_to_train(self._context, clinic):
            order = []
        elif self._fitting_experts is not None:
            order = [expert for expert in order if expert in self._fitting_experts]
        # A restarted clinic has forgotten what it trained in this round, and may select other experts.
        max_count = None
        unsaved = self._list_unsaved_experts(clinic) if is_rejoin or self._is_round_resumed else set()
        if (participant := current.participants.get(clinic)) and participant.experts:
            order = [expert for expert in order if current.is_contribution_due(clinic, expert)]
        elif self._is_round_resumed and unsaved:
            order = [expert for expert in order if expert in unsaved]
        elif self._is_round_resumed and (contributed := current.list_contributed_experts(clinic)):
            max_count = max(self._state.genesis.model.experts_per_round - len(contributed), 0)
            order = [expert for expert in order if max_count and expert not in contributed]
        # On a merged head, a repeat of unsaved work would have another identity, and be saved too.
        for expert in unsaved.intersection(order):
            if current.has_merged(self._state.get_lineage(clinic, expert)):
                order.remove(expert)
        keys = list(self.unmasking_keys.values()) if clinic in self.shared_sample else []
        required = [item for item in self._context.authors.list_required_experts(clinic) if item in order]
        is_training = current.record.training or bool(required)
        message = RoundOpen(
            current.number,
            is_training,
            order,
            keys,
            self.deadline_s,
            max_count,
            required,
            self._typical_training_s,
        )
        self._context.outbox.send_message(clinic, message)

    def _list_unsaved_experts(self, clinic: str) -> set[int]:
        """Return those for which the clinic has reported its own contribution, and may still save it."""
        return {
            pin.expert
            for pin in self._context.holdings.pins_by_clinic[clinic]
            if pin.clinic == clinic
            and self._state.is_identity_used(clinic, pin.expert, pin.base_version) is False
        }

    def _start_closing(self, current: Round) -> None:
        self.shared_sample, current.phase_started_at = set(), self._fleet.now
        usage = {member.name: member.usage for member in self._fleet.list_live_members()}
        cohorts = describe_cohorts(self._state)
        requests = (
            self._matcher.create_requests(current.number, cohorts, usage) if current.record.training else {}
        )
        period_s = self._get_period_s(current)
        idle_s = current.opened_at + period_s - self._fleet.now
        refreshes_all = self._is_last_round() or idle_s > 0 or not self._has_trainers(current)
        connected = {name for name, member in self._fleet.members.items() if member.is_connected}
        connected -= self._state.domains.storage_peers
        for clinic in sorted(connected):
            self._context.heads.send_pending(clinic)
            request = requests.get(clinic, MatchRequest())
            candidates = [
                self._context.heads.describe_head(lineage)
                for lineages in (request.candidates or {}).values()
                for lineage in lineages
            ]
            message = RoundClosing(current.number, refreshes_all, request.signature_request, candidates)
            self._context.outbox.send_message(clinic, message)
        self._closing = _Closing(self._fleet.now + self.deadline_s / 2, current.create_timer(), connected)

    def _handle_outcome(self, outcome: MergeOutcome) -> None:
        assert self.round
        self.round.handle_outcome(outcome)
        if record := outcome.record:
            self._clipping.record_merge(record, outcome.clipped)
