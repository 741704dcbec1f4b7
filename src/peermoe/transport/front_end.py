"""Moves TLS and the system calls of a large fleet's connections to other processes, and so to other cores.

The coordinator keeps a descriptor of each socket, for the byte meter and the failure detector. Frames, probes
and tokens also stay with it. See journal/front-ends.md.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final

import msgspec

from peermoe.config import Credentials
from peermoe.durations import OPERATION_TIMEOUT_S, POLL_S, STALL_S
from peermoe.transport import tls
from peermoe.transport.channel import MAX_BODY_BYTES, Channel, Operation
from peermoe.transport.stream import TlsStream

logger = logging.getLogger(__name__)

# With fewer clinics, the hop to another process would cost a round more time than it saves.
_MIN_CLINIC_COUNT: Final = 128
# A process keeps up with a broadcast to this many. Further ones would only add wake-ups.
_CLINICS_PER_PROCESS, _MAX_PROCESS_COUNT = 600, 4
# A stream counts as blocked while its front end may hold this many bytes, which would delay a control frame.
_WINDOW_BYTES: Final = 64 << 10
# A silent process is killed once it has not run for this many checks, or has used this much CPU time. Neither
# grows while the coordinator is paused or the process waits for a core, as the elapsed time would.
_MAX_IDLE_CHECK_COUNT, _MAX_SILENT_CPU_S = 4, 2.5 * STALL_S


class HangDetector:
    def __init__(self) -> None:
        self.has_message = False
        self._idle_check_count = 0
        self._checked_cpu_s = self._responsive_cpu_s = 0.0

    def detect_hang(self, cpu_s: float, is_runnable: bool) -> bool:
        """Call it once after each probe, with the process's total CPU time."""
        if self.has_message:
            self._responsive_cpu_s = cpu_s
        is_idle = not (self.has_message or is_runnable or cpu_s > self._checked_cpu_s)
        self._idle_check_count = self._idle_check_count + 1 if is_idle else 0
        self.has_message, self._checked_cpu_s = False, cpu_s
        return (
            self._idle_check_count >= _MAX_IDLE_CHECK_COUNT
            or cpu_s - self._responsive_cpu_s > _MAX_SILENT_CPU_S
        )


class RemoteStream:
    """A `Stream` whose TLS session is in a front-end process."""

    def __init__(self, local: TlsStream, channel: Channel, stream_id: int) -> None:
        """Takes ownership of `local`, of which it uses only the TCP socket."""
        self.local = local
        self.is_closed = False
        # Without effect: a front end reads all streams in batches.
        self.poll_interval_s = 0.0
        self.unsent_bytes = 0
        self.on_drained: Callable[[], None] = lambda: None
        self.limit_rate, self.limit_unsent_bytes = local.limit_rate, local.limit_unsent_bytes
        self.read_statistics = local.read_statistics
        self._channel, self._id, self._meter = channel, stream_id, local.meter
        # The bytes that the kernel is not known to have, and those of them that the open `DRAIN` follows.
        self._unconfirmed_bytes = self._draining_bytes = 0
        self._handshake: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self.on_data: Callable[[memoryview], None]
        self._on_lost: Callable[[str], None] | None = None
        self._loss_reason: str | None = None

    async def complete_handshake(self) -> dict[str, Any]:
        """Return the subject of the peer's verified certificate. Raises OSError."""
        subject = await self._handshake
        if subject is None or self._loss_reason is not None:
            raise ConnectionResetError(self._loss_reason)
        return {"subject": msgspec.msgpack.decode(subject)}

    def start_reading(self, on_data: Callable[[memoryview], None], on_lost: Callable[[str], None]) -> None:
        self.on_data, self._on_lost = on_data, on_lost
        self._channel.send_message(Operation.START_READING, self._id)

    def write_data(self, data: bytes) -> None:
        if self.is_closed:
            return
        if self._meter:
            self._meter.record_write(len(data))
        if len(data) <= MAX_BODY_BYTES:
            self._channel.send_message(Operation.DATA, self._id, data)
        else:
            for start in range(0, len(data), MAX_BODY_BYTES):
                part = memoryview(data)[start : start + MAX_BODY_BYTES]
                self._channel.send_message(Operation.DATA, self._id, part)
        self._unconfirmed_bytes += len(data)
        if self._unconfirmed_bytes >= _WINDOW_BYTES:
            self._request_drain()

    def close(self) -> None:
        """The meter counts the socket until the front end has written the last frames."""
        if not self.is_closed:
            self.is_closed, self.unsent_bytes = True, 0
            self._channel.send_message(Operation.CLOSE, self._id)

    def handle_message(self, operation: int, body: memoryview) -> None:
        if self.is_closed:
            return
        if operation == Operation.DRAIN:
            self._unconfirmed_bytes -= self._draining_bytes
            self.unsent_bytes = self._draining_bytes = 0
            if self._unconfirmed_bytes >= _WINDOW_BYTES:
                self._request_drain()
            else:
                self.on_drained()
        elif operation == Operation.LOSS:
            self.handle_loss(str(body, "utf-8"))
        elif not self._handshake.done():
            self._handshake.set_result(bytes(body))

    def handle_loss(self, reason: str) -> None:
        self._loss_reason = reason
        if not self._handshake.done():
            self._handshake.set_result(None)
        if self._on_lost and not self.is_closed:
            self._on_lost(reason)

    def _request_drain(self) -> None:
        self.unsent_bytes = self._unconfirmed_bytes
        if not self._draining_bytes:
            self._draining_bytes = self._unconfirmed_bytes
            self._channel.send_message(Operation.DRAIN, self._id)


