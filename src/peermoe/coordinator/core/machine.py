"""The coordinator as one state machine: events and the time go in, and effects come out."""

from collections.abc import Iterable, Sequence

from peermoe.config import RoundConfig
from peermoe.coordinator.core import (
    connections,
    departures,
    events,
    promotions,
    releases,
    replacements,
    rollbacks,
)
from peermoe.coordinator.core.assignments import renew_advance_assignments
from peermoe.coordinator.core.capacity import update_retention
from peermoe.coordinator.core.cohorts import describe_cohorts, renumber_heads, require_numbers
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member, PendingRevocation
from peermoe.coordinator.core.repair import Repairer
from peermoe.coordinator.core.report_counts import ReportCounts
from peermoe.coordinator.core.saves import SaveTracker
from peermoe.coordinator.core.scheduler import Scheduler
from peermoe.coordinator.core.surplus import SurplusCollector
from peermoe.coordinator.core.views import CoreView
from peermoe.durations import MAX_PEER_REDIAL_S, OPERATION_TIMEOUT_S, POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.ledger.delta_history import History
from peermoe.ledger.losses import Evidence, find_loss
from peermoe.ledger.records import (
    ClinicExcluded,
    ClinicJoined,
    NodeRevoked,
    RecordsLost,
    TrainersChanged,
    VersionCommitted,
)
from peermoe.ledger.state import LedgerState
from peermoe.matching.protocol import Matcher
from peermoe.migrations.unowned_state import is_foreign_state
from peermoe.model import protocol
from peermoe.model.protocol import SHARED
from peermoe.model.registry import describe_spec_mismatch
from peermoe.protocol import control
from peermoe.protocol.reports import RoundResult

# Holders batch their reports for this long, which bounds the frames per second at any fleet size.
_MIN_REPORT_DELAY_S, _REPORT_DELAY_S_PER_CLINIC = 0.015, 0.00007
# Twice the CPU time that a clinic costs in a whole round.
_ANSWER_DELAY_S_PER_CLINIC = 0.004
_HOLDER_MESSAGES = (control.Held, control.HeldGroup, control.Lost, control.Discarded)


