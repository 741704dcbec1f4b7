"""Daily checkpoints and named releases in the coordinator's state driver.machine."""

import msgspec
import pytest

from peermoe.coordinator.core import releases
from peermoe.errors import RefusalError
from peermoe.ledger.state import LedgerState
from tests.coordinator.test_machine import Driver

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
