"""Runs a ledger witness inside a clinic process, with one connection to every configured coordinator."""

import asyncio
import sqlite3
from pathlib import Path

from peermoe.clinic.coordinator_link import CoordinatorDialer
from peermoe.config import Credentials
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.log import LOG_SCHEMA, check_log_tail
from peermoe.ledger.witness import DATABASE_NAME, Append, Witness, WitnessReply, WitnessRequest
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
        path = directory / DATABASE_NAME
        self._witness = Witness(
            environment.open_database(path, LOG_SCHEMA, is_durable=True, check=check_log_tail)
        )
        self._credentials = credentials
        self._dialer = dialer
        self._worker = environment.create_worker("witness")
        self._connections: set[Connection] = set()
        self._leader: tuple[Connection, int] | None = None
        for address in addresses:
            tasks.start_service(self._maintain_connection(address))

    async def serve_request(self, connection: Connection, request: WitnessRequest) -> WitnessReply:
        if connection not in self._connections:
            raise RefusalError("forbidden", "this connection does not belong to the witness")
        try:
            reply = await self._worker.run_function(self._witness.handle_request, request)
        except sqlite3.OperationalError as error:
            raise RefusalError("disk_full", f"the witness cannot write its log: {error}") from error
        if self._leader and self._leader[0] is not connection and self._leader[1] < reply.promised_epoch:
            # An idle coordinator would not notice the takeover; on reconnecting it asks, and is refused.
            self._leader[0].abort()
            self._leader = None
        if isinstance(request, Append) and reply.is_accepted:
            self._leader = connection, request.epoch
        return reply

    async def _maintain_connection(self, address: str) -> None:
        while True:
            result = await self._dialer.dial_coordinator(address, self._credentials)
            error = result if isinstance(result, Exception) else await self._serve_coordinator(result)
            await asyncio.sleep(self._dialer.record_error(address, error))

    async def _serve_coordinator(self, connection: Connection) -> Exception:
        """Return the reason why the connection closed."""
        self._connections.add(connection)
        connection.send_notification(None)
        await self._dialer.wait_for_disconnect(connection, _SILENCE_TIMEOUT_S)
        self._connections.remove(connection)
        return connection.close_reason
