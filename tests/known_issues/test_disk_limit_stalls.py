from tests.coordinator.test_machine import Driver
from tests.coordinator.test_retention import commit_shared_version, fill_disks
from tests.ledger.builders import CLINICS
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Merges pause at the disk limit")
def test_first_refused_round_releases_space_for_the_next():
    driver = Driver()
    for number in range(1, 4):
        commit_shared_version(driver, "ab", number)
    retained_numbers = fill_disks(driver, CLINICS)
    assert driver.view.state.retention_limit is not None
    with expect_known_bug():
        assert len(retained_numbers) < 4
