"""Writes the frames of all of a node's connections: control at once, bulk data by priority.

Bulk data is paced at the uplink's estimated rate, so the queue that would defeat the priorities forms here
and not in the modem. A connection whose kernel queue is full is skipped, so a slow peer delays no other.
"""

import asyncio
import math
import operator
from collections.abc import Callable, Iterable
from typing import Final, Protocol

from peermoe.transport.capacity import CapacityEstimator, FlowSample
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import TcpStatistics, estimate_wire_bytes
from peermoe.transport.stream import CHUNK_S

# Rates are measured over this period, which exceeds most round trips.
SAMPLE_S: Final = 2 * TICK_S
MIN_CHUNK_BYTES, MAX_CHUNK_BYTES = 4 << 10, 256 << 10

# The event loop serves other work after this many bytes.
_MAX_FLUSH_BYTES: Final = 1 << 20
_BATCH_CONNECTION_COUNT: Final = 32
# With fewer segments in flight, a delayed acknowledgement looks like a queue.
_MIN_UNACKED_SEGMENTS: Final = 3
_MIN_FRESH_SEGMENTS: Final = 32
# A path may lose some packets at any rate. An overflowing queue loses more.
_MAX_RANDOM_LOSS_SHARE: Final = 0.1
# The share of a link's rate that is left after TCP/IP and Ethernet headers.
_PAYLOAD_SHARE: Final = 0.95
get_rank: Final = operator.attrgetter("rank")


class FrameSource(Protocol):
    """One connection's outgoing frames."""

    rank: int

    def write_frames(self, max_bulk_bytes: int) -> int: ...

    def read_statistics(self) -> TcpStatistics | None: ...

    def start_burst(self, statistics: TcpStatistics) -> None: ...

    def adapt_to_path(self, statistics: TcpStatistics) -> None: ...


