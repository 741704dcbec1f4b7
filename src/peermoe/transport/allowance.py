"""How a clinic's part of the byte allowance is divided. See docs/protocol.md."""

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
# It keeps the second for its own first frames. Requests for these tokens would cost half as much again.
ADVANCE_BYTES, _FIRST_FRAME_BYTES = 930, 400
DIAL_BYTES: Final = HANDSHAKE_BYTES + ADVANCE_BYTES + _FIRST_FRAME_BYTES
# Of a witness's host: two connections, a recovery and a session.
RECONNECTION_BYTES: Final = 2 * HANDSHAKE_BYTES + 10_000
# A TLS record, and the headers of its segment and of the acknowledgement.
WRITE_BYTES: Final = 22 + 2 * 52
PROBE_BYTES: Final = 2 * (HEADER.size + WRITE_BYTES)

EPOCH_SHARE: Final = 0.035
# A storage peer's bucket relative to a clinic's. It adds no allowance, so each round's grant pays for it.
STORAGE_SCALE: Final = 0.25
# With less in bytes a second, the refill alone would need over a minute after a restart of all nodes.
_MIN_FAST_RATE: Final = 1600
# At this many a probe, those of a witness's host, which has the most connections, take 28% of its refill.
_IDLE_PROBE_RATIO, _MIN_IDLE_PROBE_S = 7.9, 8.0


class Shares(NamedTuple):
    """With `epoch_grant_count` times `EPOCH_SHARE`, they add up to 1."""

    # What the clinics' buckets gain in a period, and a round's grant.
    refill: float
    round: float
    # What the clinics' buckets hold, and all coordinators'.
    clinics: float
    coordinators: float
    # In a period.
    epoch_grant_count: int


FAST_SHARES: Final = Shares(0.3, 0.56, 0.11, 0.03, 0)
# A slow network has one of these, by what its rounds need.
TINY_SHARES: Final = Shares(0.33, 0.5, 0.07, 0.03, 2)
TIGHT_SHARES: Final = Shares(0.36, 0.5, 0.06, 0.01, 2)
MEDIUM_SHARES: Final = Shares(0.36, 0.41, 0.08, 0.01, 4)
WIDE_SHARES: Final = Shares(0.36, 0.2, 0.28, 0.02, 4)


class Allowance(NamedTuple):
    clinic_bytes: float
    period_s: float
    slow_shares: Shares = TIGHT_SHARES
    bucket_scale: float = 1.0

    @property
    def shares(self) -> Shares:
        return FAST_SHARES if self.clinic_bytes >= _MIN_FAST_RATE * self.period_s else self.slow_shares

    @property
    def refill_rate(self) -> float:
        """Of one clinic, in bytes a second."""
        return self.bucket_scale * self.shares.refill * self.clinic_bytes / self.period_s

    @property
    def idle_probe_s(self) -> float:
        return max(_IDLE_PROBE_RATIO * PROBE_BYTES / self.refill_rate, _MIN_IDLE_PROBE_S)
