"""Builds a site: node namespace -- veth -- router namespace -- TUN device.

The queues are in the router, as in a modem. On the node's own device, TCP would see them and hold its packets
back (TCP small queues), so a queue would never fill.
"""

import ctypes
import fcntl
import os
import socket
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from peermoe.errors import InputError
from peermoe.runtime.child import fork_child, receive_message
from peermoe.testing.emulator.sites import Site

QUEUE_MS: Final = 100
# The largest packet that TCP hands to the link. The link counts it as its segments of 1,500 bytes.
MAX_PACKET_BYTES: Final = 48 * 1024

_CLONE_NEWUSER, _CLONE_NEWNET = 0x10000000, 0x40000000
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_IFF_TUN, _IFF_MULTI_QUEUE, _IFF_NO_PI, _IFF_VNET_HDR = 0x1, 0x100, 0x1000, 0x4000
_TUN_F_CSUM, _TUN_F_TSO4 = 0x1, 0x2
_FRAME_BYTES: Final = 1514
_BURST_MS: Final = 4
# Without ARP a device sends to its own MAC address, so both ends of the veth pair have the same one.
_VETH_OPTIONS: Final = f"address 02:00:00:00:00:01 gso_max_size {MAX_PACKET_BYTES}"

_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int, call: str) -> None:
    if result:
        raise OSError(error_number := ctypes.get_errno(), f"{call}: {os.strerror(error_number)}")


def set_namespace(descriptor: int) -> None:
    _check_result(_libc.setns(descriptor, 0), "setns")


@dataclass(frozen=True)
class Namespace:
    """A site's namespaces, which exist as long as the emulator's process."""

    user_path: str
    network_path: str

    def enter(self) -> None:
        """Move the calling process, which must have one thread, into the site."""
        for descriptor in [os.open(path, os.O_RDONLY) for path in (self.user_path, self.network_path)]:
            set_namespace(descriptor)
            os.close(descriptor)
        # A proxy that this machine is configured with cannot be reached from the site.
        os.environ["no_proxy"] = "*"

    def create_socket(self) -> socket.socket:
        """Return a TCP socket inside the site, without moving the calling process."""
        child = fork_child(self._send_socket)
        descriptors = receive_message(child.control)[1]
        child.kill_process()
        return socket.socket(fileno=descriptors[0])

    def _send_socket(self, channel: socket.socket) -> None:
        self.enter()
        socket.send_fds(channel, [b"\0"], [socket.socket().detach()])

    def wrap_command(self, command: list[str]) -> list[str]:
        options = [f"--user={self.user_path}", f"--net={self.network_path}", "--preserve-credentials"]
        return ["nsenter", *options, "env", "no_proxy=*", *command]


def create_user_namespace() -> None:
    """Gives the calling process the right to create and configure networks, also without root."""
    user_id, group_id = os.geteuid(), os.getegid()
    _check_result(_libc.unshare(_CLONE_NEWUSER), "unshare")
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")


def _create_network_namespace() -> int:
    _check_result(_libc.unshare(_CLONE_NEWNET), "unshare")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _run_batch(program: str, *commands: str) -> None:
    result = subprocess.run(
        [program, "-batch", "-"], input="\n".join(commands), text=True, capture_output=True
    )
    if result.returncode:
        raise InputError(f"{program} failed: {' '.join(result.stderr.split())}")


def _format_queue(device: str, mbps: float) -> str:
    bytes_per_ms = mbps * 125
    burst_bytes = max(round(bytes_per_ms * _BURST_MS), 2 * _FRAME_BYTES + 100)
    limit_bytes = max(round(bytes_per_ms * QUEUE_MS), 4 * _FRAME_BYTES)
    return (
        f"qdisc add dev {device} root tbf rate {round(mbps * 1e6)}bit burst {burst_bytes} limit {limit_bytes}"
    )


@dataclass(frozen=True)
class SiteDescriptors:
    node_namespace: int
    router_namespace: int
    # Reads return what has passed the uplink, each connection's on one queue. Writes enter the downlink.
    tun_queues: list[int]


def _open_tun_queue() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    flags = _IFF_TUN | _IFF_MULTI_QUEUE | _IFF_NO_PI | _IFF_VNET_HDR
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", b"uplink", flags))
    # With the offloads, a burst of segments costs one read and one write, and no checksum.
    fcntl.ioctl(descriptor, _TUNSETOFFLOAD, _TUN_F_CSUM | _TUN_F_TSO4)
    return descriptor


def create_site(site: Site, queue_count: int) -> SiteDescriptors:
    """Leaves the calling thread in the site's namespace."""
    node_namespace, router_namespace = _create_network_namespace(), _create_network_namespace()
    tun_queues = [_open_tun_queue() for _ in range(queue_count)]
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    node_path = f"/proc/{os.getpid()}/fd/{node_namespace}"
    _run_batch(
        "ip",
        f"link add downlink {_VETH_OPTIONS} type veth peer name eth0 {_VETH_OPTIONS} netns {node_path}",
        "link set downlink arp off up",
        "link set uplink txqueuelen 8192 up",
        f"route add {site.address} dev downlink",
        "route add default dev uplink",
    )
    _run_batch("tc", _format_queue("uplink", site.uplink_mbps), _format_queue("downlink", site.downlink_mbps))
    set_namespace(node_namespace)
    _run_batch(
        "ip",
        "link set lo up",
        "link set eth0 arp off up",
        f"address add {site.address} dev eth0",
        "route add default dev eth0",
    )
    return SiteDescriptors(node_namespace, router_namespace, tun_queues)
