"""Issues and withdraws invitations at the active coordinator, from any machine that has its credentials."""

from peermoe.config import Credentials, EnrolmentConfig, format_address, split_address
from peermoe.enrolment.client import EnrolmentClient, create_node_context
from peermoe.enrolment.messages import InvitationReply, InvitationRequest


def commit_invitations(
    enrolment: EnrolmentConfig, credentials: Credentials, request: InvitationRequest
) -> InvitationReply:
    """Return once the ledger has the change. Raises NoCoordinatorError."""
    # Behind a NAT, a machine may not reach itself by its public name.
    host, port = split_address(enrolment.listen_address)
    own_address = format_address("127.0.0.1" if host in ("0.0.0.0", "::") else host, port)
    addresses = list(dict.fromkeys([own_address, *enrolment.enrolment_addresses]))
    client = EnrolmentClient(addresses, create_node_context(credentials))
    return client.send_request("/v1/invitations", request, InvitationReply)
