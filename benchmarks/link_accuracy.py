"""Measures the link emulator from outside, with plain TCP sockets.

    python -m benchmarks.link_accuracy [--machines 2]

For each link tier it prints the idle round trip, then in each direction the rate of one connection,
the round trip under a load that fills the queue, and the emulator's CPU time.
"""

import argparse
import socket
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import psutil  # type: ignore[import-untyped]

from peermoe.data.links import LINK_PROFILES
from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks
from peermoe.testing.emulator.process import LinkEmulator
from peermoe.testing.emulator.sites import Site, get_site_address

# The payload's share of a 1,500-byte packet with TCP timestamps.
_PAYLOAD_FRACTION = 1448 / 1500


def connect_sites(
    emulators: list[LinkEmulator], client: Site, server: Site
) -> tuple[socket.socket, socket.socket]:
    namespaces = {name: item for emulator in emulators for name, item in emulator.namespaces.items()}
    with namespaces[server.name].create_socket() as listener:
        listener.bind((server.address, 0))
        listener.listen()
        connection = namespaces[client.name].create_socket()
        connection.connect(listener.getsockname())
        return connection, listener.accept()[0]


def measure_round_trip_ms(first: socket.socket, second: socket.socket, duration_s: float) -> float:
    times, deadline = [], time.monotonic() + duration_s
    while (started_at := time.monotonic()) < deadline:
        first.sendall(b"x")
        second.sendall(second.recv(1))
        first.recv(1)
        times.append(1000 * (time.monotonic() - started_at))
    return statistics.median(times)


def measure_rate_mbps(sender: socket.socket, receiver: socket.socket, duration_s: float) -> float:
    """The rate over `duration_s`, after as long again for slow start."""

    def send_bytes() -> None:
        with suppress(OSError):
            while True:
                sender.sendall(bytes(1 << 20))

    # CUBIC fills the queue, which BBR avoids.
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    threading.Thread(target=send_bytes, daemon=True).start()
    buffer = bytearray(1 << 20)
    with receiver:
        for _ in range(2):
            byte_count, started_at = 0, time.monotonic()
            while (elapsed_s := time.monotonic() - started_at) < duration_s:
                byte_count += receiver.recv_into(buffer)
    return byte_count / elapsed_s / 125_000


def measure_cpu_s(emulators: list[LinkEmulator]) -> float:
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for emulator in emulators for pid in emulator.pids)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--machines", type=int, choices=(1, 2), default=1, help="2 uses the tunnel, on loopback"
    )
    parser.add_argument("--duration", type=float, default=3)
    options = parser.parse_args()
    rates = sorted(
        {(link.uplink_mbps, link.downlink_mbps) for tiers in LINK_PROFILES.values() for link in tiers}
    )
    with ExitStack() as resources, ThreadPoolExecutor() as executor:
        tunnels = list_addresses(reserve_blocks(2, [], resources))[:2] if options.machines == 2 else [None]
        server, *clients = sites = [
            Site(
                name=str(index),
                address=get_site_address(index),
                uplink_mbps=uplink_mbps,
                downlink_mbps=downlink_mbps,
                delay_ms=min(40, 10 * (1 + len(rates) - index)) if index else 10,
                tunnel_address=tunnels[-1 if index else 0],
            )
            for index, (uplink_mbps, downlink_mbps) in enumerate([(2000, 2000), *rates])
        ]
        emulators = [resources.enter_context(closing(LinkEmulator(sites, tunnel))) for tunnel in tunnels]
        for client in clients:
            probe = connect_sites(emulators, client, server)
            idle_ms = measure_round_trip_ms(*probe, 1)
            print(f"round trip of {client.delay_ms + server.delay_ms} ms: {idle_ms:.1f} ms")
            for direction, mbps, order in (("up", client.uplink_mbps, 1), ("down", client.downlink_mbps, -1)):
                cpu_s = measure_cpu_s(emulators)
                sockets = connect_sites(emulators, client, server)[::order]
                rate = executor.submit(measure_rate_mbps, *sockets, options.duration)
                time.sleep(options.duration)
                loaded_ms = measure_round_trip_ms(*probe, options.duration * 0.8)
                measured_mbps = rate.result() / _PAYLOAD_FRACTION
                cpu_percent = 100 * (measure_cpu_s(emulators) - cpu_s) / (2 * options.duration)
                print(
                    f"  {direction:4} {mbps:4g} Mbps: {measured_mbps:6.1f} Mbps with headers, "
                    f"round trip {loaded_ms:3.0f} ms, {cpu_percent:.0f}% of a core"
                )


if __name__ == "__main__":
    main()
