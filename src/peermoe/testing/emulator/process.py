"""The emulator's process. It owns the namespaces, so nothing is left behind however it ends."""

import asyncio
import math
import os
import socket
import sys
from collections.abc import Sequence
from contextlib import suppress
from typing import Final

import msgspec

from peermoe.errors import InputError
from peermoe.runtime.child import bind_to_parent, fork_child, open_prefork_executor
from peermoe.runtime.exit_codes import run_and_exit
from peermoe.runtime.process_settings import raise_descriptor_limit
from peermoe.testing.emulator.api_proxy import serve_apis
from peermoe.testing.emulator.forwarder import Forwarder, Statistics, create_counters, sum_counters
from peermoe.testing.emulator.namespaces import Namespace, create_site, create_user_namespace
from peermoe.testing.emulator.sites import Site, SocketAddress

_SO_SNDBUFFORCE, _SO_RCVBUFFORCE = 32, 33
_TUNNEL_BUFFER_BYTES: Final = 64 << 20
_MAX_REPLY_BYTES: Final = 1 << 20
_SITES_PER_FORWARDER: Final = 4
_CORES_PER_FORWARDER: Final = 4
# One forwarder carries about 700 Mbps of slow connections, so all of them share a faster site's traffic.
_MAX_FORWARDER_MBPS: Final = 500
# A forwarder that waits for a core delays packets beyond their round trip.
_NICENESS: Final = -15


def _open_tunnel(address: SocketAddress) -> socket.socket:
    """The forwarders share the port, and the kernel gives each sender's batches to one of them."""
    tunnel = socket.socket(type=socket.SOCK_DGRAM)
    tunnel.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    for option in (_SO_SNDBUFFORCE, _SO_RCVBUFFORCE):
        with suppress(PermissionError):
            tunnel.setsockopt(socket.SOL_SOCKET, option, _TUNNEL_BUFFER_BYTES)
    tunnel.setblocking(False)
    tunnel.bind(address)
    return tunnel


class LinkEmulator:
    """Create it while the calling process has one thread and no event loop."""

    def __init__(self, sites: Sequence[Site], tunnel_address: SocketAddress | None = None) -> None:
        """Build the sites whose tunnel address is `tunnel_address`, and route to the others."""
        self._sites, self._tunnel_address = sites, tunnel_address
        # In order of rate, so that each forwarder gets its share of every tier.
        self._local_sites = sorted(
            (site for site in sites if site.tunnel_address == tunnel_address),
            key=lambda site: site.uplink_mbps,
        )
        forwarder_count = min(
            math.ceil(len(self._local_sites) / _SITES_PER_FORWARDER),
            math.ceil(len(os.sched_getaffinity(0)) / _CORES_PER_FORWARDER),
        )
        self._counters = [create_counters() for _ in range(forwarder_count)]
        sys.stdout.flush()
        sys.stderr.flush()
        self._child = fork_child(self._run_emulator)
        pid, content = self._child.pid, self._child.control.recv(_MAX_REPLY_BYTES)
        reply = msgspec.json.decode(content) if content else "its process exited"
        if isinstance(reply, str):
            self.close()
            raise InputError(f"cannot emulate links: {reply}")
        self.pids: list[int] = [pid, *reply["forwarder_pids"]]
        self.namespaces = {
            name: Namespace(f"/proc/{pid}/ns/user", f"/proc/{pid}/fd/{descriptor}")
            for name, descriptor in reply["namespaces"].items()
        }

    def get_statistics(self) -> Statistics:
        return sum_counters(self._counters)

    def close(self) -> None:
        self._child.kill_process()

    def _run_emulator(self, control: socket.socket) -> None:
        os.setsid()
        raise_descriptor_limit()
        try:
            listeners, reply = self._start_sites()
        except (OSError, InputError) as error:
            message = f"{error}; this needs ip and tc (iproute2), user namespaces and access to /dev/net/tun"
            control.send(msgspec.json.encode(message))
            return
        control.send(msgspec.json.encode(reply))
        asyncio.run(serve_apis(listeners))

    def _start_sites(self) -> tuple[dict[int, socket.socket], dict[str, object]]:
        sites = self._local_sites
        # Sockets on the machine's own network, and the priority, need the rights of the outer namespace.
        listeners = [site.api_address and socket.create_server(site.api_address) for site in sites]
        tunnels = [self._tunnel_address and _open_tunnel(self._tunnel_address) for _ in self._counters]
        routes: dict[bytes, int | SocketAddress] = {
            socket.inet_aton(site.address): (
                socket.gethostbyname(site.tunnel_address[0]),
                site.tunnel_address[1],
            )
            for site in self._sites
            if site.tunnel_address
        }
        with suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, 0, _NICENESS)
        create_user_namespace()
        bind_to_parent(b"peermoe-links")
        queue_counts = [len(tunnels) if site.uplink_mbps > _MAX_FORWARDER_MBPS else 1 for site in sites]
        with open_prefork_executor() as executor:
            created = list(zip(sites, executor.map(create_site, sites, queue_counts), strict=True))
        forwarder_pids = []
        for index, (tunnel, counters) in enumerate(zip(tunnels, self._counters, strict=True)):
            delays_ms = {}
            for site_index, (site, descriptors) in enumerate(created):
                queues = descriptors.tun_queues
                routes[socket.inet_aton(site.address)] = queue = queues[index % len(queues)]
                if len(queues) > 1 or site_index % len(tunnels) == index:
                    delays_ms[queue] = site.delay_ms
            if (pid := os.fork()) == 0:
                bind_to_parent(b"peermoe-delay")
                for listener in filter(None, listeners):
                    listener.close()
                run_and_exit(Forwarder(delays_ms, routes, tunnel, counters).forward_packets)
            forwarder_pids.append(pid)
        # The API proxy carries large responses and no emulated traffic, so it runs at the usual priority.
        os.setpriority(os.PRIO_PROCESS, 0, max(0, os.getpriority(os.PRIO_PROCESS, 0)))
        namespaces = {site.name: descriptors.node_namespace for site, descriptors in created}
        return (
            {namespaces[site.name]: item for site, item in zip(sites, listeners, strict=True) if item},
            {"namespaces": namespaces, "forwarder_pids": forwarder_pids},
        )
