"""Runs a command, and prints the destination of each TCP connection attempt and each other IP packet.

Run it in a new network namespace. It routes every address to loopback, so no packet leaves the namespace.
"""

import json
import socket
import subprocess
import sys

ETH_P_ALL, ETH_P_IP = 0x0003, 0x0800
TCP_SYN, TCP_ACK = 0x02, 0x10


def parse_destination(packet, ether_type):
    if ether_type == ETH_P_IP:
        protocol, host, payload = packet[9], socket.inet_ntoa(packet[16:20]), packet[4 * (packet[0] & 15) :]
    else:
        protocol, host, payload = packet[6], socket.inet_ntop(socket.AF_INET6, packet[24:40]), packet[40:]
    if protocol == socket.IPPROTO_TCP and payload[13] & (TCP_SYN | TCP_ACK) != TCP_SYN:
        return None
    return protocol, host, int.from_bytes(payload[2:4])


def record_destinations(command):
    assert not subprocess.check_output(["ip", "address", "show", "up"]), "expected a new network namespace"
    for arguments in (
        "link set lo up",
        "route add local default dev lo",
        "-6 route add local default dev lo",
    ):
        subprocess.run(["ip", *arguments.split()], check=True)
    destinations = set()
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as capture,
        subprocess.Popen(command, stdout=sys.stderr) as process,
    ):
        capture.settimeout(0.2)
        while True:
            try:
                packet, (_, ether_type, *_) = capture.recvfrom(128)
                destinations.add(parse_destination(packet, ether_type))
            except TimeoutError:
                if process.poll() is not None:
                    break
    print(json.dumps(sorted(destinations - {None})))
    return process.returncode


if __name__ == "__main__":
    sys.exit(record_destinations(sys.argv[1:]))
