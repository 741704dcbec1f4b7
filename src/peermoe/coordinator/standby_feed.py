"""The connection handler for the coordinator role: it sends batches to standbys, and claims to candidates."""

from collections.abc import Callable

import msgspec

from peermoe.coordinator.history_copier import HistoryCopier
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.coordinator.replica import Follow, Followed
from peermoe.enrolment.offline_store import OfflineChanges
from peermoe.errors import RefusalError
from peermoe.ledger.batch import Batch
from peermoe.transport.connection import Connection

# Keeps the connection open through a NAT or firewall between rounds.
_KEEPALIVE_S = 100.0


class ReadClaims(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A candidate's call, answered with the machine's `OfflineChanges`."""


class StandbyFeed:
    max_frame_bytes = 128 << 20

    def __init__(
        self,
        ledger: LedgerDriver,
        copier: HistoryCopier,
        get_min_probe_s: Callable[[], float],
        limit_backlog: Callable[[list[Batch]], list[Batch]],
    ) -> None:
        self.read_claims: Callable[[], OfflineChanges] | None = None
        self._get_min_probe_s = get_min_probe_s
        self._limit_backlog = limit_backlog
        self._ledger = ledger
        self._copier = copier

    async def handle_request(self, connection: Connection, body: bytes) -> Followed | OfflineChanges:
        if self.read_claims and body == msgspec.msgpack.encode(ReadClaims()):
            return self.read_claims()
        request = msgspec.msgpack.decode(body, type=Follow)
        while True:
            connection.watch_liveness(max(_KEEPALIVE_S, self._get_min_probe_s()))
            # This raises a RefusalError while this coordinator is not the active one.
            has_quota = self._copier.can_send_snapshot()
            history: list[Batch] = await self._copier.read_page(request.first_index - 1)
            replication = self._ledger.get_replication()
            batches, starts_at_snapshot = replication.list_committed(request.last_index, request.last_hash)
            if starts_at_snapshot and has_quota:
                await self._copier.charge_batches(batches)
            elif starts_at_snapshot:
                batches, starts_at_snapshot = [], False
            else:
                batches = self._limit_backlog(batches)
            mirror = self._ledger.mirror.create_reply(
                connection, request.mirror, self._copier.try_spend_bytes
            )
            if batches or history or mirror:
                return Followed(batches, starts_at_snapshot, history, mirror)
            await self._ledger.changed.wait_for_change(_KEEPALIVE_S)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        raise RefusalError("forbidden", "a standby may not send notifications")
