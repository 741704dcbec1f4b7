"""Withdraws invitations at the active coordinator, from any machine that has the authority's key."""

from collections.abc import Collection

from peermoe.config import Credentials, EnrolmentConfig, format_address, split_address
from peermoe.enrolment.client import EnrolmentClient, create_node_context
from peermoe.enrolment.cutoffs import CutoffStore
from peermoe.enrolment.messages import WithdrawalReply, WithdrawalRequest


def commit_withdrawal(
    enrolment: EnrolmentConfig, credentials: Credentials, names: Collection[str], *, is_revocation: bool
) -> WithdrawalReply:
    """Return once the ledger has the withdrawal. Raises NoCoordinatorError."""
    # Behind a NAT, a machine may not reach itself by its public name.
    host, port = split_address(enrolment.listen_address)
    own_address = format_address("127.0.0.1" if host in ("0.0.0.0", "::") else host, port)
    addresses = list(dict.fromkeys([own_address, *enrolment.enrolment_addresses]))
    local_ms = CutoffStore(enrolment).read_cutoffs()
    request = WithdrawalRequest({name: local_ms.get(name, 0) for name in names}, is_revocation)
    client = EnrolmentClient(addresses, create_node_context(credentials))
    return client.send_request("/v1/withdrawals", request, WithdrawalReply)
