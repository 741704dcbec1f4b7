"""Keeps the bytes on the coordinators' connections within the allowance. See docs/protocol.md.

A sender pays tokens for each byte, and waits while it has none. Tokens have two sources: each clinic's bucket
fills at a fixed rate, and the active coordinator gets grants, which the ledger counts. The ends of a
connection pass tokens to each other, which creates none, and a new process starts without any.
"""

import asyncio
import bisect
import enum
import math
from collections import deque
from typing import Final, Protocol

from peermoe.transport.allowance import (
    DIAL_BYTES,
    HANDSHAKE_BYTES,
    PROBE_BYTES,
    RECONNECTION_BYTES,
    STORAGE_SCALE,
    WRITE_BYTES,
    Allowance,
)
from peermoe.transport.frames import HEADER, Kind

_ETHERNET_SEGMENT_BYTES: Final = 1448

# A bucket keeps this share of its capacity for reconnections and control frames. A clinic's keeps at most the
# first value, and a coordinator's the second for each clinic.
_RESERVE_SHARE, _MAX_RESERVE_BYTES, _MAX_COORDINATOR_RESERVE_BYTES = 0.6, 44 << 10, 8 << 10
# Of the reserve. The gap keeps two buckets from passing the same tokens back and forth.
_LOW_SHARE: Final = 0.75
# A ledger backlog leaves this share of a round's grant to the control frames. The shared parts may need it.
_ROUND_CONTROL_SHARE: Final = 0.1
# A longer queue of frames, such as a ledger backlog, has the priority of bulk data.
_MAX_CONTROL_BYTES: Final = 64 << 10
# A new session repeats only what is still needed, so it replaces a longer queue.
_MAX_FRAME_COUNT: Final = 4096
# Smaller fragments and transfers of tokens would be mostly headers.
_MIN_CHUNK_BYTES: Final = 1500
# A coordinator's call pays for an answer up to this size, which therefore never waits.
_MAX_ANSWER_BYTES: Final = 64
_ANSWER_COST: Final = HEADER.size + _MAX_ANSWER_BYTES + WRITE_BYTES
# A new certificate yields this share of an allowance, on a logarithmic scale of its age between these values.
_CERTIFICATE_SHARE: Final = 0.11
_MIN_CERTIFICATE_AGE_S, _MAX_CERTIFICATE_AGE_S = 2.0, 600.0
# Of the refill: what each kind of optional work may use without spare tokens.
_TURN_SHARE: Final = 0.15
# See `wait_for_tokens`.
URGENT_RANK: Final = -2


class Priority(enum.IntEnum):
    """Each level leaves more tokens in the bucket than the one before it."""

    CONTROL = 0
    BULK = 1
    # Refills the peer's bucket.
    REFILL = 2
    # Not an answer to a request: the rest of a round's grant, or the cost of an optional message's answer.
    PAYMENT = 3


class Sender(Protocol):
    def add_frame(self, kind: int, body: bytes = b"", frame_id: int = 0, priority: int = 0) -> None: ...

    def count_bulk_bytes(self) -> int: ...

    def resume_writing(self) -> None: ...


