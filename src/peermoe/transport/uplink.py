"""Writes the frames of all of a node's connections: control at once, bulk data by priority.

Bulk data is paced at the uplink's estimated rate, so the queue that would defeat the priorities forms here
and not in the modem. A connection whose kernel queue is full is skipped, so a slow peer delays no other.
"""

import asyncio
import math
import operator
from collections.abc import Callable
from typing import Final, Protocol

from peermoe.transport.capacity import CapacityEstimator, FlowSample
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import TcpStatistics
from peermoe.transport.pacer import estimate_wire_bytes
from peermoe.transport.stream import CHUNK_S

# Rates are measured over this period, which exceeds most round trips.
SAMPLE_S: Final = 2 * TICK_S
MAX_CHUNK_BYTES: Final = 256 << 10

_MIN_CHUNK_BYTES: Final = 4 << 10
# A download's acknowledgements take 2 to 4% of its rate. A shorter upload gains too little from their absence
# to make up for the idle downlink.
_LONG_BACKLOG_SAMPLES: Final = 15
# The event loop serves other work after this many bytes.
_MAX_FLUSH_BYTES: Final = 1 << 20
# With fewer segments in flight, a delayed acknowledgement looks like a queue.
_MIN_UNACKED_SEGMENTS: Final = 3
_MIN_FRESH_SEGMENTS: Final = 32
# A path may lose some packets at any rate. An overflowing queue loses more.
_MAX_RANDOM_LOSS_SHARE: Final = 0.1
get_rank: Final = operator.attrgetter("rank")


class FrameSource(Protocol):
    """One connection's outgoing frames."""

    rank: int

    def write_frames(self, max_bulk_bytes: int) -> int: ...

    def read_statistics(self) -> TcpStatistics | None: ...

    def adapt_chunk_size(self, path_bytes_per_s: float) -> None: ...

    def count_urgent_bytes(self) -> int: ...


