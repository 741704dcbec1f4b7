"""Measures a coordinator's CPU time for one frame, beside that of a bare TLS socket.

python -m benchmarks.frames --connections 1000
python -m benchmarks.frames --connections 1000 --front-ends

Another process echoes each frame. The caches are flushed between the passes, as the core's work does.
"""

import argparse
import asyncio
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.control_plane import find_free_port
from peermoe.config import Credentials, LinkConfig
from peermoe.enrolment.authority import create_authority
from peermoe.runtime.process_settings import raise_descriptor_limit
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.allowance import Allowance
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.front_end import FrontEndPool
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.meter import ByteMeter
from peermoe.transport.tls import CLINIC_ROLE, COORDINATOR_ROLE

CONTENT = bytes(200)
PASS_COUNT = 15
# The time that the other process gets for each echo.
ECHO_S = 0.0002


class Counter:
    max_frame_bytes = 1 << 20

    def __init__(self, echoes: bool) -> None:
        self.count, self._echoes = 0, echoes

    def handle_request(self, connection: Connection, body: bytes) -> None:
        pass

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        self.count += 1
        if self._echoes:
            connection.send_notification(CONTENT)


def create_endpoint(credentials: Credentials, handler: Counter, is_clinic: bool) -> Endpoint:
    limiter = ByteLimiter(Allowance(1e12, 30), is_clinic=is_clinic)
    endpoint = Endpoint("benchmark", credentials, LinkConfig(), TaskOwner(), limiter=limiter)
    endpoint.handlers = {COORDINATOR_ROLE if is_clinic else CLINIC_ROLE: handler}
    if not is_clinic:
        limiter.open_first_epoch()
    return endpoint


async def run_clinics(credentials: Credentials, address: str, connection_count: int) -> None:
    endpoint = create_endpoint(credentials, Counter(echoes=True), is_clinic=True)
    await asyncio.sleep(1)
    for _ in range(connection_count):
        await endpoint.dial_coordinator(address)
    await asyncio.Event().wait()


async def run_coordinator(credentials: Credentials, address: str, arguments: argparse.Namespace) -> None:
    endpoint = create_endpoint(credentials, counter := Counter(echoes=False), is_clinic=False)
    connection_count, pool = arguments.connections, FrontEndPool(credentials, 0, process_count=2)
    endpoint.front_ends = pool if arguments.front_ends else None
    endpoint.start_listening(address, ByteMeter())
    while len(endpoint.connections) < connection_count:
        await asyncio.sleep(0.5)
    await asyncio.sleep(0.5)
    connections, memory = list(endpoint.connections), np.zeros(8 << 20)
    frame, buffer = bytes([202, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0xC4, 200]) + CONTENT, bytearray(1 << 14)

    async def send_frames() -> None:
        counter.count = 0
        for connection in connections:
            connection.send_notification(CONTENT)
            endpoint.link.uplink.write_batch()
        # The second iteration writes to the front ends.
        for _ in range(1 + arguments.front_ends):
            await asyncio.sleep(0)

    async def receive_frames() -> None:
        while counter.count < connection_count:
            await asyncio.sleep(0)

    async def send_bare() -> None:
        for connection in connections:
            connection._outflows.stream.socket.send(frame)

    async def receive_bare() -> None:
        for connection in connections:
            connection._outflows.stream.socket.recv_into(buffer)

    bare_steps = () if arguments.front_ends else (send_bare, receive_bare)
    front_end_s = pool.read_cpu_time()
    times_us: dict[Callable[[], Awaitable[None]], list[float]] = {
        step: [] for step in (send_frames, receive_frames, *bare_steps)
    }
    for _ in range(PASS_COUNT):
        for step, values in times_us.items():
            time.sleep(ECHO_S * connection_count)
            memory += 1
            started_s = time.thread_time()
            await step()
            values.append(1e6 * (time.thread_time() - started_s) / connection_count)
    print(", ".join(f"{step.__name__} {statistics.median(us):.1f} us" for step, us in times_us.items()))
    front_end_us = 1e6 * (pool.read_cpu_time() - front_end_s) / connection_count / PASS_COUNT
    print(f"front ends, both directions {front_end_us:.1f} us")
    endpoint.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--front-ends", action="store_true", help="as a large fleet's coordinator")
    arguments = parser.parse_args()
    connection_count, address = arguments.connections, f"127.0.0.1:{find_free_port()}"
    raise_descriptor_limit()
    with tempfile.TemporaryDirectory() as name:
        directory, credentials = Path(name), {}
        authority = create_authority(ca_file := directory / "ca.crt", directory / "ca.key")
        for role in (CLINIC_ROLE, COORDINATOR_ROLE):
            credentials[role] = Credentials(
                ca_file=ca_file,
                certificate_file=directory / f"{role}.crt",
                key_file=directory / f"{role}.key",
            )
            authority.issue_credentials(role, role, credentials[role], 1)
        multiprocessing.get_context("fork").Process(
            target=lambda: uvloop.run(run_clinics(credentials[CLINIC_ROLE], address, connection_count)),
            daemon=True,
        ).start()
        uvloop.run(run_coordinator(credentials[COORDINATOR_ROLE], address, arguments))


if __name__ == "__main__":
    main()
