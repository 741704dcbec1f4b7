from peermoe.coordinator.core import events, promotions, releases
from peermoe.protocol.control import AdoptPromotion, ApprovedServed
from tests.coordinator.test_machine import Driver
from tests.support.known_bugs import expect_known_bug, mark_known_bug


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
