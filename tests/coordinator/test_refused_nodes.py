"""A refused node cannot keep the witnesses at its IP address from a coordinator that needs them."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from peermoe.config import LinkConfig
from peermoe.coordinator.traffic_control import TrafficControl
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.protocol.reconnects import HANDSHAKE_BYTES
from peermoe.transport.endpoint import Endpoint
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network as open_simulated_network
from tests.ledger.builders import create_genesis
from tests.transport.nodes import find_free_address, open_network

HANDLERS = {"clinic": mock.Mock(max_frame_bytes=1024)}


@pytest.mark.parametrize("reason", ["protocol_version", "revoked"])
async def test_refused_node_blocks_its_host_only_while_no_witness_is_needed(tmp_path, reason):
    async with open_network(tmp_path) as network:
        server = Endpoint("test", network.issue_credentials("server"), LinkConfig(), network.tasks)
        server.handlers = HANDLERS
        network.endpoints.append(server)
        client, _ = network.start_endpoint("client", HANDLERS)
        if reason == "revoked":
            server.revoke_keys({client.identity.key})
        else:
            client.link.greeting = replace(client.link.greeting, protocol_version=2)
        environment, address = Environment(), find_free_address()
        environment.network = mock.Mock()
        config = mock.Mock(listen_address=address, state_directory=tmp_path, **{"rounds.interval_s": 3600})
        genesis = create_genesis(expert_count=64, expert_length=16_384)
        admission = TrafficControl(config, genesis, server, environment, mock.Mock(is_empty=False)).admission

        def is_limited():
            return any(admission.limiter.compute_delay([key]) for key in admission.limiter.refill_times)

        for _ in range(int(admission.limiter.burst_bytes // HANDSHAKE_BYTES) + 2):
            with pytest.raises((RefusalError, OSError)):
                await (await client.dial_node(address)).call_peer(1, int)
        async with asyncio.timeout(30):
            while not is_limited():
                await asyncio.sleep(0.01)
        await admission.apply_limits()
        environment.network.block_hosts.assert_not_called()
        for lacks_witnesses, expected_hosts in ((False, {"127.0.0.1"}), (True, set())):
            admission.lacks_witnesses = mock.Mock(return_value=lacks_witnesses)
            await admission.apply_limits()
            environment.network.block_hosts.assert_called_with(address, expected_hosts)


def test_coordinator_lacks_witnesses_without_a_majority():
    with open_simulated_network(0, 5, 8) as network:
        assert not any(node.service._traffic.admission.lacks_witnesses() for node in network.coordinators)
        active = find_active(network)
        for node in list(network.clinics.values())[:3]:
            node.stop_process()
        network.advance_time(1)
        assert active.service._traffic.admission.lacks_witnesses()
