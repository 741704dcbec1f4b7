"""Credentials that a machine checks without the running ledger."""

import pytest

from peermoe.enrolment.client import EnrolmentClient, create_pinned_context
from peermoe.enrolment.invitation import decode_token
from peermoe.errors import RefusalError
from tests.enrolment.test_credentials import create_token, deployment, get_token_status  # noqa: F401
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import STANDBY
from tests.support.known_bugs import expect_known_bug, mark_known_bug

pytestmark = pytest.mark.long_fault


def stop_nodes(network):
    for name in list(network.processes):
        network.stop_node(name)


@mark_known_bug("A withdrawn witness invitation works while the ledger is down")
def test_standby_without_the_ledger_refuses_a_withdrawn_invitation(deployment):  # noqa: F811
    deployment.start_founders(3)
    token = deployment.invite_clinics("--witness=witness-3=north", "--recover")["north"]
    deployment.create_standby()
    deployment.run_command(COORDINATOR, "revoke", "north")
    stop_nodes(deployment)
    deployment.start_coordinator(STANDBY)
    invitation = decode_token(token)
    client = EnrolmentClient(invitation.enrolment_addresses, create_pinned_context(invitation.ca_certificate))

    def get_outcome():
        try:
            client.fetch_network(token)
        except RefusalError as error:
            return "catching_up" not in f"{error.code} {error}" and "refused"
        return "accepted"

    outcome = wait_until(get_outcome)
    with expect_known_bug():
        assert outcome == "refused"
