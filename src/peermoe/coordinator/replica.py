"""The committed ledger as a coordinator without an epoch knows it: the tail, and the state after it."""

import asyncio
import logging

import msgspec

from peermoe.coordinator.archive import WRITE_PERIOD_S, Archive, ArchiveEntry
from peermoe.coordinator.dashboard.mirror import HistoryMirror, MirrorReply, MirrorRequest
from peermoe.errors import RefusalError
from peermoe.ledger.batch import Batch, apply_batch, is_chained, replay_batches
from peermoe.ledger.log import LogPosition
from peermoe.transport import tls
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

_MAX_REDIAL_DOUBLINGS = 10


class Follow(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A standby's call to the active coordinator, answered once there is something that it lacks."""

    position: LogPosition
    last_sequence: int
    mirror: MirrorRequest


class Followed(msgspec.Struct, frozen=True, array_like=True):
    batches: list[Batch]
    starts_at_snapshot: bool
    # Batches before the standby's `first_index`.
    history: list[Batch]
    mirror: MirrorReply | None


class Replica:
    def __init__(self, archive: Archive, tail: list[Batch]) -> None:
        """`tail` is the result of `archive.read_tail`."""
        self.tail = tail
        self.state = replay_batches(tail)
        self._archive = archive

    async def follow_leader(self, address: str, endpoint: Endpoint, mirror: HistoryMirror) -> None:
        """Runs until cancelled. A takeover works without it, but then reads the tail from a witness."""
        failure_count = 0
        while True:
            last_index = self.tail[-1].index
            try:
                connection = await endpoint.dial_coordinator(address)
                try:
                    await self._receive_batches(connection, endpoint, mirror)
                finally:
                    connection.abort()
            except (OSError, ValueError, RefusalError) as error:
                failure_count = 1 + failure_count * (self.tail[-1].index == last_index)
                if failure_count.bit_count() == 1:
                    logger.info("cannot follow the coordinator at %s: %s", address, error)
            await asyncio.sleep(WRITE_PERIOD_S / 2 * 2 ** min(failure_count, _MAX_REDIAL_DOUBLINGS))

    def adopt_log(self, adopted: list[Batch]) -> list[ArchiveEntry]:
        """Advance the state to the end of `adopted`, and return what the archive lacks of it.

        Those batches may be uncommitted, so the replica is of no further use if the epoch fails.
        """
        offset = self._get_stored_index() + 1 - adopted[0].index
        is_continued = 0 < offset <= len(adopted) and adopted[offset - 1] == self.tail[-1]
        return self._apply_batches(adopted[offset:] if is_continued else adopted, not is_continued)

    def _get_stored_index(self) -> int:
        """The genesis batch alone comes from the configuration, not from the archive."""
        return self.tail[-1].index if self.tail[-1].index > 1 else 0

    def _apply_batches(self, batches: list[Batch], starts_at_snapshot: bool) -> list[ArchiveEntry]:
        entries: list[ArchiveEntry] = []
        for batch in batches:
            if is_first := starts_at_snapshot and not entries:
                self.tail, self.state = [], replay_batches([batch])
            records = batch.decode_records() if is_first else apply_batch(self.state, batch)
            self.tail.append(batch)
            entries.append((batch, records, is_first))
        self.tail = self.tail[max(self.tail[-1].snapshot_index - self.tail[0].index, 0) :]
        return entries

    async def _receive_batches(
        self, connection: Connection, endpoint: Endpoint, mirror: HistoryMirror
    ) -> None:
        if connection.identity.role != tls.COORDINATOR_ROLE:
            raise RefusalError("forbidden", "the node there is not a coordinator")
        while True:
            first_index, last = await self._archive.read_first_index(), self.tail[-1]
            position = LogPosition(first_index, self._get_stored_index(), last.epoch, last.compute_hash())
            request = Follow(position, last.last_sequence, mirror.create_request(connection))
            reply = await connection.call_peer(request, Followed, is_watched=False)
            if not is_chained(reply.batches if reply.starts_at_snapshot else self.tail[-1:] + reply.batches):
                raise RefusalError("bad_request", "the batches do not extend this standby's chain")
            for entry in self._apply_batches(reply.batches, reply.starts_at_snapshot):
                self._archive.add_batch(*entry)
            if not self.state.revoked_keys <= endpoint.revoked_keys:
                endpoint.revoke_keys(self.state.revoked_keys)
            if reply.mirror:
                mirror.apply_reply(connection, reply.mirror)
            if reply.history:
                await self._archive.prepend_history(reply.history)
            # Batches that commit during this delay are read from a witness at a takeover.
            await asyncio.sleep(WRITE_PERIOD_S / 2)
