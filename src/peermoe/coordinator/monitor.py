"""Describes the running coordinator for its API and its dashboard."""

import asyncio
import time
from collections.abc import Collection, Iterable

from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.protocol.control import Health
from peermoe.protocol.reports import ClinicView, CohortView, FleetView, RoundResult, Status

_MAX_POLL_CPU_SHARE = 0.02


class Monitor:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service
        self._counts, self._counts_valid_until = (0, 0), 0.0

    def _read_costly_counts(self) -> tuple[int, int]:
        """Return the server bytes and the unconfirmed under-replicated count.

        Their cost grows with the fleet, so frequent polls share a reading rather than slow the round.
        """
        if (started_at := time.monotonic()) >= self._counts_valid_until:
            service, started_cpu_s = self._service, time.thread_time()
            self._counts = service.meter.count_bytes(), len(service.get_core().view.list_under_replicated())
            self._counts_valid_until = started_at + (time.thread_time() - started_cpu_s) / _MAX_POLL_CPU_SHARE
        return self._counts

    def list_results(self) -> Iterable[RoundResult]:
        return self._service.results

    def list_health(self) -> dict[str, Health | None]:
        return self._service.get_core().view.list_health()

    def list_absent_witnesses(self) -> Collection[str]:
        return self._service.genesis.witnesses.keys() - self._service.ledger.connections.keys()

    def is_committing(self) -> bool:
        now = asyncio.get_running_loop().time()
        # A commit that takes longer than this is reported as an outage.
        return now - (self._service.commit_started_at or now) <= STALL_S

    def build_clinic(self, name: str) -> tuple[ClinicView, list[CohortView]]:
        return self._service.get_core().view.describe_member(name)

    def build_status(self) -> Status:
        service = self._service
        view = service.get_core().view
        state, current, budget = view.state, view.get_round(), view.get_budget()
        live_count, live_inbound_count = view.count_live_clinics()
        expected_count, saved_count = view.count_contributions()
        server_bytes, under_replicated_count = self._read_costly_counts()
        return Status(
            **service.progress._asdict(),
            epoch=state.epoch,
            server_bytes=server_bytes,
            detail=view.wait_reason if self.is_committing() else service.ledger.describe_wait(),
            round_opened_at=current.opened_at_unix if current else None,
            round_deadline_s=view.deadline_s,
            clinic_count=len(state.keys.get("clinic", ())),
            live_clinic_count=live_count,
            live_inbound_count=live_inbound_count,
            connected_witnesses=sorted(service.ledger.connections),
            witness_count=len(state.genesis.witnesses),
            expected_contribution_count=expected_count,
            saved_contribution_count=saved_count,
            unmerged_contribution_count=sum(len(chain.pending) for chain in state.lineages.values()),
            under_replicated_count=under_replicated_count,
            full_model_exchange_bytes=budget.full_exchange_bytes,
            allowance_bytes=budget.allowance_bytes,
            is_paused=state.is_paused,
        )

    async def build_fleet(self, timeout_s: float = STALL_S) -> FleetView:
        fleet = self._service.get_core().view.describe_fleet()
        try:
            async with asyncio.timeout(timeout_s):
                await self._service.wait_for_commit()
        except (TimeoutError, RefusalError):
            # The clinics' states still help to diagnose the outage; uncommitted heads must not be shown.
            fleet.lineages = []
        return fleet
