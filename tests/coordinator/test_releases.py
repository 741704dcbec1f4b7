"""Daily checkpoints and named releases in the coordinator's state machine."""

import msgspec
import pytest

from peermoe.blobs.plan import compute_plan_hash
from peermoe.cli.approval import format_served_releases
from peermoe.coordinator.core import events, promotions, releases
from peermoe.errors import RefusalError
from peermoe.ledger.promotions import Adoption, Promotion
from peermoe.ledger.records import NodeRevoked
from peermoe.ledger.state import LedgerState
from peermoe.protocol.control import AdoptPromotion, ApprovedServed, Held, Merged, MergeResult
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import create_digest

DAY_S = 86_400


def test_checkpoints_cover_30_days_and_named_releases_never_expire():
    driver = Driver()
    context, names = driver.machine._context, driver.view.state.releases.by_name
    releases.create_release(context, "approved", 0.0)
    for hour in range(0, 24 * 40, 8):
        releases.rotate_checkpoints(context, hour * 3600, 30)
    assert list(names)[:2] == ["approved", "daily-1970-01-10"]
    assert (len(names), list(names)[-1]) == (32, "daily-1970-02-09")
    # A clock that jumps ahead costs one checkpoint, not all of them.
    releases.rotate_checkpoints(context, 4000 * DAY_S, 30)
    assert len(names) == 32
    assert (
        msgspec.msgpack.decode(msgspec.msgpack.encode(driver.view.state), type=LedgerState)
        == driver.view.state
    )
    releases.rotate_checkpoints(context, 4001 * DAY_S, 0)
    releases.delete_release(context, "approved")
    assert not names
    assert not any(driver.view.state.releases.versions.values())


def test_a_name_keeps_its_model():
    driver = Driver()
    context = driver.machine._context
    for _ in range(2):
        releases.create_release(context, "v1.0", 0.0)
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "merged")
    with pytest.raises(RefusalError, match="already names the model"):
        releases.create_release(context, "v1.0", 0.0)
    for name in ("", "daily-2027-01-01", "a/b", "x" * 65, "v1\n"):
        with pytest.raises(RefusalError, match="expected up to 64 letters"):
            releases.create_release(context, name, 0.0)


def test_third_root_is_a_source_of_a_released_package_while_its_holders_are_absent():
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    result = MergeResult(*map(create_digest, "wsr"), package_digest=create_digest("package"), package_size=1)
    reports = [Held(plan.create_pin(digest)) for digest in result.list_blobs()]
    for root in roots:
        driver.send_messages(root, *reports, Merged(compute_plan_hash(plan), result))
    releases.create_release(driver.machine._context, "v1", 0.0)
    for holder in driver.view.state.get_head(0).holders:
        driver.set_liveness(holder, False)
    assert [peer.name for peer in driver.view.describe_release("v1", "a").holders[0]] == roots[2:]


def test_a_promoted_checkpoint_does_not_expire():
    driver = Driver()
    context, names = driver.machine._context, driver.view.state.releases.by_name
    releases.rotate_checkpoints(context, 0, 1)
    promotions.promote_release(context, "daily-1970-01-01", [min(context.fleet.members)])
    for day in range(1, 5):
        releases.rotate_checkpoints(context, day * DAY_S, 1)
    assert list(names) == ["daily-1970-01-01", "daily-1970-01-04", "daily-1970-01-05"]
    promotions.promote_release(context, "daily-1970-01-04", [])
    releases.rotate_checkpoints(context, 5 * DAY_S, 0)
    assert list(names) == ["daily-1970-01-04"]


@pytest.mark.parametrize("name", ["pilot", "daily-1970-01-01"])
def test_promotion_of_a_revoked_clinic_can_be_replaced_but_not_withdrawn(name):
    driver = Driver()
    context, state = driver.machine._context, driver.view.state
    clinic = min(context.fleet.members)
    releases.rotate_checkpoints(context, 0, 1)
    for created_name in ("v1", "pilot"):
        releases.create_release(context, created_name, 0.0)
    promotions.promote_release(context, "v1", [])
    promotions.promote_release(context, name, [clinic])
    previous = state.promotions.get_promotion(clinic)
    keys = tuple(state.keys["clinic"][clinic])
    context.outbox.append_record(NodeRevoked(name=clinic, role="clinic", keys=keys, reason="test"))
    with pytest.raises(RefusalError, match="promoted for the revoked clinic"):
        releases.delete_release(context, name)
    releases.rotate_checkpoints(context, 5 * DAY_S, 0)
    assert state.promotions.get_promotion(clinic) == previous
    promotions.promote_release(context, "v1", [clinic])
    releases.delete_release(context, name)
    assert state.promotions.get_promotion(clinic).version > previous.version


