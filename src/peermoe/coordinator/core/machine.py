"""The coordinator as one state machine: messages and time go in, records and messages come out."""

from collections.abc import Iterable

from peermoe.config import RoundConfig
from peermoe.coordinator.budget import Budget, compute_budget
from peermoe.coordinator.core import operations
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.outbox import Output
from peermoe.coordinator.core.repair import Repairer
from peermoe.coordinator.core.saves import HistoryLookup, SaveTracker
from peermoe.coordinator.core.scheduler import Scheduler
from peermoe.errors import RefusalError
from peermoe.ledger.records import ClinicJoined, NodeRevoked, VersionCommitted
from peermoe.ledger.state import LedgerState
from peermoe.matching.protocol import Matcher
from peermoe.model.protocol import SHARED
from peermoe.model.registry import describe_spec_mismatch
from peermoe.protocol import control

_REPAIR_PERIOD_S = 1.0
_MAX_TICK_GAP_S = 2 * _REPAIR_PERIOD_S


class CoordinatorMachine:
    def __init__(
        self,
        state: LedgerState,
        config: RoundConfig,
        matcher: Matcher,
        lookup_history: HistoryLookup,
        now: float,
        wall_clock_offset: float = 0.0,
    ) -> None:
        """`now` is a monotonic time; adding `wall_clock_offset` to it gives Unix time."""
        self.context = Context(state, now)
        self.state = state
        self.fleet = self.context.fleet
        self.scheduler = Scheduler(self.context, config, matcher, wall_clock_offset)
        self.repairer = Repairer(self.context)
        self.config = config
        self._saves = SaveTracker(self.context, lookup_history, self._handle_settled_contribution)
        self._repaired_at = now
        self._budget: tuple[tuple[int, float], Budget] | None = None

    def get_budget(self) -> Budget:
        key = (max(len(self.state.joined_sequences), self.config.minimum_clinics), self.scheduler.deadline_s)
        if self._budget is None or self._budget[0] != key:
            self._budget = key, compute_budget(self.state.genesis, key[0], self.config.interval_s, key[1])
        return self._budget[1]

    def set_time(self, now: float) -> None:
        # The driver ticks many times a second, so a gap is a pause of this process, and no clinic's fault.
        if now - self.fleet.now > _MAX_TICK_GAP_S:
            self.scheduler.postpone_deadlines(now - self.fleet.now)
        self.fleet.now = now

    def take_output(self) -> Output:
        """Advance the timers, and return what to commit and then send. Call again only after that commit."""
        self.scheduler.advance_round()
        # Nobody waits for a release, so it must not delay the round's remaining merges.
        if not self.scheduler.merges.list_merging_lineages():
            self.context.holdings.release_changed_pins()
        if self.fleet.now - self._repaired_at >= _REPAIR_PERIOD_S:
            self._repaired_at = self.fleet.now
            self.repairer.repair_holdings(self.scheduler.merges.list_merging_lineages())
            for member in self.fleet.members.values():
                if member.is_leaving and not operations.has_obligations(
                    self.context, self.repairer, member.name
                ):
                    self.revoke_node(member.name, "left")
        self.context.heads.flush_heads()
        return self.context.outbox.take_output()

    def connect_clinic(self, name: str, key: str, hello: control.Hello) -> None:
        """Start a session. It replaces the clinic's earlier one, whose reports no longer count."""
        if key in self.state.revoked_keys:
            raise RefusalError("revoked", f"the key of {name} is revoked")
        if mismatch := describe_spec_mismatch(self.state.genesis.model, hello.model):
            raise RefusalError(
                "model_mismatch", f"the model of {name} differs from the network's: {mismatch}"
            )
        self._check_experts(held.pin.expert for held in hello.held)
        self.disconnect_clinic(name)
        context = self.context
        context.outbox.discard_messages(name)
        context.holdings.forget_clinic(name)
        is_new_process = (
            hello.joined_sequence is None or hello.joined_sequence != self.state.joined_sequences.get(name)
        )
        if is_new_process:
            context.outbox.append_record(ClinicJoined(clinic=name, key=key))
        context.outbox.require_commit()
        member = self.fleet.connect_member(name, hello)
        context.placement.join_group(name, SHARED)
        state = self.state
        floors = {expert: state.get_head(state.get_lineage(name, expert)).number for expert in state.versions}
        welcome = control.Welcome(
            state.joined_sequences[name],
            floors,
            sorted(state.revoked_keys),
            self.get_budget().idle_probe_s,
            sorted(state.followed.get(name, ())),
        )
        context.outbox.send_message(name, welcome)
        self.set_liveness(name, True, is_new_process=is_new_process)
        for held in hello.held:
            self._handle_held(name, held)
        context.heads.start_session(name, hello.versions, hello.joined_sequence is None)
        self.scheduler.greet_member(member)

    def disconnect_clinic(self, name: str) -> None:
        if member := self.fleet.members.get(name):
            self.set_liveness(name, False)
            member.is_connected, self.fleet.last_disconnected_at = False, self.fleet.now
            self._saves.forget_clinic(name)
            self.scheduler.merges.forget_clinic(name)

    def set_liveness(self, name: str, is_live: bool, *, is_new_process: bool = False) -> None:
        """The clinic's lease expired, or was renewed."""
        member = self.fleet.members[name]
        if member.is_live == is_live or (is_live and not member.is_connected):
            return
        absence_s = self.fleet.get_absence_s(name)
        member.is_live, member.absent_since = is_live, self.fleet.now
        self.context.holdings.unchecked_clinics.add(name)
        if is_live:
            self.fleet.absent_names.discard(name)
            self.context.placement.add_peer(name)
            if self.scheduler.round:
                self.scheduler.round.handle_return(name, absence_s, is_new_process)
            for pin in list(self.context.holdings.pins_by_clinic[name]):
                self._saves.try_save(pin)
        else:
            self.fleet.absent_names.add(name)
            if member.peer and self.scheduler.round:
                for author, expert in self.scheduler.round.list_assigned_authors(name):
                    self._saves.replace_holders(author, expert)

    def handle_message(self, name: str, message: control.ClinicMessage) -> None:
        """Raises RefusalError for a message that no correct clinic sends."""
        member, current = self.fleet.members[name], self.scheduler.round
        if not member.is_connected:
            return
        match message:
            case control.Held():
                self._check_experts([message.pin.expert])
                self._handle_held(name, message)
            case control.Served():
                self._check_experts(message.versions)
                member.served_versions.update(message.versions)
                self.scheduler.handle_served(name, message)
            case control.Declare():
                expert = message.declaration.expert
                self._check_experts([expert], allows_shared=False)
                if expert not in member.followed:
                    self.context.heads.follow_experts(member, member.followed | {expert})
                if current and not message.needs_holders:
                    current.handle_declaration(name)
                self._saves.handle_declare(name, message)
            case control.Intent():
                self._handle_intent(member, message)
            case control.Finished():
                self.scheduler.handle_finished(name, message)
            case control.Withdraw() if current and current.number == message.round:
                current.handle_withdraw(name, message)
            case control.RequestHeads():
                self._check_experts(message.experts)
                self.context.heads.repeat_heads(name, set(message.experts))
            case control.Merged():
                self.scheduler.merges.handle_merged(name, message)
            case control.MergeFailed():
                self.scheduler.merges.handle_failure(name, message)
            case control.Lost():
                self.fleet.record_problem(
                    member, self.state.round_number, "corrupt_blob", str(message.pins[:1])
                )
                self.context.holdings.remove_reports(name, message.pins)
            case control.Problem():
                self.fleet.record_problem(member, self.state.round_number, message.code, message.message)
            case control.Leave():
                member.is_leaving = True
                self.context.holdings.unchecked_clinics.add(name)

    def commit_shared(self, parent_version: int, digest: str) -> bool:
        """Commit new shared weights if their parent is still the head and two live peers hold them."""
        holders = sorted(
            filter(self.fleet.can_hold, self.context.holdings.find_digest_holders(SHARED, digest))
        )
        if len(holders) < 2 or self.state.get_head(SHARED).number != parent_version:
            return False
        self.context.outbox.append_record(
            VersionCommitted(
                expert=SHARED,
                lineage=SHARED,
                version=self.state.last_numbers[SHARED] + 1,
                parent_version=parent_version,
                digest=digest,
                round=self.state.round_number,
                holders=tuple(holders[:2]),
            )
        )
        self.context.heads.publish_head(SHARED)
        return True

    def revoke_node(self, name: str, reason: str, *, keeps_contributions: bool = False) -> NodeRevoked:
        record = operations.create_revocation(self.state, name, reason, keeps_contributions)
        self.apply_revocation(record)
        return record

    def apply_revocation(self, record: NodeRevoked) -> None:
        name = record.name
        operations.commit_revocation(self.context, record)
        if record.role == "clinic" and (member := self.fleet.members.get(name)):
            self.disconnect_clinic(name)
            self.context.holdings.forget_clinic(name)
            self.context.heads.follow_experts(member, set())
            member.is_leaving, member.usage, member.example_counts = False, {}, {}

    def _check_experts(self, experts: Iterable[int], *, allows_shared: bool = True) -> None:
        for expert in experts:
            if expert not in self.state.versions or (expert < 0 and not allows_shared):
                raise RefusalError("unknown_expert", f"expert {expert} does not exist")

    def _handle_held(self, name: str, held: control.Held) -> None:
        self.context.holdings.add_report(name, held.pin, held.norm, held.access_key, held.size)
        self._saves.try_save(held.pin)

    def _handle_intent(self, member: Member, intent: control.Intent) -> None:
        self._check_experts(
            [*intent.example_counts, *intent.followed, *(intent.usage or ())], allows_shared=False
        )
        if intent.usage is not None:
            member.usage = intent.usage
        current = self.scheduler.round
        if current is None or current.number != intent.round:
            return
        member.intent_round, member.example_counts = intent.round, intent.example_counts
        self.context.heads.follow_experts(
            member, {*intent.example_counts, *intent.followed, *self.state.followed.get(member.name, ())}
        )
        self.context.heads.send_pending(member.name)
        current.handle_intent(member, intent)

    def _handle_settled_contribution(self, clinic: str, message: control.Declare, is_saved: bool) -> None:
        if is_saved:
            member = self.fleet.members[clinic]
            member.saved_round, member.is_stalled = self.state.round_number, False
        if self.scheduler.round:
            self.scheduler.round.handle_settled_contribution(clinic, message, is_saved)
