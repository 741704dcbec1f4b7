"""A front-end process: TLS and the system calls of some of a coordinator's connections.

It neither parses nor creates a frame, so a paused coordinator answers no probe. It exits with its pipe's end.
"""

import asyncio
import gc
import select
import signal
import socket
import sys
import time
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from peermoe.runtime.tasks import TaskOwner
from peermoe.transport import tls
from peermoe.transport.channel import PIPE_BYTES, Channel, Operation
from peermoe.transport.stream import TlsStream, get_poller

# Frames that arrive within this time share a wake-up of this process and of the coordinator.
_READ_INTERVAL_S = 0.008


class FrontEndServer:
    def __init__(self, sockets: socket.socket, tls_files: list[Path]) -> None:
        """`sockets` delivers the socket of each `HANDSHAKE`. `tls_files` are `create_context`'s arguments."""
        self.tasks = TaskOwner()
        self._sockets = sockets
        self._create_context = partial(tls.create_context, *tls_files, is_server=True)
        self._context = self._create_context()
        self._streams: dict[int, TlsStream] = {}
        self._handshakes: dict[int, asyncio.Task[None]] = {}
        # The streams that are not read until the coordinator has taken the backlog, so that TCP slows them.
        self._suspended_ids: list[int] = []
        self._channel = Channel(
            sys.stdin.fileno(), sys.stdout.fileno(), self._handle_message, self.tasks.stop_node
        )
        self._channel.on_drained = self._resume_streams
        self._read_at = 0.0
        get_poller().before_reading = self._wait_for_batch

    def _wait_for_batch(self) -> None:
        """A timer would have to remove the poller from the loop, and adding it again scans all sockets."""
        if self.tasks.stopped.done():
            # The channel has closed its descriptors.
            return
        if (wait_s := self._read_at + _READ_INTERVAL_S - time.monotonic()) > 0 and not self._channel.unsent:
            select.select([sys.stdin], [], [], wait_s)
        self._read_at = time.monotonic()

    def _handle_message(self, operation: int, stream_id: int, body: memoryview) -> None:
        if operation == Operation.DATA:
            self._streams[stream_id].write_data(body)
        elif operation == Operation.HANDSHAKE:
            self._start_handshake(stream_id)
        elif operation == Operation.START_READING:
            self._start_reading(stream_id)
        elif operation == Operation.DRAIN:
            stream = self._streams[stream_id]
            stream.on_drained = partial(self._report_drain, stream_id)
            if not stream.unsent_bytes:
                stream.on_drained()
        elif operation == Operation.CLOSE:
            if task := self._handshakes.get(stream_id):
                # The task watches the descriptor, so it must end before another socket gets that number.
                task.cancel()
                task.add_done_callback(lambda _: self._close_stream(stream_id))
            else:
                self._close_stream(stream_id)
        elif operation == Operation.PROBE:
            self._channel.send_message(Operation.PROBE, 0)
        elif operation == Operation.RELOAD_CREDENTIALS:
            self._context = self._create_context()

    def _start_handshake(self, stream_id: int) -> None:
        try:
            (descriptor,) = socket.recv_fds(self._sockets, 1, 1)[1]
            plain = socket.socket(fileno=descriptor)
            plain.setblocking(False)
            self._streams[stream_id] = TlsStream(plain, self._context)
        except (OSError, ValueError) as error:
            self._channel.send_message(Operation.LOSS, stream_id, str(error).encode())
            return
        task = self._handshakes[stream_id] = self.tasks.start_task(self._complete_handshake(stream_id))
        task.add_done_callback(lambda _: self._handshakes.pop(stream_id))

    async def _complete_handshake(self, stream_id: int) -> None:
        stream = self._streams[stream_id]
        try:
            if not (certificate := await stream.complete_handshake()) or stream.is_http:
                raise ConnectionAbortedError("the client has offered a clinic's protocol, but is no clinic")
        except OSError as error:
            self._report_loss(stream_id, str(error))
        else:
            subject = msgspec.msgpack.encode(certificate["subject"])
            self._channel.send_message(Operation.HANDSHAKE, stream_id, subject)

    def _start_reading(self, stream_id: int) -> None:
        self._streams[stream_id].start_reading(
            partial(self._forward_data, stream_id), partial(self._report_loss, stream_id)
        )

    def _forward_data(self, stream_id: int, data: memoryview) -> None:
        self._channel.send_message(Operation.DATA, stream_id, data)
        if len(self._channel.unsent) > PIPE_BYTES:
            self._streams[stream_id].stop_reading()
            self._suspended_ids.append(stream_id)

    def _resume_streams(self) -> None:
        stream_ids, self._suspended_ids = self._suspended_ids, []
        for stream_id in filter(self._streams.__contains__, stream_ids):
            self._start_reading(stream_id)

    def _report_drain(self, stream_id: int) -> None:
        self._streams[stream_id].on_drained = lambda: None
        self._channel.send_message(Operation.DRAIN, stream_id)

    def _report_loss(self, stream_id: int, reason: str) -> None:
        self._streams[stream_id].stop_reading()
        self._channel.send_message(Operation.LOSS, stream_id, reason.encode())

    def _close_stream(self, stream_id: int) -> None:
        if stream := self._streams.pop(stream_id, None):
            stream.close()
        self._channel.send_message(Operation.CLOSE, stream_id)


async def serve_coordinator(descriptor: str, *tls_files: str) -> None:
    server = FrontEndServer(socket.socket(fileno=int(descriptor)), list(map(Path, tls_files)))
    gc.freeze()
    await server.tasks.stopped


if __name__ == "__main__":
    # A terminal and systemd signal all processes, and the coordinator's last frames must still leave.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    uvloop.run(serve_coordinator(*sys.argv[1:]))