def test_a_clinic_adopts_only_its_current_promotion_and_only_with_one_model():
    driver = Driver()
    context, state = driver.machine._context, driver.view.state
    clinic = min(context.fleet.members)
    releases.create_release(context, "v1", 0.0)
    for _ in range(2):
        promotions.promote_release(context, "v1", [])
    version = state.sequence
    for number, digest in [(version - 1, "outdated"), (version, "first"), (version, "second")]:
        promotions.adopt_promotion(context, clinic, AdoptPromotion(number, digest))
    assert (state.promotions.adoptions[clinic].model_digest, state.sequence) == ("first", version + 1)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState) == state


@pytest.mark.parametrize("is_default", [True, False])
def test_clinics_of_one_release_share_its_version_and_keep_their_models(is_default):
    driver = Driver()
    context, index = driver.machine._context, driver.view.state.promotions
    named, adopted, fetching, other = sorted(context.fleet.members)[:4]
    for name in ("v1", "v2"):
        releases.create_release(context, name, 0.0)
    promotions.promote_release(context, "v1", [] if is_default else [named, adopted, fetching])
    for clinic in (named, adopted):
        promotions.adopt_promotion(
            context, clinic, AdoptPromotion(index.get_promotion(clinic).version, "fit")
        )
    promotions.promote_release(context, "v2", [other])
    unchanged, expected = index.get_promotion(other), Promotion("v1", context.state.sequence + 1)
    promotions.promote_release(context, "v1", [named])
    assert list(map(index.get_promotion, (named, adopted, fetching, other))) == [expected] * 3 + [unchanged]
    assert index.get_promotion("joins-later") == (expected if is_default else None)
    assert index.adoptions[adopted] == Adoption(expected, "fit")
    assert index.find_unadopted_promotion(named, expected.version)
    assert index.find_unadopted_promotion(fetching, expected.version)


def test_approved_fit_binds_a_clinic_until_its_present_release_is_promoted_for_it_by_name():
    driver = Driver()
    context, state = driver.machine._context, driver.view.state
    clinic, other = sorted(context.fleet.members)[:2]

    def promote_release(name, clinics=(), fit=None):
        promotions.promote_release(context, name, clinics)
        approval = promotions.describe_approval(state, clinic)
        if fit:
            promotions.adopt_promotion(context, clinic, AdoptPromotion(approval.promotion.version, fit))
        return approval.approved_digest

    for name in ("v1", "v2"):
        releases.create_release(context, name, 0.0)
        assert promote_release(name, fit=f"{name} fit") is None
    assert promote_release("v1", [clinic]) == "v1 fit"
    assert promote_release("v1") == promote_release("v1", [other]) == "v1 fit"
    assert promote_release("v1", [clinic], "new fit") is None
    assert promote_release("v1") == "new fit"
    assert promote_release("v2") == "v2 fit"
    releases.delete_release(context, "v1")
    releases.create_release(context, "v1", 1.0)
    assert promote_release("v1") is None


def test_revoked_clinic_that_has_not_adopted_its_release_gets_the_new_version():
    driver = Driver()
    context, index = driver.machine._context, driver.view.state.promotions
    revoked, named = sorted(context.fleet.members)[:2]
    releases.create_release(context, "v1", 0.0)
    promotions.promote_release(context, "v1", [revoked])
    context.outbox.append_record(NodeRevoked(name=revoked, role="clinic", keys=(), reason="revoked"))
    promotions.promote_release(context, "v1", [named])
    assert index.get_promotion(revoked) == index.get_promotion(named)


def test_disconnected_clinic_is_not_shown_with_a_renumbered_version():
    driver = Driver()
    context, index = driver.machine._context, driver.view.state.promotions
    absent, named = sorted(context.fleet.members)[:2]
    releases.create_release(context, "v1", 0.0)
    promotions.promote_release(context, "v1", [])
    served = index.default
    driver.send_messages(absent, AdoptPromotion(served.version, "fit"), ApprovedServed(served))
    driver.send_event(events.SessionClosed(absent))
    promotions.promote_release(context, "v1", [named])
    assert driver.view._describe_clinic(absent).served_version == served.version < index.default.version


@pytest.mark.parametrize("later_promotions", [[], [["b"]], [["b"], []]])
def test_restarted_coordinator_shows_no_version_that_an_absent_clinic_never_received(later_promotions):
    driver = Driver()
    context = driver.machine._context
    releases.create_release(context, "v1", 0.0)
    promotions.promote_release(context, "v1", [])
    served = context.state.promotions.default
    driver.send_messages("a", AdoptPromotion(served.version, "fit"), ApprovedServed(served))
    driver.send_event(events.SessionClosed("a"))
    for clinics in later_promotions:
        promotions.promote_release(context, "v1", clinics)
    driver.restart_coordinator(context.state, "bcd")
    clinic = driver.view._describe_clinic("a")
    assert clinic.served_version == (None if later_promotions else served.version)
    version = "unknown" if later_promotions else served.version
    assert format_served_releases([clinic], False) == [f"Serving release v1 (version {version}): a"]
