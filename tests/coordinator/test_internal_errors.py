"""An unexpected exception leaves no partly applied event, and no job without a result."""

from unittest import mock

from peermoe.clinic.merge_root import MergeRoot
from peermoe.clinic.training import Training
from peermoe.coordinator.core import releases
from peermoe.coordinator.core.events import PauseRequested
from peermoe.ledger.records import EpochStarted, TrainingPaused
from peermoe.protocol.control import MergeFailed
from tests.deterministic.system_schedule import open_schedule
from tests.deterministic.test_rollback import run_rounds


def count_records(schedule, record_type):
    return sum(isinstance(record, record_type) for record in schedule.oracle.records.values())


def test_error_in_the_core_ends_the_epoch_and_discards_its_event():
    set_paused = releases.set_training_paused

    def apply_and_fail(*arguments):
        set_paused(*arguments)
        raise KeyError

    with open_schedule(0) as schedule, mock.patch("peermoe.coordinator.core_driver.logger") as logger:
        run_rounds(schedule, 2)
        epoch_count = count_records(schedule, EpochStarted)
        with mock.patch.object(releases, "set_training_paused", apply_and_fail):
            assert schedule.call_coordinator(PauseRequested(True)) is None
        run_rounds(schedule, 2)
        logger.exception.assert_called_once()
        assert count_records(schedule, EpochStarted) > epoch_count
        assert not count_records(schedule, TrainingPaused)
        schedule.check_liveness()


def test_failed_jobs_of_a_clinic_deliver_their_results():
    with open_schedule(0) as schedule, mock.patch("peermoe.clinic.job_errors.logger") as logger:
        run_rounds(schedule, 2)
        with (
            mock.patch.object(MergeRoot, "_execute_plan", side_effect=KeyError) as execute_plan,
            mock.patch("peermoe.clinic.merge_root.MergeFailed", wraps=MergeFailed) as report_failure,
        ):
            while not execute_plan.called:
                assert schedule.world.now < 60
                schedule.advance_time(0.02)
        assert "internal_error: KeyError" in report_failure.call_args.args[1]
        logger.reset_mock()
        with mock.patch.object(Training, "finish_round", side_effect=KeyError):
            run_rounds(schedule, 2)
        assert logger.exception.called
        schedule.check_liveness()
