"""Passes the clinics' messages to the core in slices, so that a backlog starves no timer and no commit."""

import asyncio

from peermoe.coordinator.core import events
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.errors import RefusalError
from peermoe.protocol.control import ClinicMessage
from peermoe.transport.connection import Connection
from peermoe.transport.liveness import TICK_S

# The failure detector counts a silence in ticks, so it notices no pause during a longer slice.
_SLICE_S = TICK_S / 2
# A connection's longer backlog is handled at once, so that TCP slows its sender down.
_MAX_MESSAGE_COUNT = 1024


class Inbox:
    def __init__(self, core: CoreDriver, epoch_ended: asyncio.Future[None]) -> None:
        self._epoch_ended = epoch_ended
        self._core = core
        self._loop = asyncio.get_running_loop()
        self._messages: dict[Connection, list[ClinicMessage]] = {}
        self._is_scheduled = False

    def add_messages(self, connection: Connection, messages: list[ClinicMessage]) -> None:
        backlog = self._messages.setdefault(connection, [])
        backlog += messages
        if len(backlog) > _MAX_MESSAGE_COUNT:
            self.handle_backlog(connection)
        elif not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._handle_slice)

    def handle_backlog(self, connection: Connection) -> None:
        """Call it before any other event of the connection's clinic, which must follow these messages."""
        if (messages := self._messages.pop(connection, None)) is None or self._epoch_ended.done():
            return
        try:
            self._core.send_event(events.MessagesReceived(connection.identity.name, messages))
        except RefusalError as error:
            connection.reject_peer(error.code, str(error))

    def _handle_slice(self) -> None:
        stop_at = self._loop.time() + _SLICE_S
        for connection in list(self._messages):
            self.handle_backlog(connection)
            if self._loop.time() >= stop_at:
                break
        self._is_scheduled = bool(self._messages)
        if self._is_scheduled:
            self._loop.call_soon(self._handle_slice)
