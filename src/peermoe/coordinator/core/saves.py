"""Turns an author's declaration and two holders' reports into a saved contribution.

In a large round, most saves take the shorter path of `complete_saves.py`.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.complete_saves import round_norm, save_complete_contributions
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.group_buffer import BufferedGroup, GroupBuffer, SavingRound, intern_value
from peermoe.coordinator.core.holdings import Reports
from peermoe.coordinator.core.keepers import (
    Keepers,
    choose_masked_holders,
    list_live_keepers,
    survives_one_failure,
)
from peermoe.errors import RefusalError
from peermoe.ledger.delta_history import DeltaSave, NumberedRecords, find_delta_save, find_misnumbered_save
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import ContributionRefused, ContributionSaved, Masking, format_contribution_id
from peermoe.ledger.save_groups import get_group_key
from peermoe.ledger.seals import describe_masking_violation
from peermoe.ledger.state import RuleViolationError
from peermoe.masking.norms import estimate_norms, verify_norm
from peermoe.masking.shares import ALL_SEEDS, get_key_hint, list_envelope_seeds
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import Declaration, Declare, Held, HeldGroup, Holders, Receipt, Refusal

# Status reports this many consecutive refusals of a trainer's contributions to one expert.
_MIN_REPORTED_REFUSAL_COUNT = 3
# Of the buffered declarations in one flush. A large fleet's pause between flushes is longer too.
_MAX_FLUSHED_COUNT = 1500


def get_pending_pin(pending: Pending) -> Pin:
    record = pending.record
    return Pin(record.expert, record.base_version, record.digest, record.clinic)


class _Save(NamedTuple):
    record: ContributionSaved
    pin: Pin
    message: Declare
    # Whether its confirmed copies may not survive a further failure.
    is_exposed: bool


class SaveTracker:
    def __init__(
        self,
        context: Context,
        on_decided: Callable[[str, Declare, bool], None],
        on_group_saved: Callable[[int, list[str]], None],
        is_folding: Callable[[int], bool],
    ) -> None:
        """`on_decided(clinic, message, is_saved)` follows each save or refusal, except that
        `on_group_saved(lineage, authors)` follows a group's saves on the head for the open round."""
        self._context = context
        self._state = context.state
        self._holdings = context.holdings
        self._on_decided = on_decided
        self._on_group_saved = on_group_saved
        self._is_folding = is_folding
        self._declarations: dict[str, dict[Pin, Declare]] = defaultdict(dict)
        # Those that the next flush may be able to save.
        self._candidates: dict[Pin, Reports] = {}
        self._buffer = GroupBuffer(context, self._handle_buffered_group)
        # A history that ends before the last revocation would show a retired save as valid.
        self._revoked_sequence = 0
        # By clinic and expert, since its last save.
        self._refusal_counts = Counter[tuple[str, int]]()

    def handle_declare(self, clinic: str, message: Declare) -> None:
        if masking := message.declaration.masking:
            is_ordinary = message.is_fsynced and not message.needs_holders and self._has_live_shares(masking)
            if self._buffer.add_declaration(clinic, message, is_ordinary):
                return
        self._add_declaration(clinic, message)

    def _has_live_shares(self, masking: Masking) -> bool:
        names = masking.key_holders[:SHARE_COUNT]
        return len(names) == SHARE_COUNT and self._context.fleet.absent_names.isdisjoint(names)

    def _handle_buffered_group(self, group: BufferedGroup) -> None:
        for clinic, message in group.declarations.items():
            self._add_declaration(clinic, message)
        for holder, messages in group.reports.items():
            for reports in messages:
                self._add_group(holder, reports)

    def _add_declaration(self, clinic: str, message: Declare) -> None:
        declaration = message.declaration
        pin = declaration.get_pin(clinic)
        if self._answer_if_decided(pin, message):
            return
        declarations = self._declarations[clinic]
        if declaration.masking:
            # The author may have masked the same delta again, for other holders.
            for other in list(declarations):
                is_same = other.expert == pin.expert and other.base_version == pin.base_version
                if is_same and declarations[other].declaration.masking:
                    del declarations[other]
        elif self._refuse_late_work(pin, message):
            return
        is_complete = declaration.masking and self._has_live_shares(declaration.masking)
        needs_holders = message.needs_holders or (not is_complete and self._lacks_shares(pin, message))
        if message.is_fsynced:
            reports = self._holdings.add_report(clinic, pin, 0.0)
            pin = pin if reports is None else reports.pin
            declarations[pin] = message
            if reports and len(reports) > 2:
                if needs_holders:
                    self._save_contributions([reports])
                    needs_holders = pin in declarations
                else:
                    self._candidates[pin] = reports
        if needs_holders:
            self._send_holders(pin, message)

    def handle_held(self, clinic: str, held: Held) -> None:
        if held.sketch:
            # The buffer would wait for this report.
            self._buffer.release_author(held.pin.clinic, held.pin.expert)
        if reports := self._holdings.add_report(
            clinic, held.pin, held.norm, held.access_key, held.size, held.known_seeds
        ):
            if held.sketch:
                reports.sketches[held.known_seeds] = held.sketch
            if len(reports) >= 2:
                self._candidates[reports.pin] = reports

    def handle_group(self, holder: str, group: HeldGroup) -> None:
        if not self._buffer.add_reports(holder, group):
            self._add_group(holder, group)

    def _add_group(self, holder: str, group: HeldGroup) -> None:
        for reports in self._holdings.add_group(holder, group):
            if len(reports) > 2 or (len(reports) == 2 and reports.pin.clinic not in reports):
                self._candidates[reports.pin] = reports

    def handle_lost(self, clinic: str, pins: list[Pin]) -> None:
        self._release_messages(clinic, pins)
        self._holdings.remove_reports(clinic, pins)

    def handle_discarded(self, clinic: str, pins: list[Pin]) -> None:
        self._release_messages(clinic, pins)
        self._holdings.handle_discarded(clinic, pins)

    def _release_messages(self, clinic: str, pins: list[Pin]) -> None:
        """The clinic's earlier reports of `pins`, also those of its own copies, must not follow."""
        if any(pin.clinic for pin in pins):
            self._buffer.release_holder(clinic)
        for expert in sorted(
            {pin.expert for pin in pins if pin.clinic == clinic} & self._state.versions.keys()
        ):
            self._buffer.release_author(clinic, expert)

    def handle_return(self, holder: str) -> None:
        """Its reports count again."""
        for pin in self._holdings.pins_by_clinic[holder]:
            if pin.clinic:
                self._candidates[pin] = self._holdings.get_reports(pin)

    def replace_holders(self, clinic: str, expert: int) -> None:
        """A holder has failed, perhaps between its answer to the author and its report."""
        self._buffer.release_author(clinic, expert)
        for pin, message in self._declarations[clinic].items():
            if pin.expert == expert:
                self._send_holders(pin, message)

    def forget_clinic(self, clinic: str) -> None:
        if clinic not in self._state.joined_sequences:
            self._revoked_sequence = self._state.sequence
        self._declarations.pop(clinic, None)
        self._buffer.forget_clinic(clinic)
        self._context.keys.forget_session(clinic)

    def save_contributions(self, current: SavingRound | None) -> bool:
        """Return whether due groups are left for the next flush, so that this one blocks no timer."""
        groups = self._buffer.list_due_groups(current)[::-1]
        remaining_count = max(_MAX_FLUSHED_COUNT, len(self._context.fleet.members))
        while groups and remaining_count > 0:
            remaining_count -= len(groups[-1].declarations)
            self._save_complete_contributions(groups[-1])
            self._buffer.release_group(groups.pop())
        candidates, self._candidates = self._candidates, {}
        self._save_contributions(candidates.values())
        return bool(groups)

    def _save_complete_contributions(self, group: BufferedGroup) -> None:
        is_open = group.lineage in self._state.lineages and not self._is_folding(group.lineage)
        if is_open and (authors := save_complete_contributions(self._context, group, self._is_redeclared)):
            expert = self._state.lineages[group.lineage].expert
            for author in authors if self._refusal_counts else ():
                self._refusal_counts.pop((author, expert), None)
            self._on_group_saved(group.lineage, authors)

    def _is_redeclared(self, pin: Pin) -> bool:
        waiting = self._declarations.get(pin.clinic)
        return any(other.expert == pin.expert for other in waiting) if waiting else False

    def _save_contributions(self, candidates: Iterable[Reports]) -> None:
        declared = [
            (reports, message)
            for reports in candidates
            if (waiting := self._declarations.get(reports.pin.clinic))
            and (message := waiting.get(reports.pin))
        ]
        estimates = estimate_norms([reports.sketches for reports, _ in declared]) if declared else []
        groups = defaultdict(list)
        for (reports, message), estimate in zip(declared, estimates, strict=True):
            if save := self._create_save(reports, message, estimate):
                if save.record.is_external:
                    # The next candidate may be the same delta at another clinic.
                    self._append_saves([save])
                else:
                    groups[get_group_key(save.record)].append(save)
        for saves in groups.values():
            self._append_saves(saves)

    def _create_save(self, reports: Reports, message: Declare, estimate: float | None) -> _Save | None:
        pin, declaration, fleet = reports.pin, message.declaration, self._context.fleet
        # Lookups with the fleet's own object of the name compare no characters.
        author, masking, norm = fleet.members[pin.clinic].name, declaration.masking, reports.norm
        lineage = self._state.get_lineage(author, pin.expert)
        if masking:
            # During a fold, the author repeats its declaration, which the fold's outcome then decides.
            if estimate is None or self._is_folding(lineage):
                return None
            holders, is_exposed = self._choose_keepers(reports, message)
        elif declaration.is_external and fleet.now < self._context.draining_until:
            # The author repeats its declaration. Otherwise API clients could keep a replacement waiting.
            return None
        else:
            holders = fleet.domains.choose_holders(self._holdings.list_contribution_holders(pin))
            is_exposed = any(fleet.members[name].is_leaving for name in holders)
        # The ledger's own rules repeat every check that applies to a trainer's contribution.
        if len(holders) < 2 or (declaration.is_external and self._answer_if_decided(pin, message)):
            return None
        if masking and estimate is not None:
            try:
                norm = verify_norm(declaration.norm, masking.unit, estimate)
            except RefusalError as error:
                self._report_refusal(pin, declaration, error)
                self._send_refusal(
                    pin, message, Refusal(declaration, error.code, str(error), 0, message.number)
                )
                return None
        record = ContributionSaved(
            contribution_id=format_contribution_id(author, pin.expert, pin.base_version),
            clinic=author,
            expert=pin.expert,
            lineage=lineage,
            base_version=pin.base_version,
            base_digest=intern_value(declaration.base_digest),
            digest=pin.digest,
            holders=holders,
            example_count=declaration.example_count,
            is_external=declaration.is_external,
            norm=round_norm(norm),
            masking=intern_value(masking),
        )
        return _Save(record, pin, message, is_exposed)

    def _choose_keepers(self, reports: Reports, message: Declare) -> tuple[tuple[str, ...], bool]:
        """Return the holders of record, if any, and `is_exposed`."""
        fleet, pin = self._context.fleet, reports.pin
        keepers = list_live_keepers(fleet, reports, pin.clinic)
        is_protected = survives_one_failure(keepers, fleet.domains.get_domain)
        # The author repeats its declaration, and is asked for a third envelope once the key is known.
        if not is_protected and (
            fleet.domains.awaits_share_key(pin.clinic)
            or not self._has_enough_envelopes(pin, message, keepers)
        ):
            return (), False
        is_exposed = not is_protected or any(
            (member := fleet.members[name]).is_leaving or not member.is_live for name in keepers
        )
        return fleet.domains.choose_holders(choose_masked_holders(fleet, keepers, pin.clinic)), is_exposed

    def _append_saves(self, saves: Sequence[_Save]) -> None:
        try:
            first_sequence = self._context.outbox.append_saves([save.record for save in saves])
        except RuleViolationError:
            if len(saves) > 1:
                for save in saves:
                    self._append_saves([save])
            elif not self._answer_if_decided(saves[0].pin, saves[0].message):
                raise
            return
        for sequence, (record, pin, message, is_exposed) in enumerate(saves, first_sequence):
            if is_exposed:
                self._holdings.exposed_saves.append(record)
            self._send_receipt(pin, message, sequence, record, record.is_external)

    def _refuse_late_work(self, pin: Pin, message: Declare) -> bool:
        """A trainer's update that has had no assignment needs the authors for a batch too."""
        declaration = message.declaration
        if declaration.is_external or message.is_fsynced:
            return False
        lineage = self._state.get_lineage(pin.clinic, pin.expert)
        if not self._state.genesis.is_masked or self._context.authors.accepts_late_work(lineage):
            return False
        reason = f"too few clinics train lineage {lineage} for a batch"
        self._send_refusal(pin, message, Refusal(declaration, "unassigned", reason))
        return True

    def _send_holders(self, pin: Pin, message: Declare) -> None:
        fleet, placement = self._context.fleet, self._context.placement
        # A peer that already holds the blob streams it on, so the author need not upload it again.
        holding = self._context.holdings.list_contribution_holders(pin)
        ranked = placement.rank_holders(pin.clinic, self._state.get_lineage(pin.clinic, pin.expert))
        names = [peer.name for peer in ranked]
        others = placement.choose_further_peers(2, names, [pin.clinic])
        names = fleet.domains.spread_names(dict.fromkeys([*holding[:1], *names, *others]))
        is_masked = self._state.genesis.is_masked and not message.declaration.is_external
        candidates = fleet.list_peers(placement.separate_shares(names, pin.clinic) if is_masked else names)
        update = self._context.keys.take_update(pin.clinic, [candidates] if is_masked else ())
        self._context.outbox.send_message(
            pin.clinic,
            Holders(
                message.declaration,
                candidates,
                message.number,
                update.keys,
                self._lacks_shares(pin, message),
                update.domains,
                update.reserve_holders,
            ),
        )

    def _lacks_shares(self, pin: Pin, message: Declare) -> bool:
        """Whether the save would be impossible even if all of its live key holders confirmed it."""
        fleet, masking = self._context.fleet, message.declaration.masking
        if not (masking and masking.key_holders):
            return False
        envelopes = list_envelope_seeds(masking.key_holders)
        live = {name: seeds for name, seeds in envelopes.items() if fleet.is_live(name)}
        if fleet.domains.count_domains(choose_masked_holders(fleet, live, pin.clinic)) < 2:
            return True
        return not self._has_enough_envelopes(pin, message, {pin.clinic: ALL_SEEDS})

    def _has_enough_envelopes(self, pin: Pin, message: Declare, keepers: Keepers) -> bool:
        """Whether the shares that the blob encrypts to current keys make up for what `keepers` lack.

        Two domains hold the blob, so it reaches such a key holder after the loss of either. Without two
        domains besides the author's, no placement both hides the contribution and survives that one's loss.
        """
        domains, share_keys = self._context.fleet.domains, self._state.domains.share_keys
        assert message.declaration.masking
        envelopes = list_envelope_seeds(message.declaration.masking.key_holders).items()
        readable = {
            name: seeds
            for (name, seeds), hint in zip(envelopes, message.key_hints, strict=False)
            if name in share_keys and get_key_hint(share_keys[name]) == hint
        }
        return survives_one_failure({**readable, **keepers}, domains.get_domain) or not (
            domains.list_reserve_holders(pin.clinic)
        )

    def _answer_if_decided(self, pin: Pin, message: Declare) -> bool:
        """Send the receipt or the refusal if the ledger decides the declaration, now or from its history."""
        declaration, state = message.declaration, self._state
        same_delta = None
        try:
            saved = self._find_saved(pin)
            if declaration.is_external and not (saved and saved[1].digest == pin.digest):
                same_delta = self._find_same_delta(pin, declaration.base_digest)
                saved = same_delta[:2] if same_delta and not same_delta.is_revoked else saved
            if declaration.is_external and not same_delta:
                saved = self._find_misnumbered_save(pin, message, saved[1] if saved else None) or saved
            if saved:
                if saved[1].digest != pin.digest:
                    reason = f"{saved[1].contribution_id} is already saved with digest {saved[1].digest}"
                    raise RefusalError("conflicting_contribution", reason)
                if saved[1].base_digest != declaration.base_digest:
                    reason = f"the base of {saved[1].contribution_id} has digest {saved[1].base_digest}"
                    raise RefusalError("forked_base", reason)
                pending = state.find_pending(pin.clinic, pin.expert, pin.base_version)
                if pending and pending.sequence == saved[0] and self._holdings.is_contribution_lost(pending):
                    # The retry has the only copy, so it is uploaded before it gets the receipt.
                    return False
                self._send_receipt(pin, message, *saved, True)
                return True
            lineage = state.get_lineage(pin.clinic, pin.expert)
            state.check_base(lineage, pin.base_version, declaration.base_digest)
            state.check_generation(lineage, declaration.masking)
            self._check_shared_version(declaration.shared_version)
            if violation := describe_masking_violation(
                declaration.masking, pin.clinic, declaration.is_external
            ):
                raise RefusalError("invalid_delta", violation)
        except RefusalError as error:
            if same_delta:
                # This request may have had the receipt before its author was revoked.
                self._send_receipt(pin, message, same_delta.sequence, same_delta.record, True)
                return True
            if not message.needs_record:
                self._report_refusal(pin, declaration, error)
            # Records for a backlog of unknown bases that no client awaits would use up the byte allowance.
            needs_record = (
                message.needs_record if error.code == "unknown_base" else error.code != "catching_up"
            )
            is_recorded = needs_record and self._record_refusal(pin, declaration, error.code)
            refusal = Refusal(
                declaration, error.code, str(error), number=message.number, is_recorded=is_recorded
            )
            self._send_refusal(pin, message, refusal)
            return True
        if declaration.is_external:
            recorded = state.deltas.get_history(pin.expert, declaration.base_digest, pin.digest).refusal
            if recorded and recorded[0] > message.overridden_sequence:
                sequence, record = recorded
                reason = f"record {sequence} refused this delta at {record.clinic}"
                refusal = Refusal(declaration, record.code, reason, sequence, message.number)
                self._send_refusal(pin, message, refusal)
                return True
        return False

    def _find_misnumbered_save(
        self, pin: Pin, message: Declare, saved: ContributionSaved | None
    ) -> tuple[int, ContributionSaved] | None:
        """A 409 would deny the save of a delta whose retry has a wrong `base_version`."""
        state, base_digest = self._state, message.declaration.base_digest
        is_known = 0 <= pin.base_version <= state.last_numbers[pin.expert]
        # No client receives an `unknown_base` for a declaration without `needs_record`.
        if (saved and saved.base_digest == base_digest) or not (is_known or message.needs_record):
            return None
        return find_misnumbered_save(
            state, self._list_records, pin.expert, pin.base_version, base_digest, pin.digest
        )

    def _check_shared_version(self, version: int | None) -> None:
        """A trainer may load its base after a rollback, and the shared parts before it."""
        if version is not None and version < self._state.lineages[SHARED].min_base_version:
            raise RefusalError("stale_base", f"a rollback has withdrawn version {version} of expert shared")

    def _report_refusal(self, pin: Pin, declaration: Declaration, error: RefusalError) -> None:
        fleet, code, reason = self._context.fleet, error.code, str(error)
        if not declaration.is_external and code != "catching_up":
            self._refusal_counts[pin.clinic, pin.expert] += 1
            if (count := self._refusal_counts[pin.clinic, pin.expert]) >= _MIN_REPORTED_REFUSAL_COUNT:
                reason = (
                    f"its last {count} contributions to expert {pin.expert} were refused ({code}: {reason})"
                )
                code = "repeatedly_refused"
        fleet.record_problem(fleet.members[pin.clinic], self._state.round_number, code, reason)

    def _record_refusal(self, pin: Pin, declaration: Declaration, code: str) -> bool:
        """Record it if another clinic, or an old disk of this one, could still save the same delta."""
        # Whatever `base_version` is, an earlier request may have had a valid number for `base_digest`.
        bases = self._state.versions[pin.expert].values()
        if not declaration.is_external or all(base.digest != declaration.base_digest for base in bases):
            return False
        record = ContributionRefused(
            clinic=pin.clinic,
            expert=pin.expert,
            base_digest=declaration.base_digest,
            digest=pin.digest,
            code=code,
        )
        self._context.outbox.append_record(record)
        return True

    def _send_refusal(self, pin: Pin, message: Declare, refusal: Refusal) -> None:
        waiting = self._declarations[pin.clinic].get(pin)
        if waiting and waiting.declaration == refusal.declaration:
            del self._declarations[pin.clinic][pin]
        # `catching_up` claims nothing, and its commits would take the tokens of the awaited history.
        if refusal.code != "catching_up":
            self._context.outbox.require_commit()
        self._context.outbox.send_message(pin.clinic, refusal)
        self._on_decided(pin.clinic, message, False)

    def _find_same_delta(self, pin: Pin, base_digest: str) -> DeltaSave | None:
        return find_delta_save(
            self._state, self._list_records, pin.expert, pin.base_version, base_digest, pin.digest
        )

    def _find_saved(self, pin: Pin) -> tuple[int, ContributionSaved] | None:
        is_used = self._state.is_identity_used(pin.clinic, pin.expert, pin.base_version)
        if is_used is False:
            return None
        if pending := self._state.find_pending(pin.clinic, pin.expert, pin.base_version):
            return pending.sequence, pending.record
        # No save on a base follows the record that pruned the base from the state.
        max_sequence = self._state.sequence if is_used else self._state.pruned_sequences[pin.expert]
        key = format_contribution_id(pin.clinic, pin.expert, pin.base_version)
        return self._context.history.lookup_identity(key, max_sequence)

    def _list_records(self, key: str, max_sequence: int) -> NumberedRecords:
        return self._context.history.list_records(key, max(max_sequence, self._revoked_sequence))

    def _send_receipt(
        self, pin: Pin, message: Declare, sequence: int, record: ContributionSaved, is_awaited: bool
    ) -> None:
        waiting = self._declarations[pin.clinic].get(pin)
        if waiting and waiting.declaration.base_digest == record.base_digest:
            del self._declarations[pin.clinic][pin]
        if self._refusal_counts:
            self._refusal_counts.pop((pin.clinic, pin.expert), None)
        is_original = record.clinic == pin.clinic and record.base_version == pin.base_version
        original_id = None if is_original else record.contribution_id
        base_digest = record.base_digest if record.is_external else None
        self._context.outbox.send_message(
            pin.clinic, Receipt(pin, record.holders, sequence, is_awaited, original_id, base_digest)
        )
        self._on_decided(pin.clinic, message, True)
