"""Turns an author's declaration and two holders' reports into a saved contribution."""

from collections import defaultdict
from collections.abc import Callable

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.errors import RefusalError
from peermoe.ledger.records import ContributionSaved, format_contribution_id
from peermoe.ledger.state import Pending
from peermoe.protocol.control import Declaration, Declare, Holders, Receipt, Refusal

# Looks up an identity in the committed history up to a sequence. Raises RefusalError if that part of the
# history is not available yet.
HistoryLookup = Callable[[str, int], tuple[int, ContributionSaved] | None]


def get_pending_pin(pending: Pending) -> Pin:
    record = pending.record
    return Pin(record.expert, record.base_version, record.digest, record.clinic)


class SaveTracker:
    def __init__(
        self, context: Context, lookup_history: HistoryLookup, on_settled: Callable[[str, int, bool], None]
    ) -> None:
        """`on_settled(clinic, expert, is_saved)` follows each save or refusal."""
        self._context = context
        self._state = context.state
        self._lookup_history = lookup_history
        self._on_settled = on_settled
        self._declarations: dict[str, dict[Pin, Declaration]] = defaultdict(dict)

    def handle_declare(self, clinic: str, message: Declare) -> None:
        declaration = message.declaration
        pin = declaration.get_pin(clinic)
        if self._answer_if_settled(pin, declaration):
            return
        if message.is_fsynced:
            self._declarations[clinic][pin] = declaration
            self._context.holdings.add_report(clinic, pin, 0.0)
            self.try_save(pin)
            if pin not in self._declarations[clinic]:
                return
        if message.needs_holders:
            lineage = self._state.get_lineage(clinic, pin.expert)
            # A peer that already holds the blob streams it on, so the author need not upload it again.
            holding = self._context.fleet.list_peers(self._context.holdings.list_contribution_holders(pin))
            ranked = self._context.placement.rank_holders(clinic, lineage)
            others = self._context.placement.choose_peers(2, {clinic, *(peer.name for peer in ranked)})
            candidates = dict.fromkeys([*holding[:1], *ranked, *self._context.fleet.list_peers(others)])
            self._context.outbox.send_message(clinic, Holders(declaration, list(candidates)))

    def forget_clinic(self, clinic: str) -> None:
        self._declarations.pop(clinic, None)

    def try_save(self, pin: Pin) -> None:
        declaration = self._declarations[pin.clinic].get(pin) if pin.clinic in self._declarations else None
        if declaration is None:
            return
        holders = tuple(self._context.holdings.list_contribution_holders(pin)[:2])
        if len(holders) < 2 or self._answer_if_settled(pin, declaration):
            return
        reports = self._context.holdings.get_reports(pin)
        record = ContributionSaved(
            contribution_id=format_contribution_id(pin.clinic, pin.expert, pin.base_version),
            clinic=pin.clinic,
            expert=pin.expert,
            lineage=self._state.get_lineage(pin.clinic, pin.expert),
            base_version=pin.base_version,
            base_digest=declaration.base_digest,
            digest=pin.digest,
            holders=holders,
            example_count=declaration.example_count,
            is_external=declaration.is_external,
            norm=max(reports[holder] for holder in holders),
        )
        self._send_receipt(pin, self._context.outbox.append_record(record), record, record.is_external)

    def _answer_if_settled(self, pin: Pin, declaration: Declaration) -> bool:
        """Send the receipt or the refusal if the ledger already decides the declaration."""
        try:
            if saved := self._find_saved(pin):
                if saved[1].digest != pin.digest:
                    message = f"{saved[1].contribution_id} is already saved with digest {saved[1].digest}"
                    raise RefusalError("conflicting_contribution", message)
                self._send_receipt(pin, *saved, True)
                return True
            lineage = self._state.get_lineage(pin.clinic, pin.expert)
            self._state.check_base(lineage, pin.base_version, declaration.base_digest)
        except RefusalError as error:
            if self._declarations[pin.clinic].get(pin) == declaration:
                del self._declarations[pin.clinic][pin]
            fleet = self._context.fleet
            fleet.record_problem(fleet.members[pin.clinic], self._state.round_number, error.code, str(error))
            self._context.outbox.require_commit()
            self._context.outbox.send_message(pin.clinic, Refusal(declaration, error.code, str(error)))
            self._on_settled(pin.clinic, pin.expert, False)
            return True
        return False

    def _find_saved(self, pin: Pin) -> tuple[int, ContributionSaved] | None:
        is_used = self._state.is_identity_used(pin.clinic, pin.expert, pin.base_version)
        if is_used is False:
            return None
        if pending := self._state.find_pending(pin.clinic, pin.expert, pin.base_version):
            return pending.sequence, pending.record
        # No save on a base follows the record that pruned the base from the state.
        horizon = self._state.sequence if is_used else self._state.pruned_sequences[pin.expert]
        return self._lookup_history(format_contribution_id(pin.clinic, pin.expert, pin.base_version), horizon)

    def _send_receipt(self, pin: Pin, sequence: int, record: ContributionSaved, is_awaited: bool) -> None:
        self._declarations[pin.clinic].pop(pin, None)
        self._context.outbox.send_message(pin.clinic, Receipt(pin, record.holders, sequence, is_awaited))
        self._on_settled(pin.clinic, pin.expert, True)
