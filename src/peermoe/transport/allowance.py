"""How a clinic's part of the byte allowance is divided. See docs/protocol.md."""

import math
import ssl
from typing import Final, NamedTuple

from peermoe.transport.frames import HEADER

# IP-level bytes of both directions: a SYN and a RST; a ClientHello that gets no answer; and a whole
# connection with its greetings and its close. From OpenSSL 3.5 on, each side adds a post-quantum key share.
_KEY_SHARE_BYTES: Final = 1200 * (ssl.OPENSSL_VERSION_INFO >= (3, 5))
SYN_BYTES: Final = 120
CLIENT_HELLO_BYTES: Final = 900 + _KEY_SHARE_BYTES
HANDSHAKE_BYTES: Final = 3400 + 2 * _KEY_SHARE_BYTES
# A dialer passes the first to the coordinator, whose next two calls to a witness then earn an epoch's grant.
# That includes the coordinator's two requests for tokens, which may precede it in writes of their own.
# The dialer keeps the second for its first frames. Requests for these tokens would cost half as much again.
ADVANCE_BYTES, _FIRST_FRAME_BYTES = 1040, 400
DIAL_BYTES: Final = HANDSHAKE_BYTES + ADVANCE_BYTES + _FIRST_FRAME_BYTES
# Of a witness's host: two connections, a recovery and a session.
RECONNECTION_BYTES: Final = 2 * HANDSHAKE_BYTES + 10_000
# A TLS record, and the headers of its segment and of the acknowledgement.
WRITE_BYTES: Final = 22 + 2 * 52
PROBE_BYTES: Final = 2 * (HEADER.size + WRITE_BYTES)

# A storage peer's bucket relative to a clinic's. It adds no allowance, so each round's grant pays for it.
STORAGE_SCALE: Final = 0.25
# With less in bytes a second, the refill alone would need over a minute after a restart of all nodes.
_MIN_FAST_RATE: Final = 1600
# At this many a probe, those of a witness's host, which has the most connections, take 28% of its refill.
_IDLE_PROBE_RATIO, _MIN_IDLE_PROBE_S = 7.9, 8.0


class Shares(NamedTuple):
    """With `epoch_grant_count` times `epoch`, they add up to 1."""

    # What the clinics' buckets gain in a period, and a round's grant.
    refill: float
    round: float
    # What the clinics' buckets hold, and all coordinators'.
    clinics: float
    coordinators: float
    # A grant to an epoch, and their number in a period.
    epoch: float
    epoch_grant_count: int


FAST_SHARES: Final = Shares(0.3, 0.56, 0.11, 0.03, 0.0, 0)
# Below this allowance, a bucket of a few percent would not hold a reconnection.
_TINY_BYTES, _TINY_SHARES = 600_000, Shares(0.33, 0.5, 0.07, 0.03, 0.035, 2)
_SLOW_REFILL_SHARE, _SLOW_COORDINATOR_SHARE = 0.36, 0.01
_MIN_SLOW_ROUND_SHARE, MAX_SLOW_ROUND_SHARE = 0.2, 0.5
# Of all grants to epochs in a period.
_MAX_EPOCH_SHARE = 0.14


class Allowance(NamedTuple):
    clinic_bytes: float
    period_s: float
    # What a round needs for each clinic.
    round_bytes: float = math.inf
    bucket_scale: float = 1.0

    @property
    def shares(self) -> Shares:
        """A slow network divides what its rounds leave between the buckets and the grants to epochs."""
        if self.clinic_bytes >= _MIN_FAST_RATE * self.period_s:
            return FAST_SHARES
        if self.clinic_bytes < _TINY_BYTES:
            return _TINY_SHARES
        grant = min(max(self.round_bytes / self.clinic_bytes, _MIN_SLOW_ROUND_SHARE), MAX_SLOW_ROUND_SHARE)
        rest = 1 - _SLOW_REFILL_SHARE - _SLOW_COORDINATOR_SHARE - grant
        epochs = min(rest / 2, _MAX_EPOCH_SHARE)
        # After a restart of all nodes, one grant must also pay for their repairs and single restarts.
        count = 4 if grant == _MIN_SLOW_ROUND_SHARE else 2
        return Shares(
            _SLOW_REFILL_SHARE, grant, rest - epochs, _SLOW_COORDINATOR_SHARE, epochs / count, count
        )

    @property
    def refill_rate(self) -> float:
        """Of one clinic, in bytes a second."""
        return self.bucket_scale * self.shares.refill * self.clinic_bytes / self.period_s

    @property
    def idle_probe_s(self) -> float:
        return max(_IDLE_PROBE_RATIO * PROBE_BYTES / self.refill_rate, _MIN_IDLE_PROBE_S)
