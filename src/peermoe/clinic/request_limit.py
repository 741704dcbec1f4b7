"""A clinic's end of the coordinator's token bucket. No I/O.

A round's own messages always pass. Every other message spends tokens, which the clinic draws in advance:
bytes that the coordinator refuses have already crossed the wire.
"""

from collections import Counter
from collections.abc import Hashable

from peermoe.ledger.records import MAX_STALENESS
from peermoe.protocol import control

# Upper estimates of IP-level bytes, with the answer. The coordinator's meter corrects their error.
MESSAGE_BYTES = 400
HEAD_BYTES = 400
_DECLARATION_BYTES = 2000
# In a backlog, which shares its frames and its commit, on a base that has already been refused.
_REFUSED_DECLARATION_BYTES = 1000
# At or below this balance, declarations that will probably be refused wait for more tokens.
_RESERVE_BYTES = 3 * _DECLARATION_BYTES
_MAX_TRACKED_COUNT = 4096


class RequestLimit:
    def __init__(self) -> None:
        self._balance = 0
        self._grant_bytes = 0
        self._is_requesting = self._is_denied = False
        self._waiting: dict[Hashable, control.ClinicMessage] = {}
        # Fixed when a message starts to wait, so that the backlog spends all of the grant that it requested.
        self._backlog_costs: dict[Hashable, int] = {}
        self._refused_bases: set[tuple[int, int, str]] = set()
        self._sent: set[control.Held | control.Withdraw] = set()
        # expert -> the last round whose reserve has paid for a query for its holders
        self._query_rounds: dict[int, int] = {}
        # The names of the session's last admitted `Unreachable`.
        self._unreachable_names: set[str] = set()
        # expert -> the number below which a base is probably stale
        self._min_bases = Counter[int]()

    @property
    def has_tokens(self) -> bool:
        return self._balance > 0

    @property
    def is_exhausted(self) -> bool:
        return self._is_denied and self._balance <= 0

    def start_session(self) -> None:
        """Senders repeat their unanswered messages in a new session."""
        self._is_requesting = self._is_denied = False
        self._waiting.clear()
        self._backlog_costs.clear()
        self._sent.clear()
        self._unreachable_names.clear()

    def spend_bytes(self, byte_count: int) -> None:
        self._balance -= byte_count

    def record_refusal(self, refusal: control.Refusal) -> None:
        # A refusal with a `sequence` concerns one delta, not its base.
        if self._waiting and refusal.code != "catching_up" and not refusal.sequence:
            self._refused_bases.add(_get_base(refusal.declaration))
        if refusal.code == "stale_base" and refusal.declaration.is_external and not refusal.sequence:
            self._min_bases |= Counter({refusal.declaration.expert: refusal.declaration.base_version + 1})

    def split_message(self, message: control.ClinicMessage) -> list[control.ClinicMessage]:
        """Without tokens, the new names of an `Unreachable` must not delay the retraction of old ones."""
        if isinstance(message, control.Unreachable) and not self.has_tokens:
            remaining = control.Unreachable(tuple(n for n in message.names if n in self._unreachable_names))
            if remaining != message and self._is_retraction(remaining):
                return [remaining, message]
        return [message]

    def admit_message(self, message: control.ClinicMessage) -> bool:
        """Return whether to send `message` now. Otherwise `add_tokens` may return it later."""
        if isinstance(message, control.Served):
            self._min_bases |= Counter(
                {expert: number - MAX_STALENESS for expert, number in message.versions.items()}
            )
        key, byte_count = _get_key(message), self._estimate_bytes(message)
        if isinstance(message, control.Declare) and message.round is not None:
            expert = message.declaration.expert
            is_blocked = key in self._waiting or (byte_count > 0 and self._balance <= 0)
            if is_blocked and self._query_rounds.get(expert) != message.round:
                # The round awaits it, and tokens may follow only once the round has closed.
                self._query_rounds[expert] = message.round
                self._waiting.pop(key, None)
                self._backlog_costs.pop(key, None)
                return True
        # A retraction may overdraw the balance, at most once for each name of a report that had tokens.
        if is_retraction := self._is_retraction(message):
            self._waiting.pop(key, None)
        if key not in self._waiting and (
            byte_count == 0 or self._balance > self._compute_reserve(message) or is_retraction
        ):
            self._balance -= self._backlog_costs.pop(key, byte_count)
            if isinstance(message, control.Unreachable):
                self._unreachable_names = set(message.names)
            return True
        # A late repeat of Held could overtake the report of the blob's loss, and a query would be outdated.
        is_dropped = isinstance(message, control.Held) or (
            self._is_denied and isinstance(message, control.RequestHeads)
        )
        if not is_dropped:
            self._waiting[key] = message
        if isinstance(message, control.Declare) and _get_base(message.declaration) in self._refused_bases:
            self._backlog_costs[key] = min(byte_count, _REFUSED_DECLARATION_BYTES)
        return False

    def should_request_tokens(self) -> bool:
        """True once for each request. It comes early, so that a steady client never waits for tokens."""
        if self._is_requesting or self._balance > self._grant_bytes // 2:
            return False
        self._is_requesting = True
        return True

    def count_waiting_bytes(self) -> int:
        return sum(
            self._backlog_costs.get(key, self._estimate_bytes(message))
            for key, message in self._waiting.items()
            if isinstance(message, control.Declare)
        )

    def add_tokens(self, byte_count: int) -> list[control.ClinicMessage]:
        """Return the messages that waited, to be admitted again."""
        self._is_requesting = self._is_denied = byte_count == 0
        self._balance += byte_count
        self._grant_bytes = byte_count or self._grant_bytes
        waiting, self._waiting = self._waiting, {}
        if not waiting or len(self._refused_bases) > _MAX_TRACKED_COUNT:
            self._refused_bases.clear()
        return list(waiting.values())

    def _compute_reserve(self, message: control.ClinicMessage) -> int:
        """Return the balance that `message` leaves for deltas on valid bases."""
        if not (isinstance(message, control.Declare) and message.round is None):
            return 0
        is_recent = message.declaration.base_version >= self._min_bases[message.declaration.expert]
        return 0 if is_recent else min(_RESERVE_BYTES, self._grant_bytes // 2)

    def _is_retraction(self, message: control.ClinicMessage) -> bool:
        return isinstance(message, control.Unreachable) and set(message.names) < self._unreachable_names

    def _estimate_bytes(self, message: control.ClinicMessage) -> int:
        match message:
            case control.RequestHeads():
                return MESSAGE_BYTES + HEAD_BYTES * len(message.experts)
            case control.Unreachable():
                return MESSAGE_BYTES + sum(map(len, message.names))
            case control.Problem():
                return MESSAGE_BYTES + len(message.message)
            case control.Declare() if message.needs_holders:
                return _DECLARATION_BYTES
            case control.Held() | control.Withdraw():
                if message in self._sent:
                    return MESSAGE_BYTES
                if len(self._sent) == _MAX_TRACKED_COUNT:
                    self._sent.clear()
                self._sent.add(message)
            case control.Lost():
                # The coordinator drops these reports, so that of a repaired copy is not a repeat.
                pins = set(message.pins)
                self._sent -= {
                    sent for sent in self._sent if isinstance(sent, control.Held) and sent.pin in pins
                }
        return 0


def _get_base(declaration: control.Declaration) -> tuple[int, int, str]:
    return declaration.expert, declaration.base_version, declaration.base_digest


def _get_key(message: control.ClinicMessage) -> Hashable:
    """A newer message replaces a waiting one with its key, which bounds the queue and keeps the order."""
    match message:
        case control.Declare():
            return message.declaration
        case control.Problem():
            return message.code
        case control.RequestHeads() | control.Unreachable():
            return type(message)
        case control.Withdraw():
            return message
    return None
