"""Describes the running coordinator for its API and its dashboard."""

import asyncio
from collections.abc import Collection, Iterable

from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.protocol.control import Health
from peermoe.protocol.reports import ClinicView, CohortView, FleetView, RoundResult, Status


class Monitor:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service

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
        return Status(
            **service.progress._asdict(),
            epoch=state.epoch,
            server_bytes=service.meter.count_bytes(),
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
            under_replicated_count=len(view.list_under_replicated()),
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