class ByteLimiter:
    """One process's token bucket. That of a coordinator has no refill rate, and needs `set_fleet_size`."""

    def __init__(self, allowance: Allowance, *, is_clinic: bool, certificate_age_s: float = math.inf) -> None:
        self.is_clinic = is_clinic
        # The minimum of a clinic's `count_tokens(Priority.CONTROL)` since this was last assigned.
        self.lowest_level = -math.inf
        self._loop = asyncio.get_running_loop()
        self._level = self._round_level = self._round_capacity = 0.0
        self.clinic_count = self._coordinator_count = 1
        self._storage_count = 0
        self._set_allowance(allowance)
        self._refilled_at = self._loop.time()
        self._issued_at = self._refilled_at - certificate_age_s
        self._accounts: dict[Account, None] = {}
        # Those whose sender waits for tokens, and those that have no request for a refill at their peer.
        self._blocked: dict[Account, None] = {}
        self._refillable: dict[Account, None] = {}
        # The bytes that each peer has requested.
        self._requests: dict[Priority, dict[Account, int]] = {priority: {} for priority in Priority}
        self._waiters: dict[asyncio.Future[None], tuple[float, int]] = {}
        self._turn_times: dict[str, float] = {}
        self._timer: asyncio.Handle | None = None
        self._is_dispatch_due = False

    @property
    def period_s(self) -> float:
        return self.allowance.period_s

    @property
    def grant_bytes(self) -> float:
        """It pays for what the storage peers' buckets gain and hold, unless they outnumber the clinics."""
        shares = self.allowance.shares
        storage_share = (
            STORAGE_SCALE * (shares.refill + shares.clinics) * min(self._storage_count, self.clinic_count)
        )
        return (shares.round * self.clinic_count - storage_share) * self.allowance.clinic_bytes

    @property
    def reconnection_s(self) -> float:
        """The time in which a witness's host gains the tokens of its two connections and its session."""
        return RECONNECTION_BYTES / self.refill_rate

    @property
    def is_refill_slow(self) -> bool:
        """Whether an empty bucket needs over 10 s for a queue of control frames."""
        return 10 * self.refill_rate < _MAX_CONTROL_BYTES

    @property
    def has_connections(self) -> bool:
        return bool(self._accounts)

    @property
    def has_low_clinic(self) -> bool:
        """Whether a clinic waits for this coordinator to refill its bucket."""
        return any(account.cost_factor == 1 for account in self._requests[Priority.REFILL])

    @property
    def delays_control_frames(self) -> bool:
        """Whether this node or a peer waits for the tokens of a commit or a small frame."""
        return (
            bool(self._requests[Priority.CONTROL])
            or any(rank == URGENT_RANK for rank, _ in self._waiters.values())
            or any(account.priority == Priority.CONTROL for account in self._blocked)
        )

    @property
    def is_low(self) -> bool:
        """Whether this bucket needs a refill, or a peer waits for its tokens."""
        self._refill_tokens()
        is_requested = self._requests[Priority.CONTROL] or self._requests[Priority.BULK]
        return self._level < _LOW_SHARE * self._reserve or bool(is_requested)

    @property
    def is_depleted(self) -> bool:
        """Whether even control frames may soon have to wait."""
        return self.count_tokens(Priority.CONTROL) < self._reserve / 4

    def set_period(self, period_s: float) -> None:
        """Call once a coordinator has stated it. That also ends the tokens of a new certificate."""
        self._refill_tokens()
        self._issued_at = -math.inf
        if period_s != self.period_s:
            self._set_allowance(self.allowance._replace(period_s=period_s))
            self._schedule_dispatch()

    def set_allowance(self, allowance: Allowance) -> None:
        """Call when the model is replaced."""
        self._refill_tokens()
        self._set_allowance(allowance._replace(bucket_scale=self.allowance.bucket_scale))
        self._level = min(self._level, self._capacity)
        self._schedule_dispatch()

    def set_fleet_size(self, clinic_count: int, coordinator_count: int, storage_count: int = 0) -> None:
        self._storage_count = storage_count
        self.clinic_count, self._coordinator_count = max(clinic_count, 1), coordinator_count
        self._set_allowance(self.allowance)
        if self._refillable and self._needs_refill():
            self._schedule_dispatch()

    def open_round(self) -> None:
        """Call only after the opening is committed, so that no restart can repeat the grant."""
        self.close_round()
        self._round_level = self._round_capacity = self.grant_bytes

    def open_first_epoch(self) -> None:
        """A new network's time before its first round has an allowance of its own."""
        self.open_round()
        # The clinics' buckets were empty when it began, so it may fill them.
        self._round_level += self.allowance.shares.clinics * self.clinic_count * self.allowance.clinic_bytes
        self._round_capacity, self._level = self._round_level, self._capacity

    def open_epoch(self) -> None:
        """Call only for an epoch that `EpochGrants` allows, once a quorum has promised it."""
        clinic_bytes = self.allowance.shares.epoch * self.allowance.clinic_bytes
        self._add_tokens(self.clinic_count * clinic_bytes, is_capped=False)
        # The next restart would lose what stays here.
        self._distribute_tokens(self._capacity, clinic_bytes)

    def close_round(self) -> None:
        """The rest of the grant fills the buckets. What they cannot hold expires."""
        self._level += self._round_level
        self._round_level = self._round_capacity = 0.0
        self._distribute_tokens(self._capacity)
        self._level = min(self._level, self._capacity)
        self._schedule_dispatch()

    def release_tokens(self) -> None:
        """Call before the process stops. Its peers then pay for its successor's connections."""
        self._distribute_tokens(0)

    def count_tokens(self, priority: Priority) -> float:
        """Return what traffic of `priority` may spend now. The result may be negative."""
        self._refill_tokens()
        if priority == Priority.CONTROL:
            return self._level + self._round_level
        if priority == Priority.BULK:
            return self._round_level + max(self._level - self._reserve / 2, min(self._level, 0))
        return self._level - self._reserve

    def covers_reconnections(self, count: float, epoch_grant_count: int) -> bool:
        """A bucket that is nearly full covers any number."""
        grant_bytes = self.allowance.shares.epoch * self.allowance.clinic_bytes
        byte_count = count * RECONNECTION_BYTES - epoch_grant_count * grant_bytes
        return self.count_tokens(Priority.CONTROL) >= min(byte_count, 0.9 * self._capacity)

    def estimate_wait_s(self) -> float:
        """Return the time in which all clinics gain the tokens that this coordinator's senders wait for."""
        byte_count = sum(account.estimate_cost() for account in self._blocked)
        byte_count += sum(self._requests[Priority.CONTROL].values()) + sum(
            self._requests[Priority.BULK].values()
        )
        byte_count += max((count for _, count in self._waiters.values()), default=0)
        return (
            max(byte_count - self._level, _MIN_CHUNK_BYTES) / (self.clinic_count * self.refill_rate)
            if byte_count
            else 0.0
        )

    def compute_dial_wait_s(self) -> int:
        """Return the whole seconds in which a clinic's refill completes the tokens of a dial."""
        missing_bytes, now = DIAL_BYTES - self.count_tokens(Priority.CONTROL), self._loop.time()
        seconds = range(math.ceil(missing_bytes / self.refill_rate))
        return bisect.bisect(seconds, missing_bytes, key=lambda count: self._count_refill(now, now + count))

    def count_spare_tokens(self) -> float:
        """Return what optional work may spend now. It never uses a round's grant."""
        self._refill_tokens()
        return self._level - 0.6 * self._reserve

    def take_spare_tokens(self, byte_count: int) -> bool:
        """Return whether optional work of about `byte_count` may start. It then replaces what it will use
        of the round's grant."""
        if has_tokens := self.count_spare_tokens() > 0:
            self._level -= (moved_bytes := min(byte_count, self._level))
            self._add_payment(moved_bytes)
        return has_tokens

    def take_turn(self, kind: str, clinic_bytes: int) -> bool:
        """Return whether optional work, which costs `clinic_bytes` a clinic, may wait for tokens this time.

        Each `kind` thereby gets a share of the refill. Otherwise other traffic could starve it.
        """
        if is_due := self._loop.time() >= self._turn_times.get(kind, -math.inf):
            self._turn_times[kind] = self._loop.time() + clinic_bytes / (_TURN_SHARE * self.refill_rate)
        return is_due

    async def wait_for_tokens(self, byte_count: int, rank: float = 0) -> None:
        """Return once the bucket has `byte_count`, without taking them.

        A lower `rank` goes first. With `URGENT_RANK`, the peers are asked for their last tokens.
        """
        while self.count_tokens(Priority.CONTROL) < byte_count:
            self._waiters[waiter := self._loop.create_future()] = rank, byte_count
            self._schedule_dispatch()
            try:
                await waiter
            finally:
                del self._waiters[waiter]

    def charge_bytes(self, byte_count: float) -> None:
        """A negative `byte_count` is a refund."""
        if 0 <= byte_count <= self._round_level:
            self._round_level -= byte_count
            return
        round_bytes = self._round_level if byte_count > 0 else 0
        self._round_level -= round_bytes
        self._level -= byte_count - round_bytes
        if byte_count < 0 or (self._refillable and self._needs_refill()):
            self._schedule_dispatch()

    def withdraw_spare_tokens(self, max_bytes: float) -> float:
        """Pay for bytes on other connections. Return the number of tokens taken."""
        if (byte_count := max(min(max_bytes, self.count_spare_tokens()), 0)) > 0:
            self._level -= byte_count
            self._schedule_dispatch()
        return byte_count

    def _set_allowance(self, allowance: Allowance) -> None:
        self.allowance, shares = allowance, allowance.shares
        self.refill_rate, self.idle_probe_s = allowance.refill_rate, allowance.idle_probe_s
        if self.is_clinic:
            share, max_reserve = allowance.bucket_scale * shares.clinics, _MAX_RESERVE_BYTES
        else:
            share = shares.coordinators * self.clinic_count / self._coordinator_count
            max_reserve = self.clinic_count * _MAX_COORDINATOR_RESERVE_BYTES
        self._capacity = max(share * allowance.clinic_bytes, DIAL_BYTES + HANDSHAKE_BYTES)
        self._reserve = min(_RESERVE_SHARE * self._capacity, max_reserve)

    def _distribute_tokens(self, kept_bytes: float, max_bytes: float = math.inf) -> None:
        """Pass all but `kept_bytes` to the peers, with at most `max_bytes` for each connection."""
        self._serve_requests(Priority.REFILL, 0)
        # A bucket that refills within seconds is not worth a frame.
        accounts = self._list_clinic_accounts() if self.is_refill_slow else []
        byte_count = min((self._level - kept_bytes) / max(len(accounts), 1) - 2 * WRITE_BYTES, max_bytes)
        for account in accounts if byte_count >= _MIN_CHUNK_BYTES else ():
            account.send_advance(int(byte_count))

    def _list_clinic_accounts(self) -> list["Account"]:
        return [account for account in self._accounts if account.cost_factor == 1]

    @property
    def _is_forwarding(self) -> bool:
        return not self.is_clinic and self.has_low_clinic

    def _needs_refill(self) -> bool:
        """A coordinator also collects for the clinics that have asked it."""
        return self._level < _LOW_SHARE * self._reserve or self._is_forwarding

    def _count_forwarded_bytes(self) -> float:
        """Return what a coordinator collects for the clinics, beyond its own capacity."""
        requests = self._requests[Priority.REFILL].items()
        return 0 if self.is_clinic else sum(count for account, count in requests if account.cost_factor == 1)

    def _add_payment(self, byte_count: float) -> None:
        round_bytes = min(byte_count, self._round_capacity - self._round_level)
        self._round_level += round_bytes
        self._add_tokens(byte_count - round_bytes)

    def _add_tokens(self, byte_count: float, is_capped: bool = True) -> None:
        self._level = max(
            self._level, min(self._level + byte_count, self._capacity if is_capped else math.inf)
        )
        self._schedule_dispatch()

    def _refill_tokens(self) -> None:
        if not self.is_clinic:
            return
        now = self._loop.time()
        self.lowest_level = min(self.lowest_level, self._level + self._round_level)
        byte_count, self._refilled_at = self._count_refill(self._refilled_at, now), now
        self._level = max(self._level, min(self._level + byte_count, self._capacity))

    def _count_refill(self, start: float, end: float) -> float:
        byte_count = (end - start) * self.refill_rate
        if start - self._issued_at < _MAX_CERTIFICATE_AGE_S:
            byte_count += self._count_certificate_tokens(end) - self._count_certificate_tokens(start)
        return byte_count

    def _count_certificate_tokens(self, now: float) -> float:
        """They depend only on the time, so all processes of a restart loop share them."""
        age_s = min(max(now - self._issued_at, 0), _MAX_CERTIFICATE_AGE_S)
        scale = math.log1p(_MAX_CERTIFICATE_AGE_S / _MIN_CERTIFICATE_AGE_S)
        byte_count = max(_CERTIFICATE_SHARE * self.allowance.clinic_bytes, self._capacity)
        return byte_count * math.log1p(age_s / _MIN_CERTIFICATE_AGE_S) / scale

    def _schedule_dispatch(self) -> None:
        if not self._is_dispatch_due:
            self._is_dispatch_due = True
            self._loop.call_soon(self._dispatch_tokens)

    def _dispatch_tokens(self) -> None:
        """Serve this node's senders, then its peers' requests, and then request what is still missing."""
        self._is_dispatch_due = False
        self._refill_tokens()
        used_bytes = self._resume_senders(Priority.CONTROL, 0)
        peer_count = max(len(self._accounts), self.clinic_count)
        urgent_bytes = max(
            (count for rank, count in self._waiters.values() if rank == URGENT_RANK), default=0
        )
        self._serve_requests(Priority.CONTROL, used_bytes + urgent_bytes)
        used_bytes = self._resume_waiters(used_bytes) + urgent_bytes
        used_bytes = self._resume_senders(Priority.BULK, used_bytes)
        self._serve_requests(Priority.BULK, used_bytes)
        self._serve_requests(Priority.REFILL, used_bytes)
        if self._refillable and self._needs_refill():
            missing_bytes = self._capacity - self._level + self._count_forwarded_bytes()
            for account in list(self._refillable):
                account.request_tokens(Priority.REFILL, missing_bytes / peer_count)
        is_short = self._blocked or self._requests[Priority.CONTROL] or self._requests[Priority.BULK]
        if is_short and not self.is_clinic and self.count_tokens(Priority.BULK) < 2 * _MIN_CHUNK_BYTES:
            # The other clinics give up to half of their reserves.
            for account in self._list_clinic_accounts():
                account.request_tokens(Priority.BULK, self._reserve / 2 / peer_count)
        if self._timer:
            self._timer.cancel()
        if self.is_clinic and (self._blocked or self._waiters or any(self._requests.values())):
            self._timer = self._loop.call_later(self._compute_poll_s(), self._schedule_dispatch)

    def _resume_waiters(self, used_bytes: float) -> float:
        """Return `used_bytes`, plus what the waiters are about to spend. Urgent ones share their tokens."""
        for waiter, (rank, byte_count) in sorted(self._waiters.items(), key=lambda item: item[1]):
            if (missing_bytes := used_bytes + byte_count - self.count_tokens(Priority.CONTROL)) > 0:
                for account in self._accounts:
                    if rank == URGENT_RANK:
                        account.request_tokens(Priority.CONTROL, missing_bytes / len(self._accounts))
                    else:
                        account.request_tokens(Priority.BULK, byte_count)
            elif not waiter.done():
                waiter.set_result(None)
            used_bytes += byte_count * (rank != URGENT_RANK)
        return used_bytes

    def _compute_poll_s(self) -> float:
        is_urgent = self._blocked or self._waiters or self._requests[Priority.CONTROL]
        byte_counts = [count - self._level for _, count in self._waiters.values() if count > self._level]
        byte_count = min([WRITE_BYTES if is_urgent else _MIN_CHUNK_BYTES, *byte_counts])
        poll_s = max(byte_count / self.refill_rate, 0.02)
        age_s = self._loop.time() - self._issued_at
        return min(poll_s, max(age_s / 50, 0.02)) if age_s < _MAX_CERTIFICATE_AGE_S else poll_s

    def _resume_senders(self, priority: Priority, used_bytes: float) -> float:
        """Return `used_bytes`, plus what the resumed senders are about to spend."""
        for account in [account for account in self._blocked if account.priority == priority]:
            available_bytes, byte_count = account.count_tokens(priority) - used_bytes, account.estimate_cost()
            if available_bytes >= min(byte_count, account.cost_factor * _MIN_CHUNK_BYTES):
                del self._blocked[account]
                # Frames are charged at once, and bulk data when it is written.
                used_bytes += 0 if account.has_frames else min(byte_count, available_bytes)
                account.sender.resume_writing()
            else:
                if priority == Priority.BULK and self.is_clinic:
                    # For the control frames that follow.
                    byte_count += int(min(self._reserve / 2, 2 * _MIN_CHUNK_BYTES))
                account.request_tokens(priority, byte_count - available_bytes)
        return used_bytes

    def _serve_requests(self, priority: Priority, kept_bytes: float) -> None:
        requests = self._requests[priority]
        while requests:
            account, byte_count = next(iter(requests.items()))
            available_bytes = self.count_tokens(priority) - kept_bytes
            min_bytes = self._count_min_refill_bytes() if priority == Priority.REFILL else _MIN_CHUNK_BYTES
            if available_bytes < min_bytes + WRITE_BYTES:
                return
            del requests[account]
            # The further chunk saves the next small frames a request.
            byte_count = max(byte_count + _MIN_CHUNK_BYTES * (priority == Priority.CONTROL), _MIN_CHUNK_BYTES)
            byte_count = int(min(byte_count, available_bytes - WRITE_BYTES))
            if priority == Priority.REFILL:
                self._level -= byte_count
            else:
                self.charge_bytes(byte_count)
            account.send_tokens(priority, byte_count)

    def _count_min_refill_bytes(self) -> float:
        return max(self._reserve / self.clinic_count / 16, _MIN_CHUNK_BYTES)