class CoordinatorMachine:
    """`step` is the only way to change it, and `view` the only way to read it."""

    def __init__(
        self,
        state: LedgerState,
        config: RoundConfig,
        matcher: Matcher,
        now: float,
        wall_clock_offset: float = 0.0,
        has_taken_over: bool = False,
        history: History | None = None,
    ) -> None:
        """`now` is a monotonic time; adding `wall_clock_offset` to it gives Unix time."""
        self._context = Context(state, now, history)
        self._state = state
        self._genesis = state.genesis
        # That of the last Hello. A comparison by field would be a sixth of a reconnection's CPU time.
        self._accepted_spec = state.genesis.model
        self._fleet = self._context.fleet
        self._minimum_clinic_count = config.minimum_clinics
        self._scheduler = Scheduler(self._context, config, matcher, wall_clock_offset, has_taken_over)
        self._repairer = Repairer(self._context)
        self._surplus = SurplusCollector(self._context, self._repairer)
        self._effects: list[events.Effect] = []
        self._saves = SaveTracker(
            self._context,
            self._handle_decided_contribution,
            self._handle_saved_group,
            self._scheduler.merges.is_folding,
        )
        self._report_counts = ReportCounts(self._context)
        self._repaired_at = now
        self._has_lost_holder = False
        self._shared_weights: events.SharedWeightsComputed | None = None
        self._is_deciding_cohorts = False
        self._departures = departures.Departures(self._context, self._repairer.replicas)
        # By clinic, with its sequence, until the operator's repeated request has read it.
        self._completed_revocations: dict[str, tuple[int, NodeRevoked]] = {}
        for name, keeps_contributions in state.excluded_clinics.items():
            self._fleet.revocations[name] = PendingRevocation(keeps_contributions)
        self._closed_round: RoundResult | None = None
        self.view = CoreView(self._context, config, self._scheduler, self._repairer.replicas)

    def step(self, event: events.Event, now: float) -> Sequence[events.Effect]:
        """Raises RefusalError for a request that is refused, or a message that no correct clinic sends. The
        effects of a frame's earlier messages are then returned by the next step."""
        if self._state.genesis is not self._genesis:
            return replacements.step_replaced_core(self._context, event)
        self._set_time(now)
        match event:
            case events.MessagesReceived(clinic, messages):
                self._handle_messages(clinic, messages)
            case events.Flush():
                self._flush_output()
            case events.Attributed(request, actor, reason):
                self._context.outbox.attribution = actor, self._scheduler.get_wall_time(), reason
                try:
                    return self.step(request, now)
                finally:
                    self._context.outbox.attribution = None
            case events.RevocationRequested():
                self._handle_revocation(event)
            case events.ClockStepped(offset):
                self._scheduler.wall_clock_offset = offset
            case events.SessionOpened(clinic, key, hello):
                self._connect_clinic(clinic, key, hello)
            case events.SessionClosed(clinic):
                self._disconnect_clinic(clinic)
            case events.LivenessChanged(clinic, is_live):
                self._set_liveness(clinic, is_live)
            case events.SavedCountsRead(counts):
                self._context.selections.saved_counts = counts
            case events.CohortsDecided(changes):
                renumber_heads(self._context, self._repairer, may_commit=True)
                self._closed_round, self._is_deciding_cohorts = self._scheduler.close_round(changes), False
            case events.CopiesVerified(request, is_intact):
                self._departures.handle_verification(request, is_intact)
            case events.FramesDelayed(delay_s):
                self._scheduler.postpone_deadlines(delay_s)
            case events.TokenLevelChanged(allows_repair):
                self._repairer.has_allowance = allows_repair
            case events.SharedSampleSized(size):
                self._scheduler.shared_sample_size = size
            case events.SharedWeightsComputed():
                self._shared_weights, placement = event, self._context.placement
                names = placement.list_first_holders(SHARED)
                names = names + placement.choose_further_peers(3, names)
                # A holder's last free space is reserved for the result of a merge, which may run meanwhile.
                names.sort(key=lambda name: not self._fleet.has_space(name, 2))
                names = self._fleet.domains.spread_names(names)
                candidates = self._fleet.list_peers(names)
                self._effects.append(events.PlaceSharedWeights(candidates))
            case events.SharedStepEnded():
                self._shared_weights, self._scheduler.shared_sample = None, set()
            case events.ProblemFound(code, clinic, message) if clinic:
                self._fleet.record_problem(
                    self._fleet.members[clinic], self._state.round_number, code, message
                )
            case events.ProblemFound(code):
                self._fleet.problem_counts[code] += 1
            case events.OperatorEvent():
                first_sequence = self._state.sequence + 1
                if self._handle_operator_event(event):
                    self._effects.append(events.Recorded(self._context.outbox.list_records(first_sequence)))
        effects = tuple(self._effects)
        self._effects.clear()
        return effects

    def _set_time(self, now: float) -> None:
        # The driver ticks many times a second, so a gap above `STALL_S` is a pause of this process.
        if now - self._fleet.now > STALL_S:
            self._scheduler.postpone_deadlines(now - self._fleet.now)
        self._fleet.now = now

    def _flush_output(self) -> None:
        has_due_saves = self._saves.save_contributions(self._scheduler.round)
        self._commit_shared_weights()
        if self._has_lost_holder and self._scheduler.round:
            for author, expert in self._scheduler.round.reassign_holders():
                self._saves.replace_holders(author, expert)
        self._has_lost_holder = False
        self._scheduler.advance_round()
        if self._scheduler.round:
            self._report_counts.update_counts(self._scheduler.round)
        merging_lineages, phase = self._scheduler.merges.list_merging_lineages(), self._scheduler.get_phase()
        # No round waits for the release of pins, so it is deferred until the merges are served.
        if not merging_lineages and phase != "serving":
            self._context.holdings.release_changed_pins()
        if self._fleet.now - self._repaired_at >= POLL_S:
            self._repaired_at = self._fleet.now
            self._fleet.update_isolation()
            self._fleet.domains.record_availability()
            is_at_peak = self._scheduler.is_at_peak()
            self._repairer.repair_holdings(merging_lineages, is_at_peak)
            rollbacks.replace_lost_heads(self._context, self._repairer, merging_lineages)
            # An empty version would hide who has contributed to a round that is still to be resumed.
            renumber_heads(self._context, self._repairer, may_commit=not self._state.is_round_open)
            update_retention(self._context)
            if not is_at_peak:
                self._surplus.release_surplus(self._scheduler.attempts.list_experts())
            self._complete_departures()
        current = self._scheduler.round
        self._context.heads.flush_heads(
            current.filter_merged if current else set,
            phase in ("saving", "merging") or bool(current and current.is_delivering()),
            current.filter_saved if current else set,
        )
        self._context.step_router.update_routes(is_forced=self._closed_round is not None)
        has_further_work = has_due_saves or bool(current and current.has_due_seals)
        self._effects.append(
            events.Commit(self._context.outbox.take_output(), self._closed_round, has_further_work)
        )
        self._closed_round = None
        if self._scheduler.match_reports is not None and not self._is_deciding_cohorts:
            self._is_deciding_cohorts = True
            reports = self._scheduler.match_reports if current and current.record.training else None
            self._effects.append(
                events.DecideCohorts(self._state.round_number, describe_cohorts(self._state), reports)
            )

    def _handle_operator_event(self, event: events.OperatorEvent) -> bool:
        """Return False if it has to be repeated later."""
        context = self._context
        match event:
            case events.EnrolmentDecided(records):
                for record in records:
                    if isinstance(record, NodeRevoked):
                        self._apply_revocation(record)
                    else:
                        context.outbox.append_record(record)
                    if isinstance(record, RecordsLost):
                        promotions.send_approvals(context)
            case events.PauseRequested(is_paused):
                releases.set_training_paused(context, is_paused)
            case events.DomainRequested(clinics, domain):
                self._fleet.domains.assign_domain(clinics, domain)
                for name in filter(self._fleet.members.__contains__, clinics):
                    context.placement.add_peer(name)
                context.holdings.unchecked_clinics.update(clinics)
                renew_advance_assignments(context, clinics)
            case events.RoundRequested(number):
                self._scheduler.request_round(number)
            case events.ReleaseRequested(name):
                releases.create_release(context, name, self._scheduler.get_wall_time())
            case events.ReleaseDeletionRequested(name):
                releases.delete_release(context, name)
            case events.PromotionRequested(name, clinics, is_forced):
                promotions.promote_release(context, name, clinics, self.view.find_lost_releases(), is_forced)
            case events.RollbackRequested(target, delay_s, confirmed, conversions):
                result = (
                    rollbacks.roll_back_model(context, self._repairer, target, confirmed)
                    if isinstance(target, int)
                    else rollbacks.roll_back_to_release(
                        context, self._repairer, target, confirmed, conversions
                    )
                )
                if not isinstance(result, list):
                    self._effects += [result] if result else []
                    # Further rounds could move the target out of the retention window, or never leave a gap.
                    self._scheduler.delay_rounds(delay_s)
                    return False
                self._scheduler.finish_rollback()
            case events.ReplacementRequested():
                self._scheduler.delay_rounds(event.delay_s)
                self._effects += replacements.replace_model(context, event, self._scheduler.get_wall_time())
                return self._state.genesis is not self._genesis
        return True

    def _connect_clinic(self, name: str, key: str, hello: control.Hello) -> None:
        if key in self._state.revoked_keys:
            # A clinic takes the code `revoked` as final. The endpoint sends it once the record is committed.
            raise RefusalError("catching_up", f"the key of {name} is being revoked")
        self._state.check_key("clinic", name, key)
        if hello.model != self._accepted_spec:
            if mismatch := describe_spec_mismatch(self._state.genesis.model, hello.model):
                message = f"the model of {name} differs from the network's: {mismatch}"
                raise RefusalError("model_mismatch", message)
            self._accepted_spec = hello.model
        self._check_experts(held.pin.expert for held in hello.held)
        context, stored = self._context, hello.legacy_versions
        has_foreign_state = stored is not None and is_foreign_state(
            self._state, context.history.list_records, name, stored
        )
        self._disconnect_clinic(name)
        self._record_loss(name, hello)
        context.outbox.discard_messages(name)
        context.holdings.forget_clinic(name)
        self._scheduler.moves.forget_downloads(name)
        is_new_process = (
            hello.joined_sequence is None or hello.joined_sequence != self._state.joined_sequences.get(name)
        )
        if is_new_process:
            domain = (hello.domain or "").strip().casefold() or None
            # Quorums depend on the host's domain. The present host's key is revoked after a rotation too.
            is_former_host = (
                hello.witness_key in self._state.revoked_keys
                and self._state.domains.witness_hosts.get(hello.witness or "") != name
            )
            context.outbox.append_record(
                ClinicJoined(
                    clinic=name,
                    key=key,
                    domain=domain,
                    role=hello.role,
                    witness=None if is_former_host else hello.witness,
                    share_key=hello.share_key or b"",
                )
            )
        if hello.has_training_notes and name not in self._state.trainers:
            self._record_trainer(name, True)
        context.outbox.require_commit()
        connections.announce_address(context, name, hello.address)
        member = self._fleet.connect_member(name, hello)
        member.current_round = self._state.round_number
        self._scheduler.record_return(name, hello.redial_s)
        context.placement.join_group(name, SHARED)
        state = self._state
        # The first clinics to join keep their session, and with it this Welcome, once the others have.
        clinic_count = max(len(state.keys["clinic"]), self._minimum_clinic_count)
        welcome = control.Welcome(
            state.joined_sequences[name],
            {
                expert: max(number, state.losses.get_min_number(expert))
                for expert, number in state.list_head_numbers(name).items()
            },
            sorted(state.revoked_keys),
            self.view.period_s,
            sorted(state.followed.get(name, ())),
            promotions.describe_approval(state, name),
            max(_MIN_REPORT_DELAY_S, _REPORT_DELAY_S_PER_CLINIC * clinic_count),
            _ANSWER_DELAY_S_PER_CLINIC * clinic_count,
            clinic_count,
            has_foreign_state=has_foreign_state,
        )
        context.outbox.send_message(name, welcome)
        self._announce_exclusions(state.excluded_clinics, [name])
        self._set_liveness(name, True, is_new_process=is_new_process)
        self._handle_messages(name, hello.held)
        context.step_router.start_session(name)
        context.heads.start_session(name, hello.versions, hello.joined_sequence is None)
        self._scheduler.send_round_state(member)

    def _record_trainer(self, name: str, has_work: bool | None) -> None:
        """Set the clinic's entry in `LedgerState.trainers`, or remove it."""
        state = self._state
        recorded = state.trainers.get(name, name in state.trainers_without_notes or None)
        if has_work != recorded and name in state.joined_sequences:
            self._context.outbox.append_record(TrainersChanged(trainers={name: has_work}))

    def _record_loss(self, name: str, hello: control.Hello) -> None:
        """A clinic that was absent at the epoch's start may still prove that records were lost."""
        state = self._state
        # After a loss, a number below the expert's last may have been on the clinic's own lineage.
        numbers = state.last_numbers
        if state.losses.served_numbers:
            heads = state.list_head_numbers(name).items()
            numbers = {expert: max(head, state.losses.get_min_number(expert) - 1) for expert, head in heads}
        versions = hello.versions | hello.evidence.versions if hello.legacy_versions is None else {}
        evidence = Evidence(hello.evidence.sequence, versions, hello.evidence.round)
        if record := find_loss(state.sequence, state.round_number, numbers, state.losses, {name: evidence}):
            self._context.outbox.append_record(record)
            promotions.send_approvals(self._context)

    def _disconnect_clinic(self, name: str) -> None:
        if member := self._fleet.members.get(name):
            self._set_liveness(name, False)
            member.is_connected, self._fleet.last_disconnected_at = False, self._fleet.now
            self._saves.forget_clinic(name)
            self._departures.forget_holder(name)
            self._scheduler.attempts.forget_clinic(name)

    def _set_liveness(self, name: str, is_live: bool, *, is_new_process: bool = False) -> None:
        """The clinic's lease expired, or was renewed."""
        member = self._fleet.members[name]
        if revocation := self._fleet.revocations.get(name):
            self._fleet.absent_names.add(name)
            revocation.is_answering = is_live and member.is_connected
            return
        if member.is_live == is_live or (is_live and not member.is_connected):
            return
        absence_s = self._fleet.get_absence_s(name)
        member.is_live, member.absent_since = is_live, self._fleet.now
        self._context.holdings.unchecked_clinics.add(name)
        if is_live:
            self._fleet.absent_names.discard(name)
            if absence_s > STALL_S:
                member.redialled_at = self._fleet.now + min(absence_s, MAX_PEER_REDIAL_S) + 2 * STALL_S
            self._context.placement.add_peer(name)
            self._scheduler.record_return(name, min(absence_s, OPERATION_TIMEOUT_S))
            if self._scheduler.round:
                self._scheduler.round.handle_return(name, absence_s, is_new_process)
            self._saves.handle_return(name)
        else:
            self._fleet.absent_names.add(name)
            self._has_lost_holder |= member.peer is not None

    def _handle_messages(self, name: str, messages: Iterable[control.ClinicMessage]) -> None:
        member = self._fleet.members[name]
        if not member.is_live:
            self._set_liveness(name, True)
            if name in self._fleet.revocations:
                messages = [message for message in messages if isinstance(message, _HOLDER_MESSAGES)]
        # Nine in ten messages are of these types, and each class pattern takes about 0.2 us to fail.
        for message in messages if member.is_connected else ():
            if type(message) is control.HeldGroup:
                self._check_experts([message.expert])
                self._saves.handle_group(name, message)
            elif type(message) is control.Held:
                self._check_experts([message.pin.expert])
                self._saves.handle_held(name, message)
            elif type(message) is control.Declare:
                self._handle_declare(member, message)
            else:
                self._handle_message(member, message)

    def _handle_declare(self, member: Member, message: control.Declare) -> None:
        expert, current = message.declaration.expert, self._scheduler.round
        if expert not in member.followed:
            self._check_experts([expert], allows_shared=False)
            self._context.heads.follow_experts(member, member.followed | {expert})
        if current and not message.needs_holders:
            current.handle_declaration(member.name, expert)
        self._saves.handle_declare(member.name, message)

    def _handle_message(self, member: Member, message: control.ClinicMessage) -> None:
        name, current = member.name, self._scheduler.round
        match message:
            case control.Served():
                self._check_experts(message.versions)
                self._fleet.record_served_versions(member, message.versions)
                member.current_round = max(member.current_round, message.current_round or 0)
                self._scheduler.handle_served(name, message)
            case control.Intent():
                self._handle_intent(member, message)
            case control.Prefetched():
                self._scheduler.moves.handle_prefetched(name, message)
            case control.Finished():
                self._scheduler.handle_finished(name, message)
            case control.SharedOffer() | control.Withdraw(expert=protocol.SHARED):
                if message.round == self._state.round_number and name in self._scheduler.shared_sample:
                    offer = message if isinstance(message, control.SharedOffer) else None
                    self._effects.append(events.CollectSharedUpdate(name, offer))
            case control.Withdraw() if current and current.number == message.round:
                current.handle_withdraw(name, message)
            case control.RequestHeads():
                self._check_experts([*message.experts, *message.min_versions])
                require_numbers(self._context, name, message.min_versions)
                self._context.heads.repeat_heads(name, set(message.experts))
            case control.Merged():
                self._scheduler.merges.handle_merged(name, message)
            case control.MergeFailed():
                self._scheduler.merges.handle_failure(name, message)
            case control.Lost():
                self._saves.handle_lost(name, message.pins)
                self._fleet.record_problem(
                    member, self._state.round_number, "corrupt_blob", str(message.pins[:1])
                )
            case control.Discarded():
                self._saves.handle_discarded(name, message.pins)
            case control.Problem():
                self._fleet.record_problem(
                    member, self._state.round_number, message.code, message.message, message.count
                )
            case control.Unreachable():
                connections.record_unreachable_peers(self._context, name, message.names)
            case control.Health():
                member.health = message
                if not message.is_training or (message.note_count and name not in self._state.trainers):
                    self._record_trainer(name, message.is_training or None)
            case control.AdoptPromotion():
                promotions.adopt_promotion(self._context, name, message)
            case control.ApprovedServed():
                self._fleet.record_served_promotion(member, message.promotion)
                member.lost_approval = None
            case control.Leave():
                member.is_leaving = True
                self._context.holdings.unchecked_clinics.add(name)

    def _commit_shared_weights(self) -> None:
        weights, current = self._shared_weights, self._scheduler.round
        if weights is None or current is None or current.number != weights.round:
            return
        confirmed = self._context.holdings.find_digest_holders(SHARED, weights.digest)
        holders = self._fleet.domains.choose_holders(sorted(filter(self._fleet.can_hold, confirmed)))
        if len(holders) < 2 or self._state.get_head(SHARED).number != weights.parent_version:
            return
        self._context.outbox.append_record(
            VersionCommitted(
                expert=SHARED,
                lineage=SHARED,
                version=self._state.last_numbers[SHARED] + 1,
                parent_version=weights.parent_version,
                digest=weights.digest,
                round=weights.round,
                holders=holders,
            )
        )
        self._context.heads.publish_head(SHARED)
        self._shared_weights, self._scheduler.shared_sample = None, set()

    def _handle_revocation(self, event: events.RevocationRequested) -> None:
        name, members = event.name, self._state.joined_sequences
        if name in members and not event.discards_copies:
            for clinic in sorted(members.keys() & {name, *event.other_names}):
                self._exclude_clinic(clinic, event.keeps_contributions)
            if self._departures.has_last_copy(name):
                return
        if name in self._state.keys.get("clinic", ()) or name not in self._completed_revocations:
            self._revoke_node(name, event.keeps_contributions)
        self._effects.append(events.Recorded([self._completed_revocations.pop(name)]))

    def _exclude_clinic(self, name: str, keeps_contributions: bool) -> None:
        fleet = self._fleet
        if self._state.excluded_clinics.get(name) != keeps_contributions:
            record = ClinicExcluded(clinic=name, keeps_contributions=keeps_contributions)
            self._context.outbox.append_record(record)
            is_answering = fleet.can_send_copies(name)
            if name in fleet.members:
                self._set_liveness(name, False)
            fleet.revocations[name] = PendingRevocation(keeps_contributions, is_answering)
            self._announce_exclusions([name], fleet.members)

    def _announce_exclusions(self, names: Iterable[str], recipients: Iterable[str]) -> None:
        keys = tuple(sorted(key for name in names for key in self._state.get_keys("clinic", name)))
        for recipient in recipients if keys else ():
            self._context.outbox.send_message(recipient, control.KeysExcluded(keys))

    def _complete_departures(self) -> None:
        for name in self._departures.list_departing_clinics():
            if self._departures.has_last_copy(name):
                self._effects += self._departures.request_verifications(name)
            elif name in self._state.excluded_clinics:
                self._revoke_node(name, self._state.excluded_clinics[name])
            else:
                # Its unmerged contributions have no known copy, but one may still return.
                self._apply_revocation(departures.create_revocation(self._state, name, "left", True))

    def _revoke_node(self, name: str, keeps_contributions: bool) -> None:
        record = departures.create_revocation(self._state, name, "revoked", keeps_contributions)
        self._completed_revocations[name] = self._state.sequence + 1, record
        self._apply_revocation(record)

    def _apply_revocation(self, record: NodeRevoked) -> None:
        name = record.name
        departures.commit_revocation(self._context, record)
        if record.role == "clinic":
            self._fleet.revocations.pop(name, None)
        if record.role == "clinic" and (member := self._fleet.members.get(name)):
            self._disconnect_clinic(name)
            self._context.holdings.forget_clinic(name)
            self._context.heads.follow_experts(member, set())
            self._context.selections.latest.pop(name, None)
            member.is_leaving, member.usage, member.example_counts = False, {}, {}

    def _check_experts(self, experts: Iterable[int], *, allows_shared: bool = True) -> None:
        versions = self._state.versions
        for expert in experts:
            if expert not in versions or (expert < 0 and not allows_shared):
                raise RefusalError("unknown_expert", f"expert {expert} does not exist")

    def _handle_intent(self, member: Member, intent: control.Intent) -> None:
        self._check_experts(
            [*intent.example_counts, *intent.followed, *(intent.next_experts or ()), *(intent.usage or ())],
            allows_shared=False,
        )
        if intent.usage is not None:
            member.usage = intent.usage
        self._context.selections.add_intent(member, intent)
        self._context.authors.add_forecast(member, intent)
        has_notes = member.health and member.health.is_training and member.health.note_count
        # A selection that has failed has neither counts nor usage.
        if has_notes and (intent.example_counts or intent.usage is not None):
            self._record_trainer(member.name, bool(intent.example_counts and member.usage))
        current = self._scheduler.round
        if current is None or current.number != intent.round:
            return
        member.intent_round, member.example_counts = intent.round, intent.example_counts
        self._context.heads.follow_experts(
            member, {*intent.example_counts, *intent.followed, *self._state.followed.get(member.name, ())}
        )
        self._context.heads.send_pending(member.name)
        current.handle_intent(member, intent)

    def _handle_decided_contribution(self, clinic: str, message: control.Declare, is_saved: bool) -> None:
        if is_saved:
            self._record_saves([clinic])
        if self._scheduler.round:
            self._scheduler.round.handle_decided_contribution(clinic, message, is_saved)

    def _handle_saved_group(self, lineage: int, authors: list[str]) -> None:
        self._record_saves(authors)
        if self._scheduler.round:
            self._scheduler.round.handle_saved_group(lineage, authors)

    def _record_saves(self, authors: Iterable[str]) -> None:
        round_number = self._state.round_number
        for member in map(self._fleet.members.__getitem__, authors):
            member.saved_round, member.is_stalled = round_number, False