class FrontEnd:
    def __init__(self, credentials: Credentials, on_end: Callable[["FrontEnd"], None]) -> None:
        """Start the process. Raises OSError."""
        self.streams: dict[int, RemoteStream] = {}
        self._ids = itertools.count(1)
        self._cpu_s = 0.0
        tls_files = credentials.ca_file, credentials.certificate_file, credentials.key_file
        with contextlib.ExitStack() as on_failure, contextlib.ExitStack() as child_ends:
            self._sockets, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
            on_failure.enter_context(self._sockets).setblocking(False)
            descriptor = child_ends.enter_context(child_socket).fileno()
            child_input, output = os.pipe()
            child_ends.callback(os.close, child_input)
            on_failure.callback(os.close, output)
            source, child_output = os.pipe()
            child_ends.callback(os.close, child_output)
            on_failure.callback(os.close, source)
            # With -P, the working directory cannot supply a module.
            command = [sys.executable, "-P", "-m", "peermoe.transport.front_end_process", str(descriptor)]
            self.process = subprocess.Popen(
                [*command, *tls_files], stdin=child_input, stdout=child_output, pass_fds=[descriptor]
            )
            on_failure.pop_all()
        self.channel = Channel(source, output, self._handle_message, lambda: on_end(self))
        self._hang_detector = HangDetector()
        self._probe_process()

    def read_cpu_time(self) -> float:
        if self.process.returncode is None:
            with contextlib.suppress(OSError):
                # The result of clock_getcpuclockid(3), which Python lacks.
                self._cpu_s = time.clock_gettime(~self.process.pid << 3 | 2)
        return self._cpu_s

    def adopt_stream(self, local: TlsStream) -> RemoteStream:
        """Raises OSError if the front end has too many sockets to receive."""
        socket.send_fds(self._sockets, [b"\0"], [local.socket.fileno()])
        self.channel.send_message(Operation.HANDSHAKE, stream_id := next(self._ids))
        self.streams[stream_id] = stream = RemoteStream(local, self.channel, stream_id)
        return stream

    def stop_process(self) -> None:
        """The process first writes the frames that it has been sent. Its streams are lost."""
        self._check_timer.cancel()
        self.read_cpu_time()
        self.channel.close()
        self._sockets.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(STALL_S / 10)
        self.process.kill()
        self.process.wait()
        while self.streams:
            stream = self.streams.popitem()[1]
            stream.handle_loss("the front-end process has ended")
            stream.local.close()

    def _probe_process(self) -> None:
        self.channel.send_message(Operation.PROBE, 0)
        self._check_timer = asyncio.get_running_loop().call_later(POLL_S, self._check_process)

    def _check_process(self) -> None:
        if self._hang_detector.detect_hang(self.read_cpu_time(), self._is_runnable()):
            logger.warning("killing front-end process %d, which answers no probe", self.process.pid)
            # The end of its pipe then closes its streams.
            self.process.kill()
        else:
            self._probe_process()

    def _is_runnable(self) -> bool:
        try:
            return Path(f"/proc/{self.process.pid}/stat").read_bytes().rpartition(b") ")[2].startswith(b"R")
        except OSError:
            # The coordinator may have no free descriptor, which says nothing about the process.
            return True

    def _handle_message(self, operation: int, stream_id: int, body: memoryview) -> None:
        self._hang_detector.has_message = True
        if operation == Operation.DATA:
            if not (stream := self.streams[stream_id]).is_closed:
                if meter := stream.local.meter:
                    meter.record_read(len(body))
                stream.on_data(body)
        elif operation == Operation.CLOSE:
            self.streams.pop(stream_id).local.close()
        elif operation != Operation.PROBE:
            self.streams[stream_id].handle_message(operation, body)


