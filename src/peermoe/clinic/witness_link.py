"""Runs a ledger witness inside a clinic process, with one connection to every configured coordinator."""

from functools import partial
from pathlib import Path

from peermoe.clinic.coordinator_dialer import CoordinatorDialer, format_account
from peermoe.clinic.witness_store import WitnessStore
from peermoe.config import Credentials
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.witness import Append, ReadBatches, WitnessReply, WitnessRequest
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.connection import Connection

# Longer than a clinic's: a witness that leaves a merely busy coordinator queues behind every clinic.
_SILENCE_TIMEOUT_S = 15.0


class WitnessLink:
    def __init__(
        self,
        directory: Path,
        credentials: Credentials,
        addresses: list[str],
        dialer: CoordinatorDialer,
        tasks: TaskOwner,
        environment: Environment,
    ) -> None:
        self._store = WitnessStore(directory, tasks, environment)
        self._credentials = credentials
        self._dialer = dialer
        self._addresses: dict[Connection, str] = {}
        self._leader: tuple[Connection, int] | None = None
        for address in addresses:
            serve = partial(self._serve_coordinator, address)
            tasks.start_service(dialer.maintain_connection(address, serve, credentials))

    async def serve_request(self, connection: Connection, request: WitnessRequest) -> WitnessReply:
        if (address := self._addresses.get(connection)) is None:
            raise RefusalError("forbidden", "this connection does not belong to the witness")
        reply = await self._store.handle_request(request)
        if self._leader and self._leader[0] is not connection and self._leader[1] < reply.promised_epoch:
            # An idle coordinator would not notice the takeover; on reconnecting it asks, and is refused.
            self._leader[0].abort()
            self._leader = None
        if isinstance(request, Append) and reply.is_accepted:
            self._leader = connection, request.epoch
        if reply.batches and isinstance(request, ReadBatches) and not request.is_backward:
            # A recovery's reads precede the first commit, which records the allowance's use.
            byte_count = sum(len(batch.payload) for batch in reply.batches)
            self._dialer.debt.add_debt(format_account(address, self._credentials), byte_count)
        return reply

    async def _serve_coordinator(self, address: str, connection: Connection) -> None:
        self._addresses[connection] = address
        connection.send_notification(None)
        await self._dialer.wait_for_disconnect(connection, _SILENCE_TIMEOUT_S)
        del self._addresses[connection]
