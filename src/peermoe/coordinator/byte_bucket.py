"""The token bucket over every byte to and from the coordinator. No I/O."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from peermoe.errors import RefusalError
from peermoe.protocol.byte_limits import ByteLimits

# Of the allowance. Below this level, repair continues in a network that is too small for optional bytes.
_MIN_REPAIR_SHARE = 1 / 3
# Tokens count only about half of a request's bytes, so about half of the optional bytes remain for restarts.
_MAX_RESTART_SHARE = 0.9


class ByteBucket:
    """Its capacity is P3's limit. The meter drains it, and the close of a round refills it.

    Commits and probes always pass. All other traffic is optional, and stops while a whole round still fits.
    """

    def __init__(
        self,
        get_limits: Callable[[], ByteLimits],
        total_bytes: int,
        now: float,
        used_bytes: int = 0,
        is_round_open: bool = False,
        round_age_s: float = 0.0,
    ) -> None:
        """`total_bytes` is the meter's reading, and `used_bytes` the level that earlier epochs left.

        `round_age_s` is the time since the last round opened.
        """
        self.get_limits = get_limits
        # Returns what the current or the next shared aggregation still needs.
        self.count_expected_bytes: Callable[[], int] = lambda: 0
        self.used_bytes = used_bytes
        # Of history copies that are about to start or in progress.
        self.reserved_bytes = 0
        self._inherited_bytes = used_bytes
        self._total_bytes = total_bytes
        self._refilled_at = self._read_at = now
        self._bytes_before_round = self._carried_bytes = 0
        self._is_round_open = is_round_open
        # The idle time whose probes `used_bytes` includes. After a period, a refill may have removed them.
        self._inherited_idle_s = max(round_age_s, 0) if round_age_s < get_limits().period_s else 0.0
        self._source_bytes: Counter[str] = Counter()
        self._source_bytes_before_round = self._granted_bytes = 0
        self._used_commands: set[str] = set()
        # Of the reserves for tokens and promotions: what `used_bytes` includes, or can no longer be spent.
        self._released_token_bytes = 0

    def record_reading(self, total_bytes: int, now: float) -> None:
        self.spend_bytes(total_bytes - self._total_bytes)
        self._read_at = now
        if not self._is_round_open and now - self._refilled_at > self.get_limits().period_s:
            # No round opens during a pause. An open round has one allowance, however long it lasts.
            self._refill_tokens(0, now)

    def open_round(self) -> None:
        self.used_bytes -= self._carried_bytes
        self._bytes_before_round, self._carried_bytes = self.used_bytes, 0
        self._is_round_open, self._source_bytes_before_round = True, self._count_all_source_bytes()

    def close_round(self, now: float) -> None:
        """The round's optional bytes stay deducted until the next opening, so that P3 holds from one
        opening to the next as well as from one close to the next."""
        round_bytes = self.used_bytes - self._bytes_before_round
        self._refill_tokens(max(round_bytes - self.get_limits().round_bytes, 0), now)

    def spend_bytes(self, byte_count: int, source: str = "", *, is_metered: bool = True) -> None:
        """If `is_metered`, `byte_count` is an estimate, which the next reading replaces."""
        self.used_bytes += byte_count
        self._total_bytes += byte_count if is_metered else 0
        self._source_bytes[source] += byte_count

    def grant_tokens(self, byte_count: int, clinic: str, has_backlog: bool = False) -> None:
        """A clinic with a backlog has no tokens left from before the refill, which frees their reserve."""
        if not self._source_bytes[clinic]:
            self._released_token_bytes += (1 + has_backlog) * self.get_limits().request_bytes
        self._granted_bytes += byte_count
        self.spend_bytes(byte_count, clinic)

    def admit_promotion(self, byte_count: int, clinic: str) -> bool:
        """Spend `byte_count` on the contents of the release that `clinic` is to serve, if that fits.

        The first after a refill has a reserve. Further ones have the precedence of reconnections.
        """
        source = f"promotions of {clinic}"
        if self._has_first_tokens() and not self._source_bytes[source]:
            self._released_token_bytes += self.get_limits().promotion_bytes
        elif byte_count > self.count_reconnect_bytes(source):
            return False
        self.spend_bytes(byte_count, source)
        return True

    @contextmanager
    def admit_command(self, name: str, byte_count: int) -> Iterator[None]:
        """Reserve `byte_count` during an operator's command. Raises RefusalError if the bucket is empty.

        The first command of each `name` after a refill always passes, because it may be urgent.
        """
        is_first = name not in self._used_commands
        if not (is_first or self.allows_repair()):
            raise RefusalError(
                "ledger_unavailable",
                f"the byte allowance has no room for another {name} until the next round, which "
                "`peermoe round open` starts (in a pause, after `peermoe resume`); nothing was changed",
            )
        self._used_commands.add(name)
        self.reserved_bytes += byte_count
        try:
            yield
        except RefusalError as error:
            # After this code the command may have been committed.
            if is_first and error.code != "ledger_unavailable":
                self._used_commands.discard(name)
            raise
        finally:
            self.reserved_bytes -= byte_count

    def get_spent_bytes(self, source: str) -> int:
        return self._source_bytes[source]

    def count_optional_bytes(self) -> int:
        """Return how many more bytes optional traffic may use. The result may be negative."""
        limits = self.get_limits()
        # Idle probes have a reserve, which is not needed for the idle time that has passed.
        if self._is_round_open:
            released_bytes = min(self._bytes_before_round, limits.idle_probe_bytes)
        else:
            idle_share = self._get_elapsed_share(limits.refill_interval_s, self._inherited_idle_s)
            released_bytes = int(limits.idle_probe_bytes * idle_share)
        # A full burst accrues nothing, and `used_bytes` includes the refills that were spent.
        released_bytes += int(limits.burst_refill_bytes * self._get_elapsed_share(limits.period_s))
        released_bytes += self._released_token_bytes
        return limits.optional_bytes + released_bytes - self.used_bytes - self.reserved_bytes

    def count_aggregation_bytes(self, received_bytes: int) -> int:
        """Return what remains for the open round's shared aggregation, which has had `received_bytes`.

        The round's own messages are in `used_bytes`, but have a reserve, so they are not deducted again.
        """
        request_bytes = self._count_all_source_bytes() - self._source_bytes_before_round
        own_bytes = self.used_bytes - self._bytes_before_round - request_bytes - received_bytes
        reserved_bytes = max(min(own_bytes, self.get_limits().round_bytes), 0)
        return self.count_optional_bytes() + reserved_bytes + self._count_released_reconnect_bytes()

    def count_source_bytes(self, source: str, leaves_restarts: bool = False, is_paced: bool = False) -> int:
        """Return what remains for the requests of `source`, after the bytes of a shared aggregation.

        Clinics' requests and history copies also leave `restart_bytes`, or else most of what
        traffic other than tokens has left.

        As much as it has used is withheld for the other sources, so at first it gets at most half of the
        optional bytes. That amount and `reconnect_bytes` fall to 0 over `refill_interval_s`, because a refill
        discards unused bytes. A source that `is_paced` has a low, fixed rate, so it leaves only half of
        `reconnect_bytes`.
        """
        limits, own_bytes = self.get_limits(), self._source_bytes[source]
        elapsed_share = self._get_elapsed_share(limits.refill_interval_s)
        released_bytes = self._count_released_reconnect_bytes()
        withheld_bytes = int(own_bytes * (1 - elapsed_share)) - released_bytes
        if is_paced:
            withheld_bytes = -max(released_bytes, limits.reconnect_bytes // 2)
        expected_bytes = self._count_withheld_aggregation_bytes()
        # Reconnections take precedence over that aggregation, so one amount is withheld for both.
        left_bytes = self.count_optional_bytes() + self._granted_bytes
        min_request_bytes = self._count_min_request_bytes()
        restart_bytes = min(
            limits.restart_bytes, int(_MAX_RESTART_SHARE * max(left_bytes - min_request_bytes, 0))
        )
        withheld_bytes += max(expected_bytes, restart_bytes * leaves_restarts)
        shared_bytes = self.count_optional_bytes() - withheld_bytes
        return self._has_first_tokens() * max(limits.request_bytes - own_bytes, 0) + max(shared_bytes, 0)

    def limit_history_download(self, page_bytes: int, source: str) -> int:
        """Return how much of `page_bytes` a coordinator may use to download the history that it lacks.

        It starts before the clinics have reconnected. Until the epoch's first refill it leaves the bytes of
        their sessions and their minimum of tokens, unless the period is too short to have `restart_bytes`.
        """
        limits = self.get_limits()
        if not (self._inherited_bytes and limits.restart_bytes):
            return page_bytes
        spent_bytes = self.used_bytes - self._inherited_bytes - self._source_bytes[source]
        withheld_bytes = max(limits.epoch_bytes - spent_bytes, 0) + self._count_min_request_bytes()
        withheld_bytes += self._count_withheld_aggregation_bytes()
        return max(min(page_bytes, self.count_optional_bytes() - withheld_bytes), 0)

    def count_reconnect_bytes(self, source: str) -> int:
        """Reconnections take precedence over other optional traffic. One source gets at most half."""
        return self.count_optional_bytes() + self.get_limits().reconnect_bytes - self._source_bytes[source]

    def is_low(self) -> bool:
        """Whether the reconnections after another restart of the coordinators may not be covered."""
        limits = self.get_limits()
        return self.count_optional_bytes() + limits.reconnect_bytes < limits.epoch_bytes

    def allows_repair(self) -> bool:
        """Whether the copies of a holder that is only silent may be replaced."""
        limits = self.get_limits()
        has_optional_bytes = self.count_optional_bytes() + limits.reconnect_bytes // 2 > 0
        used_bytes = self.used_bytes + self.reserved_bytes
        return has_optional_bytes or used_bytes < _MIN_REPAIR_SHARE * limits.allowance_bytes

    def _has_first_tokens(self) -> bool:
        """Each epoch grants them again, which must not use the reserves of the round and the back-off."""
        limits = self.get_limits()
        return self._inherited_bytes <= max(limits.spare_bytes - limits.backoff_bytes, 0)

    def _count_min_request_bytes(self) -> int:
        limits = self.get_limits()
        return 2 * limits.clinic_count * limits.request_bytes

    def _count_withheld_aggregation_bytes(self) -> int:
        # The next opening returns the last round's bytes to the next aggregation.
        earlier_bytes = max(self._carried_bytes, self._inherited_bytes)
        return max(self.count_expected_bytes() - earlier_bytes, 0)

    def _count_released_reconnect_bytes(self) -> int:
        limits = self.get_limits()
        elapsed_share = self._get_elapsed_share(limits.refill_interval_s)
        return int(limits.reconnect_bytes * elapsed_share**2)

    def _count_all_source_bytes(self) -> int:
        """Metered traffic has no source."""
        return self._source_bytes.total() - self._source_bytes[""]

    def _get_elapsed_share(self, duration_s: float, added_s: float = 0.0) -> float:
        return min((self._read_at - self._refilled_at + added_s) / duration_s, 1)

    def _refill_tokens(self, carried_bytes: int, now: float) -> None:
        self.used_bytes = self._carried_bytes = carried_bytes
        self._bytes_before_round, self._refilled_at = 0, now
        self._inherited_bytes, self._is_round_open = 0, False
        self._source_bytes.clear()
        self._used_commands.clear()
        self._granted_bytes = 0
        self._released_token_bytes, self._inherited_idle_s = 0, 0.0
