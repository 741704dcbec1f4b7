import asyncio
import ssl
from unittest import mock

import pytest

from peermoe.config import LinkConfig
from peermoe.transport import tls
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.meter import ByteMeter
from tests.transport.nodes import find_free_address, open_network

HANDLER = mock.Mock(max_frame_bytes=1024)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_listener_postpones_only_early_handshakes(tmp_path, host):
    async with open_network(tmp_path) as network:
        server = Endpoint("test", network.issue_credentials("server"), LinkConfig(), network.tasks)
        server.handlers = {"clinic": HANDLER}
        network.endpoints.append(server)
        meter, on_handshake, postpones_early = ByteMeter(), mock.Mock(), mock.Mock(return_value=True)
        server.start_listening(address := find_free_address(), meter, on_handshake, postpones_early)
        address = address.replace("127.0.0.1", host)
        client, _ = network.start_endpoint("client", {"clinic": HANDLER})

        with pytest.raises(ssl.SSLError) as raised:
            await client.dial_node(address, is_early=True)
        assert tls.is_postponement(raised.value)
        postponed_bytes = meter.count_bytes()
        is_reported = asyncio.Event()
        on_handshake.side_effect = lambda *_: is_reported.set()
        await client.dial_node(address)
        await asyncio.wait_for(is_reported.wait(), 30)
        on_handshake.assert_called_once_with("127.0.0.1", "client", False)
        assert 0 < 2 * postponed_bytes < meter.count_bytes() - postponed_bytes

        postpones_early.return_value = False
        assert (await client.dial_node(address, is_early=True)).identity.name == "server"


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_standby_ends_only_handshakes_that_skip_it(tmp_path, host):
    async with open_network(tmp_path) as network:
        server = Endpoint("test", network.issue_credentials("server"), LinkConfig(), network.tasks)
        server.handlers = {"clinic": HANDLER}
        network.endpoints.append(server)
        is_standby = mock.Mock(return_value=True)
        server.start_listening(
            address := find_free_address(), postpones_early=lambda: not is_standby(), is_standby=is_standby
        )
        address = address.replace("127.0.0.1", host)
        client, _ = network.start_endpoint("client", {"clinic": HANDLER})

        with pytest.raises(ssl.SSLError) as raised:
            await client.dial_node(address, skips_standby=True)
        assert tls.is_postponement(raised.value)
        for is_early in (False, True):
            assert (await client.dial_node(address, is_early=is_early)).identity.name == "server"
        is_standby.return_value = False
        assert (await client.dial_node(address, skips_standby=True)).identity.name == "server"