class Uplink:
    def __init__(self, bytes_per_s: float, on_backlog: Callable[[bool], None], *, is_capped: bool) -> None:
        """`bytes_per_s` is the cap, or else the first guess of the link's rate.

        `on_backlog` is told whether urgent data will keep the link busy for a long time.
        """
        self.estimator = CapacityEstimator(bytes_per_s)
        self._is_capped = is_capped
        self._on_backlog = on_backlog
        self.sample_idle_path: Callable[[], float] = lambda: math.inf
        self._is_sampling_idle_path = False
        self._loop = asyncio.get_running_loop()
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
        self._schedule_flush()

    def add_bulk(self, outflows: FrameSource) -> None:
        self._ready[outflows] = None
        if not self._is_waiting:
            self._schedule_flush()

    def remove_bulk(self, outflows: FrameSource) -> None:
        self._ready.pop(outflows, None)

    def _schedule_flush(self) -> None:
        """Frames that arise in one iteration of the event loop share one write."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_frames)

    def _flush_frames(self) -> None:
        self._is_flush_scheduled = False
        dirty, self._dirty = self._dirty, {}
        self._refill_tokens(CHUNK_S / 2)
        # A connection's control frames share a write with its bulk data, if that leaves now.
        with_bulk = []
        for outflows in dirty:
            if outflows in self._ready:
                with_bulk.append(outflows)
            else:
                self._charge_bytes(outflows.write_frames(0))
        if self._ready and not self._is_waiting:
            self._write_bulk()
        for outflows in with_bulk:
            self._charge_bytes(outflows.write_frames(0))

    def _resume_bulk(self) -> None:
        # A late timer must not leave the link idle, so the tokens may exceed those of an idle link.
        self._refill_tokens(TICK_S)
        self._is_waiting = False
        self._write_bulk()

    def _refill_tokens(self, max_burst_s: float) -> None:
        now, rate = self._loop.time(), self.estimator.bytes_per_s
        token_bytes = self._token_bytes + (now - self._refilled_at) * rate
        limit_bytes = max((TICK_S if self._is_waiting else max_burst_s) * rate, self._token_bytes)
        self._token_bytes, self._refilled_at = min(token_bytes, limit_bytes), now

    def _charge_bytes(self, byte_count: int) -> None:
        self._sent_bytes += byte_count
        if self._is_capped:
            self._token_bytes -= estimate_wire_bytes(byte_count)
        else:
            # One large control frame must not stop bulk data for as long as a wrong guess says it takes.
            max_deficit_bytes = max(SAMPLE_S * self.estimator.bytes_per_s, _MIN_CHUNK_BYTES)
            self._token_bytes = max(self._token_bytes - byte_count, -max_deficit_bytes)

    def _write_bulk(self) -> None:
        rate = self.estimator.bytes_per_s
        chunk_bytes, stop_bytes = (
            max(int(CHUNK_S * rate), _MIN_CHUNK_BYTES),
            self._sent_bytes + _MAX_FLUSH_BYTES,
        )
        while self._ready and self._token_bytes >= 0:
            if self._sent_bytes >= stop_bytes:
                self._schedule_flush()
                return
            outflows = min(self._ready, key=get_rank)
            if outflows not in self._active:
                self._start_sampling(outflows)
            self._charge_bytes(outflows.write_frames(chunk_bytes))
        if self._ready and not self._is_waiting:
            self._is_waiting = True
            self._loop.call_later(max(-self._token_bytes / rate, CHUNK_S / 2), self._resume_bulk)

    def _start_sampling(self, outflows: FrameSource) -> None:
        if statistics := outflows.read_statistics():
            if not self._active:
                self._sampled_at, self._sent_bytes = self._loop.time(), 0
                self._loop.call_later(SAMPLE_S, self._take_sample)
            self._active[outflows] = statistics

    def _measure_idle_path(self, flows: list[FlowSample]) -> float:
        """A relay whose receivers all fill their own downlinks sees a queue on every busy connection."""
        was_sampling = self._is_sampling_idle_path
        self._is_sampling_idle_path = len(flows) > 1 and not any(flow.is_uncongested for flow in flows)
        delay_s = self.sample_idle_path() if self._is_sampling_idle_path else math.inf
        return delay_s if was_sampling else math.inf

    def _take_sample(self) -> None:
        now, delivered_bytes, flows = self._loop.time(), 0, []
        active, self._active = self._active, {}
        for outflows, before in active.items():
            if (after := outflows.read_statistics()) is None:
                continue
            delivered_bytes += after.delivered_bytes - before.delivered_bytes
            outflows.adapt_chunk_size(after.delivery_bytes_per_s)
            if after.unacked_segments >= _MIN_UNACKED_SEGMENTS and after.sent_bytes > before.sent_bytes:
                lost_bytes = after.retransmitted_bytes - before.retransmitted_bytes
                has_loss = lost_bytes > max(
                    _MAX_RANDOM_LOSS_SHARE * (after.sent_bytes - before.sent_bytes), 2 * after.segment_bytes
                )
                is_fresh = after.acked_bytes - before.acked_bytes >= _MIN_FRESH_SEGMENTS * after.segment_bytes
                flows.append(FlowSample(after.queue_delay_s, has_loss, is_fresh))
            if after.sent_bytes > before.sent_bytes and (after.unacked_segments or outflows in self._ready):
                self._active[outflows] = after
        if not self._is_capped:
            elapsed_s = max(now - self._sampled_at, SAMPLE_S)
            idle_delay_s = self._measure_idle_path(flows)
            self.estimator.add_sample(
                self._sent_bytes / elapsed_s, delivered_bytes / elapsed_s, flows, idle_delay_s
            )
        urgent_bytes = sum(outflows.count_urgent_bytes() for outflows in {*self._active, *self._ready})
        is_saturated = (
            2 * self._sent_bytes > self.estimator.bytes_per_s * SAMPLE_S or self.estimator.is_congested
        )
        self._on_backlog(
            is_saturated and urgent_bytes > _LONG_BACKLOG_SAMPLES * SAMPLE_S * self.estimator.bytes_per_s
        )
        self._sampled_at, self._sent_bytes = now, 0
        if self._active:
            self._loop.call_later(SAMPLE_S, self._take_sample)
        else:
            self._is_sampling_idle_path = False
            self.estimator.end_burst()
            self._on_backlog(False)
