"""Delays packets and carries them between sites. Time is counted in ticks of one millisecond.

Packets for another machine travel in batches, each with the tick at which it is due. The wait for a batch and
the trip between the machines are part of the delay, not added to it.
"""

import math
import mmap
import os
import select
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Final, NoReturn

import msgspec

from peermoe.testing.emulator.namespaces import MAX_PACKET_BYTES
from peermoe.testing.emulator.sites import SocketAddress

# The destination address, after 10 bytes of offload metadata.
_DESTINATION: Final = slice(26, 30)
_MAX_BATCH_BYTES: Final = MAX_PACKET_BYTES + 8192
_BATCH_TICKS: Final = 5
# Bounds the time for which one busy device keeps due packets waiting.
_MAX_READ_COUNT: Final = 256
# Lets the estimate of another machine's clock follow a drift of 200 ppm.
_CLOCK_DRIFT: Final = 2e-4
_BATCH_HEADER: Final = struct.Struct("=dqi")  # send time, sequence number, process id
_PACKET_HEADER: Final = struct.Struct("=qH")
_LATENESS_BUCKET_COUNT: Final = 256
_RECEIVED, _LOST, _SLOW, _FIRST_BUCKET = range(4)


class Statistics(msgspec.Struct):
    # Batches from other machines. A slow one took over `_BATCH_TICKS` ms longer than the fastest.
    received_batch_count: int
    lost_batch_count: int
    slow_batch_count: int
    # The number of packets that were delivered 0, 1, 2, ... ms late. The last bucket has all later ones.
    lateness_counts: list[int]


def create_counters() -> memoryview:
    """Return one forwarder's statistics, in memory that is shared across a fork."""
    return memoryview(mmap.mmap(-1, 8 * (_FIRST_BUCKET + _LATENESS_BUCKET_COUNT))).cast("q")


def sum_counters(counters: list[memoryview]) -> Statistics:
    totals = list(map(sum, zip(*counters, strict=True)))
    return Statistics(totals[_RECEIVED], totals[_LOST], totals[_SLOW], totals[_FIRST_BUCKET:])


def _get_time_ms() -> float:
    return time.monotonic() * 1000


@dataclass
class _Sender:
    """What is known of one forwarder on another machine."""

    # The least difference between this machine's time at arrival and the sender's at departure.
    clock_offset_ms: float = math.inf
    updated_at_ms: float = 0.0
    next_sequence: int = 0


class Forwarder:
    def __init__(
        self,
        delays_ms: Mapping[int, float],
        routes: Mapping[bytes, int | SocketAddress],
        tunnel: socket.socket | None,
        counters: memoryview,
    ) -> None:
        """`delays_ms` has the TUN descriptors to read. A route is a TUN descriptor or another machine."""
        # Rounded down, because a packet waits half a tick on average before it is read.
        self._delay_ticks = {descriptor: int(delay_ms) for descriptor, delay_ms in delays_ms.items()}
        self._routes = routes
        self._tunnel = tunnel
        self._counters = counters
        self._due_packets = defaultdict[int, list[tuple[int, bytes]]](list)
        self._next_tick = 0
        self._pid = os.getpid()
        self._batches: dict[SocketAddress, bytearray] = {}
        self._sent_counts = defaultdict[SocketAddress, int](int)
        self._senders = defaultdict[tuple[SocketAddress, int], _Sender](_Sender)

    def forward_packets(self) -> NoReturn:
        poller = select.epoll()
        for descriptor in [*self._delay_ticks, *([self._tunnel.fileno()] if self._tunnel else [])]:
            poller.register(descriptor, select.EPOLLIN)
        batch_ticks = min(_BATCH_TICKS, min(self._delay_ticks.values()) // 2)
        flush_tick = 0
        while True:
            is_idle = not self._due_packets and not self._batches
            events = poller.poll(-1 if is_idle else 0)
            tick = int(_get_time_ms())
            if is_idle:
                self._next_tick = tick
            for descriptor, _ in events:
                with suppress(BlockingIOError):
                    if descriptor in self._delay_ticks:
                        self._read_packets(
                            descriptor, max(tick + self._delay_ticks[descriptor], self._next_tick)
                        )
                    else:
                        self._receive_batches()
            if tick >= flush_tick:
                flush_tick = tick + batch_ticks
                for address in list(self._batches):
                    self._send_batch(address)
            self._deliver_packets(tick)
            # Sleeping until the next tick, instead of waking for each packet, spreads a wake-up over many.
            if (remaining_ms := tick + 1 - _get_time_ms()) > 0:
                time.sleep(remaining_ms / 1000)

    def _read_packets(self, descriptor: int, due_tick: int) -> None:
        for _ in range(_MAX_READ_COUNT):
            packet = os.read(descriptor, _MAX_BATCH_BYTES)
            route = self._routes.get(packet[_DESTINATION])
            if isinstance(route, int):
                self._due_packets[due_tick].append((route, packet))
            elif route:
                if len(self._batches.get(route, b"")) + len(packet) > _MAX_BATCH_BYTES:
                    self._send_batch(route)
                if (batch := self._batches.get(route)) is None:
                    batch = self._batches[route] = bytearray(_BATCH_HEADER.size)
                batch += _PACKET_HEADER.pack(due_tick, len(packet))
                batch += packet

    def _send_batch(self, address: SocketAddress) -> None:
        assert self._tunnel
        batch = self._batches.pop(address)
        _BATCH_HEADER.pack_into(batch, 0, _get_time_ms(), self._sent_counts[address], self._pid)
        self._sent_counts[address] += 1
        # A machine that is down or a full buffer loses the packets, which the counters show.
        with suppress(OSError):
            self._tunnel.sendto(batch, address)

    def _receive_batches(self) -> None:
        assert self._tunnel
        for _ in range(_MAX_READ_COUNT):
            batch, address = self._tunnel.recvfrom(65536)
            now_ms, (sent_at_ms, sequence, pid) = _get_time_ms(), _BATCH_HEADER.unpack_from(batch)
            sender = self._senders[address, pid]
            drift_ms = _CLOCK_DRIFT * (now_ms - sender.updated_at_ms)
            sender.clock_offset_ms = min(now_ms - sent_at_ms, sender.clock_offset_ms + drift_ms)
            self._counters[_RECEIVED] += 1
            self._counters[_LOST] += sequence - sender.next_sequence if sender.next_sequence else 0
            self._counters[_SLOW] += now_ms - sent_at_ms - sender.clock_offset_ms > _BATCH_TICKS
            sender.updated_at_ms, sender.next_sequence = now_ms, sequence + 1
            position, offset_ticks = _BATCH_HEADER.size, int(sender.clock_offset_ms)
            while position < len(batch):
                due_tick, length = _PACKET_HEADER.unpack_from(batch, position)
                position += _PACKET_HEADER.size + length
                packet = batch[position - length : position]
                if isinstance(route := self._routes.get(packet[_DESTINATION]), int):
                    due_tick += offset_ticks
                    self._due_packets[due_tick].append((route, packet))
                    self._next_tick = min(self._next_tick, due_tick)

    def _deliver_packets(self, last_tick: int) -> None:
        for tick in range(self._next_tick, last_tick + 1):
            if packets := self._due_packets.pop(tick, None):
                for descriptor, packet in packets:
                    os.write(descriptor, packet)
                lateness_ms = min(int(_get_time_ms()) - tick, _LATENESS_BUCKET_COUNT - 1)
                self._counters[_FIRST_BUCKET + lateness_ms] += len(packets)
        self._next_tick = last_tick + 1
