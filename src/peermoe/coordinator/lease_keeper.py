"""Keeps the witnesses from replacing a coordinator that is only busy."""

import asyncio

from peermoe.coordinator.core.views import CoreView
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.environment import Environment
from peermoe.ledger.lease import STALL_SAMPLE_S, LeaseTerms
from peermoe.protocol.byte_limits import count_lease_probes
from peermoe.transport.limiter import ByteLimiter

_IDLE_SAMPLE_S, _HEARTBEAT_S = 2.5 * STALL_SAMPLE_S, 3 * STALL_SAMPLE_S


class LeaseKeeper:
    """A stall is a time in which the witnesses could hear nothing from this process."""

    def __init__(self, ledger: LedgerDriver, limiter: ByteLimiter, environment: Environment) -> None:
        self._ledger = ledger
        self._limiter = limiter
        self._environment = environment
        self._loop = asyncio.get_running_loop()
        self._terms = LeaseTerms(0)
        self._sampled_at, self._sampled_cpu_s = self._loop.time(), environment.get_cpu_time()

    async def measure_stalls(self) -> None:
        """Also between epochs, in which `renew_lease` takes no samples."""
        while True:
            await asyncio.sleep(_IDLE_SAMPLE_S)
            self._take_sample()

    def send_due_heartbeats(self) -> None:
        """Call it for each frame: one iteration over a fleet's frames can outlast any probe's timeout."""
        if self._loop.time() - self._sampled_at > _HEARTBEAT_S:
            self._take_sample()
            if self._ledger.is_leading and self._ledger.standby_count:
                for connection in self._ledger.connections.values():
                    connection.send_heartbeat()

    async def renew_lease(self, view: CoreView) -> None:
        state, limiter = view.state, self._limiter
        self._terms = LeaseTerms(len(state.joined_sequences))
        round_number, opened_at = state.round_number, self._loop.time()
        if state.round and limiter.is_refill_slow:
            # Frequent probes at the start of each epoch would take the tokens of the next reconnection.
            opened_at -= max(self._environment.get_wall_time() - state.round.opened_at, 0)
        probe_count = count_lease_probes(state.genesis)
        while True:
            now = self._loop.time()
            if state.round_number != round_number:
                round_number, opened_at = state.round_number, now
            if limiter.is_depleted and limiter.is_refill_slow:
                # The witnesses cannot probe often, and each change of the terms costs a call.
                opened_at = min(opened_at, now - view.period_s)
            clinic_count, work_stall_s = len(state.joined_sequences), self._ledger.work_stall.get_delay(now)
            self._ledger.renew_lease(
                self._terms.create_renewal(clinic_count, now - opened_at, probe_count, work_stall_s)
            )
            await asyncio.sleep(STALL_SAMPLE_S)
            self._take_sample()

    def _take_sample(self) -> None:
        now, cpu_s = self._loop.time(), self._environment.get_cpu_time()
        delay_s = now - self._sampled_at - STALL_SAMPLE_S
        self._terms.add_stall(delay_s)
        self._ledger.work_stall.add_sample(delay_s, cpu_s - self._sampled_cpu_s, now)
        self._sampled_at, self._sampled_cpu_s = now, cpu_s
