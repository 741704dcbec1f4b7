"""Asks clinics to contact a rollback's holders. Between rounds, no transfer shows a cut between peers."""

import asyncio
import contextlib
import random
from collections import Counter
from collections.abc import Collection, Mapping

import msgspec

from peermoe.coordinator.core.views import CoreView
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.protocol.control import ConfirmSession, PeersReached
from peermoe.transport.connection import Connection
from peermoe.transport.liveness import FailureDetector

# One clinic that reaches a holder may be cut off together with it.
_PROBER_COUNT, _MIN_REACHING_COUNT = 4, 2
_ANSWER_DECODER = msgspec.msgpack.Decoder(PeersReached)


async def find_unreachable_holders(
    view: CoreView,
    sessions: Mapping[str, Connection],
    detector: FailureDetector,
    groups: Collection[tuple[str, ...]],
) -> frozenset[str]:
    """Return the holders in the `groups` of which a sample of the other clinics reaches no holder."""
    peers = tuple(view.list_peers(sorted(set[str]().union(*groups))))
    clinics = [name for name in view.list_reachable_clinics() if name in sessions]
    probers = random.sample(clinics, min(len(clinics), _PROBER_COUNT))
    # Up to half of a small network's other clinics may themselves be cut off.
    missing_counts = Counter(
        {group: min(_MIN_REACHING_COUNT, (len(set(clinics) - set(group)) + 1) // 2) for group in groups}
    )

    async def request_probes(name: str, connection: Connection) -> None:
        with contextlib.suppress(ConnectionError, RefusalError):
            body = await connection.start_call(ConfirmSession(peers), is_watched=False)
            reached = set(_ANSWER_DECODER.decode(body).names)
            missing_counts.subtract(
                group for group in groups if name not in group and reached.intersection(group)
            )

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(STALL_S + detector.compute_timeout()):
            await asyncio.gather(*(request_probes(name, sessions[name]) for name in probers))
    return frozenset[str]().union(*+missing_counts)
