"""Collects records, and the messages that may be sent once those records are committed."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

from peermoe.ledger.records import ContributionSaved, OperatorRecord, Record
from peermoe.ledger.state import LedgerState
from peermoe.protocol import control
from peermoe.protocol.control import CoordinatorMessage

# All that an excluded clinic receives. Without heads, it cannot name a new version to its peers.
_HOLDER_TYPES = (
    control.Welcome,
    control.Replicate,
    control.SendShare,
    control.Release,
    control.Discard,
    control.KeysRevoked,
    control.KeysExcluded,
)
# A storage peer takes no part in rounds, and follows no model.
_MODEL_TYPES = (control.Heads, control.RoundOpen, control.RoundClosing, control.Prefetch, control.Approval)


class Output(NamedTuple):
    records: list[Record]
    # If true, a batch must commit before `messages` are sent, even an empty one.
    needs_commit: bool
    messages: dict[str, list[CoordinatorMessage]]


class Outbox:
    """`state` runs ahead of the committed log. Nothing derived from it leaves before the log catches up."""

    def __init__(self, state: LedgerState) -> None:
        self.state = state
        self._records: list[Record] = []
        # Called after each record is applied, except by `append_saves`.
        self.on_record: Callable[[Record], None] = lambda _: None
        # The actor, time and reason of the operator's request that is being handled.
        self.attribution: tuple[str, float, str] | None = None
        self._needs_commit = False
        self._messages: dict[str, list[CoordinatorMessage]] = defaultdict(list)

    def append_record(self, record: Record) -> int:
        if self.attribution and isinstance(record, OperatorRecord):
            record = record.add_attribution(*self.attribution)
        sequence = self.state.apply_record(record)
        self._records.append(record)
        self.on_record(record)
        self._needs_commit = True
        return sequence

    def append_saves(self, saves: Sequence[ContributionSaved]) -> int:
        """Append the saves of one group, and return the first one's sequence."""
        sequence = self.state.apply_saves(saves)
        self._records += saves
        self._needs_commit = True
        return sequence

    def list_records(self, first_sequence: int) -> list[tuple[int, Record]]:
        """Return the records of the next output from `first_sequence` on, each with its sequence."""
        numbered = enumerate(self._records, self.state.sequence - len(self._records) + 1)
        return [pair for pair in numbered if pair[0] >= first_sequence]

    def send_message(self, clinic: str, message: CoordinatorMessage) -> None:
        self._messages[clinic].append(message)

    def require_commit(self) -> None:
        """Prove that no other coordinator has taken over, before an answer that claims an absence."""
        self._needs_commit = True

    def discard_messages(self, clinic: str) -> None:
        self._messages.pop(clinic, None)

    def take_output(self) -> Output:
        for clinic in filter(self._messages.__contains__, self.state.excluded_clinics):
            if messages := [item for item in self._messages.pop(clinic) if type(item) in _HOLDER_TYPES]:
                self._messages[clinic] = messages
        for peer in filter(self._messages.__contains__, sorted(self.state.domains.storage_peers)):
            if messages := [item for item in self._messages.pop(peer) if type(item) not in _MODEL_TYPES]:
                self._messages[peer] = messages
        output = Output(self._records, self._needs_commit, self._messages)
        self._records, self._needs_commit, self._messages = [], False, defaultdict(list)
        return output
