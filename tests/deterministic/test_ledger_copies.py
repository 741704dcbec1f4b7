"""Directed schedules with hourly rounds: witnesses wiped in turn, and reads at a replaced coordinator."""

import asyncio

import pytest

from peermoe.coordinator.core.events import (
    PauseRequested,
    RoundRequested,
)
from peermoe.coordinator.monitor import Monitor
from peermoe.coordinator.service import UNCONFIRMED_EPOCH
from tests.deterministic.hourly import (
    HOUR_S,
    advance_until,
    call_service,
    open_hourly_schedule,
    switch_to_hourly_rounds,
)
from tests.support.sweeps import mark_exhaustive


@pytest.mark.parametrize(
    ("seed", "signal"),
    [pytest.param(0, "connected_witnesses", marks=pytest.mark.exhaustive), (1, "under_replicated_count")],
)
def test_history_survives_witnesses_that_are_wiped_in_turn(seed, signal):
    """The copies of the history exceed one round's allowance, so the operator opens further rounds."""
    with open_hourly_schedule(seed) as schedule:
        coordinator = switch_to_hourly_rounds(schedule, round_count=40)
        hosts = [node for node in schedule.clinics.values() if node.config.witness]

        async def is_repaired():
            service = coordinator.service
            if (
                len(service.ledger.connections) < len(hosts)
                or service.get_core().view.list_under_replicated()
            ):
                return False
            status = Monitor(service).build_status()
            if status.live_clinic_count < len(schedule.clinics):
                return False
            if signal == "connected_witnesses":
                return len(status.connected_witnesses) == status.witness_count
            return not await service.list_under_replicated()

        for host in hosts:
            host.is_unrepaired = True
            for node in (host, coordinator) if host is hosts[0] else (host,):
                node.stop_process()
                node.start_process({})
            schedule.advance_time(1)
            attempt_count = 0
            while call_service(schedule, coordinator, is_repaired) is not True:
                attempt_count += 1
                assert attempt_count < 100, f"liveness: {host.name} does not catch up"
                if attempt_count % 10 == 0:
                    schedule.call_coordinator(RoundRequested(schedule.oracle.round + 1))
                schedule.advance_time(5)
            reply = host.get_witness_reply()
            assert (reply.is_voter, reply.position.first_index) == (True, 1)
            host.is_unrepaired = False

        records, read_records = [], coordinator.service.archive.read_records
        while page := call_service(schedule, coordinator, read_records, len(records), 1 << 20):
            records += page
        assert dict(records) == schedule.oracle.records


def start_hourly_rounds(schedule):
    """After a restart, the third copies of the first checkpoint would wait minutes for tokens."""
    service = schedule.coordinators[0].service
    advance_until(
        schedule, lambda: service.results and not service.get_core().view.list_under_replicated(), 60
    )
    return switch_to_hourly_rounds(schedule, round_count=1)


@pytest.mark.parametrize("fault", ["partition", "freeze"])
@pytest.mark.parametrize("seed", mark_exhaustive(range(3), excluding=[0]))
def test_replaced_coordinator_confirms_no_read(seed, fault):
    with open_hourly_schedule(seed) as schedule:
        old, new = start_hourly_rounds(schedule), schedule.coordinators[1]
        schedule.call_coordinator(PauseRequested(True))
        schedule.advance_time(300)
        service, sequence = old.service, len(schedule.oracle.records)

        async def read_all():
            reads = (
                service.read_records(sequence, 1),
                service.list_under_replicated(),
                service.wait_for_commit(),
            )
            return await asyncio.gather(*reads, return_exceptions=True)

        assert call_service(schedule, old, read_all) == [[], [], None]
        for name in (*schedule.clinics, new.name):
            for pair in ((name, old.name), (old.name, name)):
                schedule.world.blocked_until[pair] = schedule.world.now + HOUR_S
        if fault == "freeze":
            old.process.pause(25)
        schedule.start_other_coordinator()
        advance_until(schedule, lambda: len(schedule.oracle.records) > sequence, 60)
        results = call_service(schedule, old, read_all)
        assert [getattr(result, "code", result) for result in results] == ["ledger_unavailable"] * 3


def test_concurrent_reads_share_a_confirmation_and_polling_keeps_the_byte_limit():
    """The schedule itself fails once the server's bytes exceed the allowance."""
    with open_hourly_schedule(0) as schedule:
        coordinator = start_hourly_rounds(schedule)
        service, sequence = coordinator.service, len(schedule.oracle.records)

        async def measure_reads(read_count):
            start_bytes = service.meter.count_bytes()
            await asyncio.gather(*(service.read_records(sequence, 1) for _ in range(read_count)))
            await asyncio.sleep(0.2)
            return service.meter.count_bytes() - start_bytes

        single_bytes, shared_bytes = (
            call_service(schedule, coordinator, measure_reads, count) for count in (1, 500)
        )
        assert 0 < shared_bytes <= 3 * single_bytes
        results = [call_service(schedule, coordinator, service.read_records, sequence, 1) for _ in range(600)]
        assert results[0] == []
        assert "ledger_unavailable" in results
        counts = [call_service(schedule, coordinator, service.list_under_replicated) for _ in range(600)]
        assert any(UNCONFIRMED_EPOCH in subjects for subjects in counts)
        assert call_service(schedule, coordinator, service.wait_for_commit) is None
