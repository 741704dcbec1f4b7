from peermoe.coordinator.core import events, promotions, releases
from peermoe.protocol.control import AdoptPromotion, ApprovedServed
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME, read_replacement_bounds, record_replacement
from tests.coordinator.test_machine import Driver
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def refuses_lower_version(state_directory):
    record_replacement(state_directory, {0: 8}, None)
    return read_replacement_bounds(state_directory).describe_regression({0: 3}, None) is not None


@mark_known_bug("A second `serve` can go backwards")
def test_second_serve_refuses_a_lower_version_without_a_bounds_directory(tmp_path):
    (tmp_path / "started" / BOUNDS_DIRECTORY_NAME).mkdir(parents=True)
    (tmp_path / "empty").mkdir()
    assert refuses_lower_version(tmp_path / "started")
    is_refused = refuses_lower_version(tmp_path / "empty")
    with expect_known_bug():
        assert is_refused


@mark_known_bug("`status` can overstate an absent clinic's approved version")
def test_restarted_coordinator_shows_no_version_that_an_absent_clinic_never_received():
    driver = Driver()
    context = driver.machine._context
    releases.create_release(context, "v1", 0.0)
    promotions.promote_release(context, "v1", [])
    served = context.state.promotions.default
    driver.send_messages("a", AdoptPromotion(served.version, "fit"), ApprovedServed(served))
    driver.send_event(events.SessionClosed("a"))
    promotions.promote_release(context, "v1", ["b"])
    driver.restart_coordinator(context.state, "bcd")
    clinic = driver.view._describe_clinic("a")
    assert clinic.promoted_version > served.version
    with expect_known_bug():
        assert clinic.served_version in (None, served.version)
