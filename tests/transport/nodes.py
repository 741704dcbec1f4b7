"""Real endpoints on loopback, with certificates from one authority."""

import contextlib
import socket

from peermoe.config import Credentials, LinkConfig
from peermoe.enrolment.authority import create_authority
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.endpoint import Endpoint, Peer


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Network:
    def __init__(self, directory):
        self.tasks = TaskOwner()
        self.endpoints = []
        self._directory = directory
        self._authority = create_authority(directory / "ca.crt", directory / "ca.key")

    def issue_credentials(self, name, role="clinic"):
        credentials = Credentials(
            ca_file=self._directory / "ca.crt",
            certificate_file=self._directory / f"{name}.crt",
            key_file=self._directory / f"{name}.key",
        )
        self._authority.issue_credentials(name, role, credentials, 1)
        return credentials

    def start_endpoint(self, name, handlers, role="clinic", network="test", link=None):
        """Return the listening endpoint, and how to reach it."""
        endpoint = Endpoint(network, self.issue_credentials(name, role), link or LinkConfig(), self.tasks)
        endpoint.handlers = handlers
        endpoint.start_listening(address := find_free_address())
        self.endpoints.append(endpoint)
        return endpoint, Peer(name, address)


@contextlib.asynccontextmanager
async def open_network(directory):
    network = Network(directory)
    try:
        yield network
    finally:
        for endpoint in network.endpoints:
            endpoint.close()
        await network.tasks.cancel_tasks()