class Uplink:
    def __init__(self, bytes_per_s: float, is_capped: bool, sample_idle_path: Callable[[], float]) -> None:
        """`bytes_per_s` is the cap, which also delays control frames, or else a guess of the link's rate."""
        self.estimator = CapacityEstimator(bytes_per_s * (1 if is_capped else _PAYLOAD_SHARE))
        self._is_capped = is_capped
        self._sample_idle_path = sample_idle_path
        self._is_sampling_idle_path = False
        self._loop = asyncio.get_running_loop()
        # The connections that have control frames, and those that can send bulk data.
        self._dirty: dict[FrameSource, None] = {}
        self._ready: dict[FrameSource, None] = {}
        # Connections that have sent bulk data lately, with their statistics at the last sample.
        self._active: dict[FrameSource, TcpStatistics] = {}
        self._token_bytes = 0.0
        self._refilled_at = self._sampled_at = -TICK_S
        self._sent_bytes = 0
        self._is_flush_scheduled = self._is_waiting = False

    def add_control(self, outflows: FrameSource) -> None:
        self._dirty[outflows] = None
        if not self._is_flush_scheduled:
            self._schedule_flush()

    def write_batch(self) -> None:
        """Call it between the connections of a broadcast, whose frames then leave while they are cached."""
        if len(self._dirty) >= _BATCH_CONNECTION_COUNT:
            dirty, self._dirty = self._dirty, {}
            self._write_control(dirty)

    def add_bulk(self, outflows: FrameSource) -> None:
        self._ready[outflows] = None
        if not (self._is_waiting or self._is_flush_scheduled):
            self._schedule_flush()

    def remove_bulk(self, outflows: FrameSource) -> None:
        self._ready.pop(outflows, None)

    def _schedule_flush(self) -> None:
        """Frames that arise in one iteration of the event loop share one write."""
        self._is_flush_scheduled = True
        self._loop.call_soon(self._flush_frames)

    def _flush_frames(self, is_timer: bool = False) -> None:
        now, rate = self._loop.time(), self.estimator.bytes_per_s
        # A late timer must not leave the link idle, so the tokens may then exceed those of an idle link.
        max_bytes = max((TICK_S if self._is_waiting else CHUNK_S / 2) * rate, self._token_bytes)
        self._token_bytes = min(self._token_bytes + (now - self._refilled_at) * rate, max_bytes)
        self._refilled_at, self._is_flush_scheduled = now, self._is_flush_scheduled and is_timer
        self._is_waiting &= not is_timer
        dirty, self._dirty = self._dirty, {}
        if self._ready and not (self._is_waiting or self._is_capped):
            # A connection's control frames share a write with its bulk data, if that leaves now.
            shared = [outflows for outflows in dirty if outflows in self._ready]
            self._write_control([outflows for outflows in dirty if outflows not in self._ready])
        else:
            shared = []
            self._write_control(dirty)
        if self._ready and not self._is_waiting:
            self._write_bulk(max(int(CHUNK_S * rate), MIN_CHUNK_BYTES))
        self._write_control(shared)
        if (self._ready or self._dirty) and not (self._is_waiting or self._is_flush_scheduled):
            self._is_waiting = True
            self._loop.call_later(max(-self._token_bytes / rate, CHUNK_S / 2), self._flush_frames, True)

    def _write_control(self, connections: Iterable[FrameSource]) -> None:
        if not self._is_capped:
            self._charge_bytes(sum([outflows.write_frames(0) for outflows in connections]))
            return
        for outflows in connections:
            if self._token_bytes < 0:
                self._dirty[outflows] = None
            else:
                self._charge_bytes(outflows.write_frames(0))

    def _write_bulk(self, chunk_bytes: int) -> None:
        stop_bytes = self._sent_bytes + _MAX_FLUSH_BYTES
        while self._ready and self._token_bytes >= 0:
            if self._sent_bytes >= stop_bytes:
                self._schedule_flush()
                return
            outflows = min(self._ready, key=get_rank)
            if outflows not in self._active:
                self._start_sampling(outflows)
            self._charge_bytes(outflows.write_frames(chunk_bytes))

    def _charge_bytes(self, byte_count: int) -> None:
        self._sent_bytes += byte_count
        if self._is_capped:
            self._token_bytes -= estimate_wire_bytes(byte_count)
        else:
            # One large control frame must not stop bulk data for as long as a wrong guess says it takes.
            max_deficit_bytes = max(SAMPLE_S * self.estimator.bytes_per_s, MIN_CHUNK_BYTES)
            self._token_bytes = max(self._token_bytes - byte_count, -max_deficit_bytes)

    def _start_sampling(self, outflows: FrameSource) -> None:
        if statistics := outflows.read_statistics():
            if not self._active:
                self._sampled_at, self._sent_bytes = self._loop.time(), 0
                self._loop.call_later(SAMPLE_S, self._take_sample)
            self._active[outflows] = statistics
            outflows.start_burst(statistics)

    def _measure_idle_path(self, flows: list[FlowSample]) -> float:
        """A relay whose receivers all fill their own downlinks sees a queue on every busy connection."""
        was_sampling = self._is_sampling_idle_path
        self._is_sampling_idle_path = len(flows) > 1 and not any(flow.is_uncongested for flow in flows)
        delay_s = self._sample_idle_path() if self._is_sampling_idle_path else math.inf
        return delay_s if was_sampling else math.inf

    def _take_sample(self) -> None:
        now, delivered_bytes, flows = self._loop.time(), 0, []
        active, self._active = self._active, {}
        for outflows, before in active.items():
            if (after := outflows.read_statistics()) is None:
                continue
            delivered_bytes += after.delivered_bytes - before.delivered_bytes
            outflows.adapt_to_path(after)
            sent_bytes = after.sent_bytes - before.sent_bytes
            if sent_bytes and after.unacked_segments >= _MIN_UNACKED_SEGMENTS:
                lost_bytes = after.retransmitted_bytes - before.retransmitted_bytes
                has_loss = lost_bytes > max(_MAX_RANDOM_LOSS_SHARE * sent_bytes, 2 * after.segment_bytes)
                is_fresh = after.acked_bytes - before.acked_bytes >= _MIN_FRESH_SEGMENTS * after.segment_bytes
                flows.append(FlowSample(after.queue_delay_s, has_loss, is_fresh))
            if sent_bytes and (after.unacked_segments or outflows in self._ready):
                self._active[outflows] = after
        if not self._is_capped:
            elapsed_s = max(now - self._sampled_at, SAMPLE_S)
            idle_delay_s = self._measure_idle_path(flows)
            self.estimator.add_sample(
                self._sent_bytes / elapsed_s, delivered_bytes / elapsed_s, flows, idle_delay_s
            )
        self._sampled_at, self._sent_bytes = now, 0
        if self._active:
            self._loop.call_later(SAMPLE_S, self._take_sample)
        else:
            self._is_sampling_idle_path = False
            self.estimator.end_burst()
