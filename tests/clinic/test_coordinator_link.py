from unittest import mock

import msgspec
import pytest

from peermoe.clinic.coordinator_link import CoordinatorDialer, CoordinatorLink
from peermoe.errors import RefusalError
from tests.deterministic.runtime import Process, World
from tests.transport.nodes import Network, find_free_address, open_network

HANDLER = mock.Mock(max_frame_bytes=1024)


async def list_redial_delays(dialer, address, credentials, attempt_count):
    """Return the delays without their jitter."""
    delays = []
    for _ in range(attempt_count):
        error = await dialer.dial_coordinator(address, credentials)
        with mock.patch("random.uniform", return_value=1):
            delays.append(dialer.record_error(address, error))
    return delays


@pytest.mark.parametrize("rejecting_side", ["coordinator", "clinic"])
async def test_rejected_certificate_costs_at_most_twenty_handshakes_an_hour(tmp_path, rejecting_side):
    async with open_network(tmp_path) as network:
        _, coordinator = network.start_endpoint("coordinator", {"clinic": HANDLER}, role="coordinator")
        endpoint, _ = network.start_endpoint("clinic", {"coordinator": HANDLER})
        credentials = Network(tmp_path / "other").issue_credentials("clinic")
        if rejecting_side == "coordinator":
            credentials = msgspec.structs.replace(credentials, ca_file=tmp_path / "ca.crt")
        delays = await list_redial_delays(CoordinatorDialer(endpoint), coordinator.address, credentials, 20)
    assert delays[:3] == [1, 2, 4]
    assert sum(delays) > 3600


async def test_stopped_coordinator_is_redialled_without_backoff(tmp_path):
    async with open_network(tmp_path) as network:
        endpoint, _ = network.start_endpoint("clinic", {"coordinator": HANDLER})
        assert (
            await list_redial_delays(CoordinatorDialer(endpoint), find_free_address(), None, 5) == [0.3] * 5
        )


def test_refusing_standby_does_not_delay_the_redials_of_the_primary():
    world, dialer = World(0), CoordinatorDialer(None)
    errors = {"primary": ConnectionRefusedError(), "standby": RefusalError("network_mismatch", "")}
    dialer.dial_coordinator = mock.AsyncMock(side_effect=errors.get)
    process = Process(world, "clinic")
    link = process.run_function(CoordinatorLink, dialer, list(errors))
    process.create_task(link.maintain_session(None))
    world.run_until(900)
    process.kill()
    addresses = [call.args[0] for call in dialer.dial_coordinator.call_args_list]
    assert addresses.count("primary") > 2000
    assert 0 < addresses.count("standby") < 12