class Account:
    """One connection's use of a `ByteLimiter`. It holds the frames that wait for tokens."""

    def __init__(self, limiter: ByteLimiter, sender: Sender, segment_bytes: int, cost_factor: int) -> None:
        """`cost_factor` is the number of coordinators at whose address the connection's bytes count."""
        self.sender = sender
        self.cost_factor = cost_factor
        self._limiter = limiter
        # Each further segment has its headers, and every second one an acknowledgement.
        self._byte_cost = cost_factor * (1 + 78 / (segment_bytes or _ETHERNET_SEGMENT_BYTES) + 22 / 16384)
        self._write_cost = cost_factor * WRITE_BYTES
        self._frames: deque[tuple[int, bytes | memoryview, int, int]] = deque()
        self._queued_bytes = self._retransmitted_bytes = 0
        self._requested: set[Priority] = set()
        self._probed_at = limiter._loop.time()
        self._is_open = False

    @property
    def has_frames(self) -> bool:
        return self._queued_bytes > 0

    @property
    def is_overflowing(self) -> bool:
        return len(self._frames) > _MAX_FRAME_COUNT

    @property
    def priority(self) -> Priority:
        return Priority.CONTROL if 0 < self._queued_bytes <= _MAX_CONTROL_BYTES else Priority.BULK

    @property
    def is_throttled(self) -> bool:
        """Whether either end waits for tokens."""
        blocked, requests = self._limiter._blocked, self._limiter._requests
        return self in blocked or self in requests[Priority.CONTROL] or self in requests[Priority.BULK]

    def open(self) -> None:
        """Call after the greetings."""
        self._is_open = True
        self._limiter._accounts[self] = self._limiter._refillable[self] = None
        self._limiter._schedule_dispatch()

    def close(self) -> None:
        limiter, self._is_open = self._limiter, False
        for accounts in (limiter._accounts, limiter._blocked, limiter._refillable):
            accounts.pop(self, None)
        for requests in limiter._requests.values():
            requests.pop(self, None)
        self._frames.clear()
        self._queued_bytes = 0

    def admit_frame(self, kind: int, body: bytes, frame_id: int, priority: int, starts_write: bool) -> bool:
        """Pay for the frame, or return False and keep it until `take_frames`."""
        limiter, byte_count = self._limiter, HEADER.size + len(body)
        if kind == Kind.NOTIFICATION and not self._queued_bytes:
            # Nearly every frame of a large network's round ends here.
            cost = self._byte_cost * byte_count + self._write_cost * starts_write
            if cost <= limiter._round_level and limiter._level >= 0 and byte_count <= _MAX_CONTROL_BYTES:
                limiter._round_level -= cost
                return True
        if kind < Kind.FRAGMENT:
            self.charge_write(byte_count, starts_write)
            return True
        self._queued_bytes += byte_count
        if not self._frames and self._pay_for_frame(kind, len(body), starts_write, self.priority):
            self._queued_bytes = 0
            return True
        self._frames.append((kind, body, frame_id, priority))
        self._block_sender()
        return False

    def take_frames(self, starts_write: bool) -> list[bytes | memoryview]:
        """Return the parts of the waiting frames that the bucket covers. The last one may be a fragment."""
        parts: list[bytes | memoryview] = []
        token_priority = self.priority
        while self._frames:
            kind, body, frame_id, priority = self._frames[0]
            if not self._pay_for_frame(kind, len(body), starts_write and not parts, token_priority):
                length = min(self._count_writable_bytes(token_priority) - HEADER.size, len(body))
                if length >= _MIN_CHUNK_BYTES / 2:
                    self.charge_write(HEADER.size + length, starts_write and not parts)
                    self._frames[0] = kind, memoryview(body)[length:], frame_id, priority
                    self._queued_bytes -= length
                    parts += (HEADER.pack(length, Kind.FRAGMENT, 0, 0), memoryview(body)[:length])
                self._block_sender()
                break
            self._frames.popleft()
            self._queued_bytes -= HEADER.size + len(body)
            parts += (HEADER.pack(len(body), kind, priority, frame_id), body)
        return parts

    def limit_bulk_bytes(self, max_bytes: int) -> int:
        """Return how much bulk data may be written. After 0, the sender waits to be resumed."""
        byte_count = 0 if self._frames else self._count_writable_bytes(Priority.BULK)
        if byte_count < min(_MIN_CHUNK_BYTES / 2, self.sender.count_bulk_bytes()):
            self._block_sender()
            return 0
        return min(byte_count, max_bytes)

    def charge_write(self, byte_count: int, starts_write: bool) -> None:
        """Frames that share a write also share its headers."""
        self._limiter.charge_bytes(self._byte_cost * byte_count + self._write_cost * starts_write)

    def charge_retransmissions(self, total_bytes: int) -> None:
        """`total_bytes` is the kernel's count, without the headers, which may be as large."""
        if total_bytes > self._retransmitted_bytes:
            self._limiter.charge_bytes(2 * self.cost_factor * (total_bytes - self._retransmitted_bytes))
            self._retransmitted_bytes = total_bytes

    def charge_probe(self) -> None:
        """A probe pays for its answer, so an empty bucket never makes a node look stalled."""
        self._probed_at = self._limiter._loop.time()
        self._limiter.charge_bytes(self.cost_factor * PROBE_BYTES / 2)
        if (byte_count := self._limiter.count_tokens(Priority.CONTROL)) < 0:
            self.request_tokens(Priority.CONTROL, -byte_count)

    def compute_probe_delay(self) -> float:
        """While tokens are short, probes continue at the idle rate, before all other frames."""
        limiter = self._limiter
        if limiter.count_tokens(Priority.BULK) > 0 and not self.is_throttled:
            return 0.0
        return max(self._probed_at + limiter.idle_probe_s - limiter._loop.time(), 0.0)

    def pay_peer(self, byte_count: int) -> bool:
        """Return whether an optional message may be sent, for which the peer spends about `byte_count`."""
        if has_tokens := self._limiter.count_spare_tokens() > 0:
            self._limiter.charge_bytes(byte_count := int(min(byte_count, self._limiter._level)))
            self.sender.add_frame(Kind.TOKENS, b"", byte_count, Priority.PAYMENT)
        return has_tokens

    def send_advance(self, byte_count: int) -> None:
        self._limiter.charge_bytes(byte_count)
        self.send_tokens(Priority.PAYMENT, byte_count)

    def count_tokens(self, priority: Priority) -> float:
        limiter, is_backlog = self._limiter, self._queued_bytes > _MAX_CONTROL_BYTES
        control_bytes = min(limiter._round_level, _ROUND_CONTROL_SHARE * limiter._round_capacity)
        return limiter.count_tokens(priority) - is_backlog * control_bytes

    def estimate_cost(self) -> int:
        """Return the tokens with which all that waits can be written, whatever the rounding."""
        byte_count = (self._queued_bytes or self.sender.count_bulk_bytes()) + HEADER.size
        return int(self._byte_cost * byte_count) + self._write_cost

    def request_tokens(self, priority: Priority, byte_count: float) -> None:
        if self._is_open and priority not in self._requested:
            self._requested.add(priority)
            if priority == Priority.REFILL:
                del self._limiter._refillable[self]
            self.sender.add_frame(Kind.TOKEN_REQUEST, b"", min(max(int(byte_count), 1), 1 << 31), priority)

    def send_tokens(self, priority: Priority, byte_count: int) -> None:
        self.sender.add_frame(Kind.TOKENS, b"", byte_count, priority)

    def handle_frame(self, kind: int, priority_value: int, byte_count: int) -> None:
        limiter, priority = self._limiter, Priority(min(priority_value, Priority.PAYMENT))
        limiter._refill_tokens()
        if kind == Kind.TOKEN_REQUEST:
            limiter._requests[min(priority, Priority.REFILL)][self] = byte_count
            limiter._schedule_dispatch()
        elif priority == Priority.PAYMENT:
            limiter._add_payment(byte_count)
        else:
            self._requested.discard(priority)
            if priority == Priority.REFILL:
                limiter._refillable[self] = None
            elif self in limiter._blocked and self is not next(iter(limiter._blocked)):
                # The peer has paid for this connection's frames, so they go first.
                limiter._blocked = {self: None} | limiter._blocked
            # Tokens for a waiting sender may exceed the capacity. Only an empty bucket asks for them.
            level = limiter._level + byte_count
            limiter._add_tokens(byte_count, priority == Priority.REFILL and not limiter._is_forwarding)
            # A request can be answered long after another source has filled the bucket.
            if (excess_bytes := int(level - limiter._level)) >= _MIN_CHUNK_BYTES and limiter.is_refill_slow:
                self.send_tokens(Priority.PAYMENT, excess_bytes)

    def _block_sender(self) -> None:
        if self._is_open:
            self._limiter._blocked[self] = None
            self._limiter._schedule_dispatch()

    def _pay_for_frame(self, kind: int, length: int, starts_write: bool, priority: Priority) -> bool:
        limiter = self._limiter
        if kind == Kind.RESPONSE and limiter.is_clinic and length <= _MAX_ANSWER_BYTES:
            return True
        cost = self._byte_cost * (HEADER.size + length) + self._write_cost * starts_write
        if is_covered := cost <= self.count_tokens(priority):
            limiter.charge_bytes(cost + _ANSWER_COST * (kind == Kind.REQUEST and not limiter.is_clinic))
        return is_covered

    def _count_writable_bytes(self, priority: Priority) -> int:
        return int((self.count_tokens(priority) - self._write_cost) / self._byte_cost)
