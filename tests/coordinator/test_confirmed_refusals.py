"""A refusal that states a fact of the ledger waits for that fact's commit."""

from unittest import mock

from peermoe.coordinator.api import CoordinatorApi
from peermoe.coordinator.core.events import ReleaseDeletionRequested, ReleaseRequested
from peermoe.ledger.records import ReleaseDeleted
from tests.deterministic.hourly import call_service, open_hourly_schedule, switch_to_hourly_rounds


def test_refusal_does_not_reveal_an_uncommitted_record():
    with (
        mock.patch("peermoe.coordinator.committer._compute_flush_pause", return_value=0.5),
        open_hourly_schedule(0) as schedule,
    ):
        coordinator = switch_to_hourly_rounds(schedule, round_count=1)
        service = coordinator.service

        async def delete_release_twice(_):
            service.get_core().send_event(ReleaseRequested("first"))
            await service.wait_for_commit()
            for _ in range(2):
                service.get_core().send_event(ReleaseDeletionRequested("first"))

        arguments = mock.Mock(_service=service), None, delete_release_twice
        code = call_service(schedule, coordinator, CoordinatorApi._confirm_refusals, *arguments)
        assert code == "unknown_release"
        assert ReleaseDeleted(name="first") in schedule.oracle.records.values()
