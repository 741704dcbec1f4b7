"""Accepts the API's connections. aiohttp's listener would keep any number of idle ones forever."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Iterable

from aiohttp import web

from peermoe.durations import POLL_S
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.connection_limit import ConnectionLimit

logger = logging.getLogger(__name__)

_MAX_ANONYMOUS_COUNT = 1024


class Acceptor:
    """A connection can be evicted until the server removes it from `anonymous_handlers`."""

    def __init__(
        self, server: web.Server, listeners: Iterable[tuple[socket.socket, ssl.SSLContext | None]]
    ) -> None:
        self.is_accepting = False
        self._server = server
        self._contexts = dict(listeners)
        self._loop = asyncio.get_running_loop()
        self._tasks = TaskOwner()
        self._limit = ConnectionLimit(_MAX_ANONYMOUS_COUNT)
        self.anonymous_handlers: set[web.RequestHandler] = set()

    def set_accepting(self, is_accepting: bool) -> None:
        self.is_accepting = is_accepting
        for listener in self._contexts:
            if is_accepting:
                listener.setblocking(False)
                self._loop.add_reader(listener.fileno(), self._accept_connections, listener)
            else:
                self._loop.remove_reader(listener.fileno())

    async def stop_accepting(self) -> None:
        self.set_accepting(False)
        await self._tasks.cancel_tasks()

    def _resume_accepting(self) -> None:
        if self.is_accepting:
            self.set_accepting(True)

    def _accept_connections(self, listener: socket.socket) -> None:
        # A small batch lets the accepted connections run before others can evict them.
        for _ in range(_MAX_ANONYMOUS_COUNT // 16):
            try:
                accepted, (host, *_) = listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.warning("cannot accept an API connection: %s", error)
                self._loop.remove_reader(listener.fileno())
                self._loop.call_later(POLL_S, self._resume_accepting)
                return
            self._tasks.start_task(self._watch_connection(accepted, host, self._contexts[listener]))

    async def _watch_connection(
        self, accepted: socket.socket, host: str, context: ssl.SSLContext | None
    ) -> None:
        handler, transport = self._server(), None
        self.anonymous_handlers.add(handler)
        try:
            with contextlib.suppress(OSError), self._limit.track_connection(host):
                transport, _ = await self._loop.connect_accepted_socket(
                    lambda: handler, accepted, ssl=context
                )
                while handler.connected and handler in self.anonymous_handlers:
                    await asyncio.sleep(POLL_S)
        finally:
            if transport and handler.connected and handler in self.anonymous_handlers:
                transport.abort()
            elif transport is None and handler.connected:
                # uvloop closes the transport of a cancelled call without telling its protocol.
                handler.connection_lost(None)
            self.anonymous_handlers.discard(handler)
