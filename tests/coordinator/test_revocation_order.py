from unittest import mock

import msgspec

from peermoe.cli.revocation import _revoke_keys
from peermoe.coordinator.api import CoordinatorApi, _Revocation
from peermoe.coordinator.core import events


async def test_revocation_relies_on_no_copy_of_a_clinic_that_follows_it():
    node_api = mock.Mock()
    node_api.request_json.return_value = {"role": "clinic", "retired_contributions": []}
    _revoke_keys(node_api, ["healthy", "cut-off"], {})
    body = msgspec.convert(node_api.request_json.call_args_list[0].args[2], _Revocation)

    service = mock.Mock(confirm_holders=mock.AsyncMock(return_value=frozenset()))
    core = service.get_core()
    core.view.list_other_holders.return_value = frozenset({"cut-off"})
    core.view.awaits_copies.return_value, core.send_event.return_value = False, []
    await CoordinatorApi._try_revocation(mock.Mock(_service=service), body)
    assert core.send_event.call_args.args[0] == events.RevocationRequested(
        "healthy", False, False, frozenset({"cut-off"})
    )


async def test_verification_of_copies_does_not_delay_the_exclusion_of_other_names():
    service = mock.Mock(confirm_holders=mock.AsyncMock(return_value=frozenset()))
    core, api = service.get_core(), mock.Mock(_service=service)
    core.view.list_other_holders.return_value = frozenset({"holder"})
    core.view.map_remaining_copies.return_value = {"holder": {"digest"}}
    core.view.awaits_copies.return_value, core.send_event.return_value = False, []
    core.view.has_pending_revocation.side_effect = [False, True]
    for expected_count in (0, 1):
        await CoordinatorApi._try_revocation(api, _Revocation("first", other_names=frozenset({"second"})))
        assert service.confirm_holders.await_count == expected_count
