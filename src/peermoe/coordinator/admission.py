"""Counts each node's reconnections."""

import contextlib
import operator
import zlib
from pathlib import Path

import msgspec

from peermoe.environment import Environment
from peermoe.protocol.reconnects import ReconnectRateLimiter

_FILE_NAME = "hosts.v2"
_REFUSED_PREFIX = "refused node "


def format_unknown_name(host: str) -> str:
    """Return the name under which the failed handshakes of `host` are counted."""
    return f"unknown node at {host}"


def format_refused_name(name: str) -> str:
    """Return the name under which handshakes are counted that end in a refusal of `name`."""
    return _REFUSED_PREFIX + name


class HostAdmission:
    """A connection has cost a handshake before its node is known, so admission is by IP address.

    A file caches the counts, for a restart loop of both ends. It is ignored if zlib's checksum fails.
    """

    def __init__(
        self,
        limiter: ReconnectRateLimiter,
        directory: Path,
        environment: Environment,
    ) -> None:
        self.limiter = limiter
        self._environment = environment
        self._cache = environment.open_cache(directory / "reconnects")
        self._worker = environment.create_worker("reconnects")
        # node name -> its last IP address
        self.hosts: dict[str, str] = {}
        self._stored_times: dict[str, float] = {}
        with contextlib.suppress(OSError, zlib.error, msgspec.DecodeError):
            content = zlib.decompress(self._cache.read_file(_FILE_NAME))
            self.hosts, stored_at, used_bursts = msgspec.msgpack.decode(
                content, type=tuple[dict[str, str], float, dict[str, float]]
            )
            limiter.restore_used_bursts(used_bursts, environment.get_wall_time() - stored_at)

    def add_bytes(self, name: str, byte_count: int) -> None:
        # The scan of all nodes would be quadratic in a fleet's start, and matters only above the limit.
        is_limited = self.limiter.compute_delay([name]) > 0
        pooled_count = operator.countOf(self.hosts.values(), self.hosts[name]) if is_limited else 1
        self.limiter.add_bytes(name, byte_count, pooled_count)

    async def apply_limits(self) -> None:
        self.limiter.remove_refilled_keys()
        if self.limiter.refill_times != self._stored_times:
            self._stored_times = dict(self.limiter.refill_times)
            self.hosts = {
                name: host
                for name, host in self.hosts.items()
                if name in self._stored_times
                or not (name == format_unknown_name(host) or name.startswith(_REFUSED_PREFIX))
            }
            used_bursts = self.limiter.get_used_bursts()
            content = msgspec.msgpack.encode((self.hosts, self._environment.get_wall_time(), used_bursts))
            with contextlib.suppress(OSError):
                await self._worker.run_function(self._cache.write_file, _FILE_NAME, zlib.compress(content))
