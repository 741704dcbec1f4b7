"""Describes the running coordinator for its API and its dashboard."""

import asyncio
import math
from collections.abc import Iterable
from typing import NamedTuple

from peermoe.coordinator.domain_warnings import list_domain_warnings
from peermoe.coordinator.service import CoordinatorService
from peermoe.coordinator.witness_addition import list_ready_witnesses
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.ledger.losses import describe_loss
from peermoe.ledger.privacy_budget import get_spent_epsilon
from peermoe.model.layout import ModelLayout
from peermoe.protocol.reports import ClinicView, CohortView, FleetView, Status
from peermoe.transport.frames import PROTOCOL_VERSION

# Between rounds, and while a round needs the event loop.
_BYTES_MAX_AGE_S_PER_CONNECTION, _BUSY_BYTES_MAX_AGE_S_PER_CONNECTION = 0.001, 0.005
_MAX_DESTROYED_COUNT = 10
_COUNTS_MAX_AGE_S_PER_CLINIC = 0.002


class _DeficitCounts(NamedTuple):
    under_replicated_count: int
    lost_count: int
    destroyed: list[str]


class Monitor:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service
        self._server_bytes, self._read_at = 0, -math.inf
        self._deficit_counts, self._counted_at = _DeficitCounts(0, 0, []), -math.inf

    def _read_server_bytes(self) -> int:
        """A reading takes a system call per connection, so frequent polls share one."""
        service, now = self._service, asyncio.get_running_loop().time()
        is_busy = service.progress.is_round_unserved
        max_age_s = _BUSY_BYTES_MAX_AGE_S_PER_CONNECTION if is_busy else _BYTES_MAX_AGE_S_PER_CONNECTION
        if now - self._read_at >= max_age_s * len(service.endpoint.connections):
            self._server_bytes, self._read_at = service.meter.count_bytes(), now
        return self._server_bytes

    def list_absent_witnesses(self) -> set[str]:
        """A frozen witness stays connected, but leaves a call unanswered or is as silent as its clinic."""
        ledger, now = self._service.ledger, asyncio.get_running_loop().time()
        absent = set(ledger.membership.names) - ledger.connections.keys()
        if self._service.is_active:
            for name, absent_since in self._service.get_view().map_absent_witness_hosts().items():
                connection = ledger.connections.get(name)
                if connection and connection.lease.last_received_at < absent_since < now - STALL_S:
                    absent.add(name)
        return (absent | ledger.list_stalled_witnesses()).intersection(ledger.membership.names)

    def has_commit_quorum(self) -> bool:
        ledger = self._service.ledger
        return ledger.can_commit(set(ledger.membership.names).difference(self.list_absent_witnesses()))

    def check_ready(self) -> None:
        self._service.get_core()
        if not self.has_commit_quorum():
            raise RefusalError("ledger_unavailable", self._service.ledger.describe_wait())

    def build_clinic(
        self, name: str, remembered_experts: Iterable[int]
    ) -> tuple[ClinicView, list[CohortView]]:
        clinic, cohorts = self._service.get_view().describe_member(name, remembered_experts)
        self._add_version_mismatches([clinic])
        return clinic, cohorts

    def _add_version_mismatches(self, clinics: Iterable[ClinicView]) -> None:
        versions = self._service.endpoint.version_mismatches
        for clinic in clinics if versions else ():
            if clinic.name in versions:
                clinic.version_mismatch = (
                    f"protocol version {versions[clinic.name]}, expected {PROTOCOL_VERSION}"
                )

    def _count_deficits(self, may_be_stale: bool) -> _DeficitCounts:
        """Each merge and each pause costs the next count a scan, so polls at a round's peak share one."""
        view, now = self._service.get_view(), asyncio.get_running_loop().time()
        is_recent = now - self._counted_at < _COUNTS_MAX_AGE_S_PER_CLINIC * view.member_count
        if not (may_be_stale and is_recent and view.is_at_peak()):
            lost_count = len(view.list_lost())
            destroyed = view.list_destroyed()[:_MAX_DESTROYED_COUNT] if lost_count else []
            self._deficit_counts = _DeficitCounts(len(view.list_under_replicated()), lost_count, destroyed)
            self._counted_at = now
        return self._deficit_counts

    def build_status(self, *, may_be_stale: bool = False) -> Status:
        service = self._service
        view, deficits = service.get_view(), self._count_deficits(may_be_stale)
        state, current = view.state, view.get_round()
        live_count, live_inbound_count = view.count_live_clinics()
        expected_count, saved_count = view.count_contributions()
        absent = self.list_absent_witnesses()
        catching_up = [name for name in service.ledger.list_catching_up() if name not in absent]
        return Status(
            **service.progress._asdict(),
            epoch=state.epoch,
            server_bytes=self._read_server_bytes(),
            detail=view.wait_reason if service.is_committing() else service.ledger.describe_wait(),
            round_opened_at=current.opened_at_unix if current else None,
            round_deadline_s=view.deadline_s,
            clinic_count=len(state.keys.get("clinic", ())),
            live_clinic_count=live_count,
            live_inbound_count=live_inbound_count,
            storage_peer_count=len(state.domains.storage_peers),
            connected_witnesses=sorted(
                service.ledger.connections.keys() & set(state.membership.names) - set(catching_up) - absent
            ),
            catching_up_witnesses=catching_up,
            witness_count=len(state.membership.names),
            expected_contribution_count=expected_count,
            saved_contribution_count=saved_count,
            unmerged_contribution_count=sum(len(chain.pending) for chain in state.lineages.values()),
            under_replicated_count=deficits.under_replicated_count + len(service.list_ledger_gaps()),
            lost_count=deficits.lost_count,
            destroyed=deficits.destroyed,
            ledger_loss=describe_loss(loss) if (loss := state.losses.unaccepted) else "",
            retention_limit=state.retention_limit,
            full_model_exchange_bytes=view.clinic_count * 2 * ModelLayout(state.genesis.model).model_bytes,
            allowance_bytes=view.allowance_bytes,
            allowance_period_s=view.period_s,
            token_wait_s=round(service.limiter.estimate_wait_s(), 3),
            is_paused=state.is_paused,
            encoding=state.genesis.encoding,
            is_masked=state.genesis.is_masked,
            privacy_epsilon=budget.epsilon if (budget := state.genesis.model.privacy) else None,
            privacy_epsilon_spent=get_spent_epsilon(state),
            disk_fault=service.archive.disk_fault,
            version_mismatch=service.ledger.describe_version_mismatch(),
        )

    def _list_domain_warnings(self) -> list[str]:
        ledger, view = self._service.ledger, self._service.get_view()
        holders, has_standby = view.list_accepting_holders(), ledger.standby_count > 0
        return list_domain_warnings(view.state, holders, list_ready_witnesses(ledger), has_standby)

    async def build_fleet(self, timeout_s: float = STALL_S) -> FleetView:
        fleet = self._service.get_view().describe_fleet()
        self._add_version_mismatches(fleet.clinics)
        fleet.under_replicated[:0] = self._service.list_ledger_gaps()
        fleet.author_warnings = self._service.get_view().list_author_warnings()
        fleet.domain_warnings = self._list_domain_warnings()
        try:
            async with asyncio.timeout(timeout_s):
                await self._service.wait_for_flush()
        except (TimeoutError, RefusalError):
            # The clinics' states still help to diagnose the outage; uncommitted heads must not be shown.
            fleet.lineages = []
        return fleet
