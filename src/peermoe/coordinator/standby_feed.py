"""The connection handler for the coordinator role: it sends batches to standbys, and claims to candidates."""

from collections.abc import Awaitable, Callable

import msgspec

from peermoe.coordinator.history_copier import HistoryCopier
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.coordinator.replica import Follow, Followed
from peermoe.enrolment.offline_store import OfflineChanges
from peermoe.errors import RefusalError
from peermoe.ledger.batch import Batch
from peermoe.ledger.witness import BatchIdentity
from peermoe.transport.connection import Connection
from peermoe.transport.limiter import ByteLimiter

# Keeps the connection open through a NAT or firewall between rounds.
_KEEPALIVE_S = 100.0


class ReadClaims(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A candidate's call, answered with the machine's `OfflineChanges`."""


class ReadRevocations(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A standby's call about the API tokens of `name`. See `token_lease`."""

    name: str


_REQUEST_DECODER = msgspec.msgpack.Decoder(Follow | ReadClaims | ReadRevocations)


class StandbyFeed:
    max_frame_bytes = 128 << 20

    def __init__(self, ledger: LedgerDriver, copier: HistoryCopier, limiter: ByteLimiter) -> None:
        self.read_claims: Callable[[], OfflineChanges] | None = None
        self.read_revocations: Callable[[str], Awaitable[msgspec.Struct]] | None = None
        self._limiter = limiter
        self._ledger = ledger
        self._copier = copier

    async def handle_request(self, connection: Connection, body: bytes) -> msgspec.Struct:
        request = _REQUEST_DECODER.decode(body)
        if isinstance(request, ReadClaims) and self.read_claims:
            return self.read_claims()
        if isinstance(request, ReadRevocations) and self.read_revocations:
            return await self.read_revocations(request.name)
        if not isinstance(request, Follow):
            raise RefusalError("catching_up", f"this coordinator does not serve {type(request).__name__}")
        position = request.position
        last = BatchIdentity(
            position.last_index, position.last_epoch, position.last_hash, request.last_sequence
        )
        while True:
            connection.watch_liveness(max(_KEEPALIVE_S, self._limiter.idle_probe_s))
            # This raises a RefusalError while this coordinator is not the active one.
            self._ledger.get_replication()
            history: list[Batch] = await self._copier.read_page(position.first_index - 1)
            replication = self._ledger.get_replication()
            if not await self._ledger.compare_copy(replication, "a standby", last):
                raise RefusalError("catching_up", "the ledger lacks committed records of this standby")
            batches, starts_at_snapshot = replication.list_committed(position.last_index, position.last_hash)
            mirror = self._ledger.mirror.create_reply(
                connection, request.mirror, self._limiter.take_spare_tokens
            )
            if batches or history or mirror:
                return Followed(batches, starts_at_snapshot, history, mirror)
            await self._ledger.changed.wait_for_change(_KEEPALIVE_S)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        raise RefusalError("forbidden", "a standby may not send notifications")
