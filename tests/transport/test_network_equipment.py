"""Nodes behind load balancers and proxies, on one port, and without capabilities."""

import asyncio
import contextlib
import os
import socket
import ssl
from pathlib import Path
from unittest import mock

import pytest

from peermoe.cli.node_api import load_node_config
from peermoe.config import split_address
from peermoe.enrolment.client import connect_coordinator, create_node_context
from peermoe.transport.connection import BulkData
from peermoe.transport.inflows import Inflow
from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE
from tests.support.deployment import SMALL_MODEL, Deployment
from tests.support.tcp_proxy import run_tcp_proxy
from tests.transport.nodes import find_free_address, open_network

STRANGER_PAYLOADS = (b"", b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x02\x00")


@pytest.fixture
def without_capabilities(monkeypatch):
    """Only root has capabilities to drop. It keeps its user id, which can read the checkout."""
    if os.geteuid() == 0:
        command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs", *PEERMOE]
        for module in ("commands", "deployment"):
            monkeypatch.setattr(f"tests.support.{module}.PEERMOE", command)


def test_unprivileged_cluster_trains_through_one_port_of_a_load_balancer(tmp_path, without_capabilities):
    _, port = split_address(find_free_address())
    options = (
        "--port",
        port,
        "--enrolment-port",
        port,
        "--witnesses",
        3,
        "--round-interval",
        1,
        *SMALL_MODEL,
    )
    with Deployment(tmp_path, *options, clinic_count=3) as deployment, contextlib.ExitStack() as cleanup:
        backend_address = deployment.coordinator_host, port
        config_file = deployment.get_config_file(COORDINATOR)
        config_file.write_text(
            config_file.read_text().replace(f'  "{deployment.coordinator_host}:', '  "localhost:')
        )
        assert config_file.read_text().count('"localhost:') == 2
        dropped_records = cleanup.enter_context(
            run_tcp_proxy(("127.0.0.1", port), backend_address, "localhost")
        )
        deployment.start_founders(3)
        # Health checks and scanners have the clinics' source address, which is the balancer's.
        for payload in 100 * STRANGER_PAYLOADS:
            with socket.create_connection(backend_address) as connection:
                connection.sendall(payload)
        for _ in range(100):
            cleanup.enter_context(socket.create_connection(backend_address))
        deployment.kill_node(name := deployment.clinic_names[0])
        deployment.start_node(name)
        round_number = deployment.wait_for_ready(name)["round"]
        deployment.wait_for_round(round_number + 3)
        deployment.run_command(name, "doctor")
        saves = deployment.read_ledger("contribution_saved")
        assert {record["clinic"] for record in saves} == set(deployment.clinic_names)
        assert not dropped_records
        for process in deployment.processes.values():
            assert "CapEff:\t0000000000000000" in Path(f"/proc/{process.pid}/status").read_text()


def test_revoked_key_delays_no_other_client_at_its_address(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=4) as deployment:
        deployment.start_founders(3)
        name = deployment.clinic_names[-1]
        deployment.join_clinic(name, deployment.invite_clinics(name)[name])
        deployment.run_command(COORDINATOR, "revoke", name)
        config = load_node_config(deployment.get_config_file(name))
        address, context = config.coordinator_addresses[0], create_node_context(config.credentials)
        node_context = create_node_context(config.credentials)
        node_context.set_alpn_protocols([])
        for _ in range(200):
            # One handshake for enrolment, and one as a node.
            connect_coordinator(address, context, None).close()
            with socket.create_connection(split_address(address), 30) as connection:
                node_context.wrap_socket(connection).close()
        deployment.run_command(deployment.clinic_names[0], "doctor")


@pytest.mark.parametrize("role", ["coordinator", "clinic"])
async def test_client_without_a_certificate_gets_no_node_connection(tmp_path, role):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    async with open_network(tmp_path) as network:
        server, peer = network.start_endpoint("server", {"": mock.Mock(max_frame_bytes=1024)}, role)
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(*split_address(peer.address), ssl=context)
            with contextlib.closing(writer):
                assert await reader.read(1) == b""
        assert not server.connections


async def test_slow_upload_through_a_buffering_proxy_is_no_stall(tmp_path):
    data, handler = bytes(300_000), mock.Mock(max_frame_bytes=1024)

    def handle_request(connection, _):
        connection.accept_push(push_id, flow := Inflow(lambda _: None, 1))

        async def wait_for_upload():
            await flow.ended

        return wait_for_upload()

    handler.handle_request = handle_request
    async with open_network(tmp_path) as network:
        _, holder = network.start_endpoint("holder", {"clinic": handler})
        author, _ = network.start_endpoint("author", {"clinic": handler})
        address = find_free_address()
        with run_tcp_proxy(split_address(address), split_address(holder.address), upload_bytes_per_s=100_000):
            connection = await author.dial_node(address)
            push_id, response = connection.allocate_push_id(), connection.start_call(1)
            connection.push_data(push_id, BulkData(memoryview(data), 1))
            assert connection.decode_response(await response, type(None)) is None
