"""Applies the token bucket to the requests on the enrolment port. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Callable

from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.errors import RefusalError
from peermoe.protocol.reconnects import HANDSHAKE_BYTES

_SOURCE = "enrolment requests"
# With its handshake, and its part of `doctor`'s handshake on the node port.
_REQUEST_BYTES = 10_000
# Requests of one node to one path that pass after each refill, also without spare bytes.
_FREE_COUNT, _FREE_DIAGNOSTIC_COUNT = 6, 2
# For each node at a host. `doctor` repeats a refused request only six times in a round interval.
_MAX_REFUSED_COUNT = 10


class EnrolmentLimit:
    """Each path has its own count, so `doctor` cannot use up the requests of `join` or a renewal."""

    def __init__(
        self, find_bucket: Callable[[], ByteBucket | None], interval_s: float, get_time: Callable[[], float]
    ) -> None:
        """Without a bucket, the counts are cleared after each `interval_s`."""
        self._find_bucket, self._interval_s, self._get_time = find_bucket, interval_s, get_time
        # These are never blocked, because a revocation must always be possible.
        self.operator_hosts: set[str] = set()
        self._clear_counts()

    def admit_request(self, host: str, name: str, path: str, *, is_diagnostic: bool = False) -> None:
        """Raises RefusalError if the allowance has no room for this request of the authenticated `name`."""
        bucket = self._refresh_counts()
        if not (bucket or is_diagnostic):
            # The ledger's recovery may need this `invite` or `join`, however many have failed.
            return
        self._names_by_host[host].add(name)
        free_count = _FREE_COUNT
        if bucket and is_diagnostic:
            free_count = 0 if bucket.is_low() else _FREE_DIAGNOSTIC_COUNT
        key = name, path, is_diagnostic
        if self._request_counts[key] >= free_count and not (bucket and _has_spare_bytes(bucket)):
            raise RefusalError(
                "allowance_used",
                f"the coordinator's byte allowance has no room for more requests of {name} to {path} "
                "until the next round",
            )
        self._request_counts[key] += 1
        self._refused_counts[host] = max(self._refused_counts[host] - 1, 0)
        if bucket:
            bucket.spend_bytes(_REQUEST_BYTES, _SOURCE)
            # The caller may have tried each standby first, and `doctor` dials their node ports.
            standby_bytes = is_diagnostic * bucket.get_limits().standby_count * HANDSHAKE_BYTES
            bucket.spend_bytes(standby_bytes, _SOURCE, is_metered=False)

    def count_connection(self, host: str) -> None:
        """It counts as refused until `admit_request` passes. A refusal costs a handshake too."""
        if (bucket := self._refresh_counts()) and not _has_spare_bytes(bucket):
            self._refused_counts[host] += 1
            bucket.spend_bytes(HANDSHAKE_BYTES, _SOURCE)

    def list_blocked_hosts(self) -> set[str]:
        """A coordinator without the ledger blocks none, because its recovery may need a `join`."""
        if not self._refresh_counts():
            return set()
        return {
            host
            for host, count in self._refused_counts.items()
            if count > _MAX_REFUSED_COUNT * max(len(self._names_by_host[host]), 1)
        } - self.operator_hosts

    def _refresh_counts(self) -> ByteBucket | None:
        """Clear the counts if the bucket has been refilled, and return the bucket."""
        bucket = self._find_bucket()
        has_expired = self._get_time() - self._cleared_at > self._interval_s
        if not bucket.get_spent_bytes(_SOURCE) if bucket else has_expired:
            self._clear_counts()
        return bucket

    def _clear_counts(self) -> None:
        self._cleared_at = self._get_time()
        self._request_counts: Counter[tuple[str, str, bool]] = Counter()
        self._refused_counts: Counter[str] = Counter()
        self._names_by_host: defaultdict[str, set[str]] = defaultdict(set)


def _has_spare_bytes(bucket: ByteBucket) -> bool:
    """These requests get half of what a shared aggregation and one coordinator restart leave."""
    withheld_bytes = bucket.count_expected_bytes() + bucket.get_limits().epoch_bytes
    return bucket.count_reconnect_bytes(_SOURCE) > withheld_bytes
