"""Replacement witnesses whose coordinators cannot read each other's claims."""

import pytest

from tests.enrolment.test_credentials import deployment  # noqa: F401
from tests.enrolment.test_split_claims import create_split_claims, start_recovery
from tests.support.cluster import COORDINATOR
from tests.support.deployment import STANDBY
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@pytest.mark.long_fault
@mark_known_bug("Replacements invited on different machines can stall the ledger")
def test_split_claims_start_the_ledger_without_the_other_enrolment_port(deployment):  # noqa: F811
    create_split_claims(deployment)
    for name, other_host in ((COORDINATOR, deployment.standby_host), (STANDBY, deployment.coordinator_host)):
        config_file, address = deployment.get_config_file(name), f"{other_host}:{deployment.enrolment_port}"
        settings = config_file.read_text()
        assert address in settings
        config_file.write_text(settings.replace(address, f"{other_host}:{deployment.allocate_port()}"))
    start_recovery(deployment)
    with expect_known_bug():
        deployment.wait_for_active_coordinator()
