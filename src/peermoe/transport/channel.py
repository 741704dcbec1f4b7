"""The messages between a coordinator and one of its front-end processes, in batches over two pipes."""

import asyncio
import contextlib
import fcntl
import os
import struct
from collections.abc import Callable
from typing import Final

# Body length, operation, and the stream's id.
_HEADER: Final = struct.Struct("<IBQ")
MAX_BODY_BYTES: Final = 512 << 10
# Linux's default limit for an unprivileged process.
PIPE_BYTES: Final = 1 << 20
# A larger batch leaves before the end of the loop's iteration, so that both processes work on a broadcast.
_BATCH_BYTES: Final = 64 << 10
_MAX_READS_PER_WAKEUP: Final = 4
# From Linux's headers. A Python that was built with old ones lacks it.
_F_SETPIPE_SZ: Final = 1031


class Operation:
    """Plain integers, like `frames.Kind`."""

    # In both directions: a stream's bytes.
    DATA = 0
    # The front end answers each of these with the same operation, once it is complete.
    HANDSHAKE = 1
    DRAIN = 2
    CLOSE = 3
    PROBE = 7
    # From the coordinator.
    START_READING = 4
    RELOAD_CREDENTIALS = 5
    # From the front end. The body of a loss is its reason.
    LOSS = 6


class Channel:
    def __init__(
        self,
        read_descriptor: int,
        write_descriptor: int,
        on_message: Callable[[int, int, memoryview], None],
        on_end: Callable[[], None],
    ) -> None:
        """Takes ownership of the descriptors. The view passed to `on_message` is valid only in that call."""
        # The messages that the pipe has not taken yet.
        self.unsent = bytearray()
        self.on_drained: Callable[[], None] = lambda: None
        self._read_descriptor, self._write_descriptor = read_descriptor, write_descriptor
        self._on_message, self._on_end = on_message, on_end
        self._loop = asyncio.get_running_loop()
        self._buffer = memoryview(bytearray(PIPE_BYTES + MAX_BODY_BYTES + _HEADER.size))
        self._filled_bytes = 0
        self._flush_bytes = _BATCH_BYTES
        self._is_blocked = self._is_closed = False
        os.set_blocking(read_descriptor, False)
        os.set_blocking(write_descriptor, False)
        with contextlib.suppress(PermissionError):
            fcntl.fcntl(write_descriptor, _F_SETPIPE_SZ, PIPE_BYTES)
        self._loop.add_reader(read_descriptor, self._read_messages)

    def send_message(self, operation: int, stream_id: int, body: bytes | memoryview = b"") -> None:
        if not (unsent := self.unsent):
            self._loop.call_soon(self._flush_messages)
        unsent += _HEADER.pack(len(body), operation, stream_id)
        unsent += body
        if len(unsent) >= self._flush_bytes:
            self._flush_messages()

    def close(self) -> None:
        """The messages that the pipe cannot take at once are lost."""
        if not self._is_closed:
            self._flush_messages()
            self._is_closed = True
            self._loop.remove_reader(self._read_descriptor)
            self._loop.remove_writer(self._write_descriptor)
            os.close(self._read_descriptor)
            os.close(self._write_descriptor)

    def _flush_messages(self) -> None:
        if self._is_closed:
            self.unsent.clear()
        if not self.unsent:
            return
        try:
            del self.unsent[: os.write(self._write_descriptor, self.unsent)]
        except BlockingIOError:
            pass
        except BrokenPipeError:
            # The reader reports the end, after it has delivered the last messages.
            self.unsent.clear()
        self._flush_bytes = len(self.unsent) + _BATCH_BYTES
        if self.unsent and not self._is_blocked:
            self._is_blocked = True
            self._loop.add_writer(self._write_descriptor, self._flush_messages)
        elif self._is_blocked and not self.unsent:
            self._is_blocked = False
            self._loop.remove_writer(self._write_descriptor)
            self.on_drained()

    def _read_messages(self) -> None:
        for _ in range(_MAX_READS_PER_WAKEUP):
            try:
                count = os.readv(self._read_descriptor, [self._buffer[self._filled_bytes :]])
            except BlockingIOError:
                return
            if not count:
                self.close()
                self._on_end()
                return
            self._dispatch_messages(self._filled_bytes + count)
            if count < PIPE_BYTES // 2 or self._is_closed:
                return

    def _dispatch_messages(self, filled_bytes: int) -> None:
        buffer, offset = self._buffer, 0
        while (start := offset + _HEADER.size) <= filled_bytes:
            length, operation, stream_id = _HEADER.unpack_from(buffer, offset)
            if start + length > filled_bytes:
                break
            offset = start + length
            try:
                self._on_message(operation, stream_id, buffer[start:offset])
            except Exception as error:
                # The rest of the batch belongs to other streams.
                self._loop.call_exception_handler({"message": "a stream has failed", "exception": error})
        self._filled_bytes = filled_bytes - offset
        if self._filled_bytes:
            buffer[: self._filled_bytes] = buffer[offset:filled_bytes]