class FrontEndPool:
    """Its processes start once the coordinator has `min_clinic_count` clinics."""

    def __init__(
        self, credentials: Credentials, min_clinic_count: int = _MIN_CLINIC_COUNT, process_count: int = 0
    ) -> None:
        """Without `process_count`, it follows the fleet's size, up to one for every second core."""
        self.front_ends: list[FrontEnd] = []
        self._credentials = credentials
        self._min_clinic_count = min_clinic_count
        self._min_process_count = process_count
        self._max_process_count = process_count or min(len(os.sched_getaffinity(0)) // 2, _MAX_PROCESS_COUNT)
        self._start_after = -math.inf
        self._ended_cpu_s = 0.0

    async def offload_stream(self, stream: TlsStream, clinic_count: int) -> TlsStream | RemoteStream:
        """Return `stream` or its replacement. Call it before the handshake. Raises OSError.

        Witnesses, standbys and commands stay in this process, so no commit waits behind a broadcast.
        """
        if clinic_count >= self._min_clinic_count:
            self._start_processes(
                max(math.ceil(clinic_count / _CLINICS_PER_PROCESS), self._min_process_count)
            )
        is_clinic = self.front_ends and tls.CLINIC_PROTOCOL.encode() in await stream.peek_client_hello()
        if is_clinic and self.front_ends:
            with contextlib.suppress(OSError):
                return min(self.front_ends, key=lambda item: len(item.streams)).adopt_stream(stream)
        return stream

    def read_cpu_time(self) -> float:
        return self._ended_cpu_s + sum(map(FrontEnd.read_cpu_time, self.front_ends))

    def reload_credentials(self) -> None:
        for front_end in self.front_ends:
            front_end.channel.send_message(Operation.RELOAD_CREDENTIALS, 0)

    def stop_processes(self) -> None:
        self._max_process_count = 0
        for front_end in self.front_ends:
            front_end.channel.close()
        while self.front_ends:
            self.front_ends.pop().stop_process()

    def _start_processes(self, count: int) -> None:
        if time.monotonic() < self._start_after:
            return
        try:
            while len(self.front_ends) < min(count, self._max_process_count):
                self.front_ends.append(FrontEnd(self._credentials, self._handle_end))
        except OSError as error:
            logger.warning("cannot start a front-end process: %s", error)
            self._start_after = time.monotonic() + OPERATION_TIMEOUT_S

    def _handle_end(self, front_end: FrontEnd) -> None:
        self.front_ends.remove(front_end)
        front_end.stop_process()
        self._ended_cpu_s += front_end.read_cpu_time()
        logger.warning("a front-end process has ended with status %s", front_end.process.returncode)
        self._start_after = time.monotonic() + OPERATION_TIMEOUT_S
