"""Real endpoints on loopback, with certificates from one authority."""

import contextlib

from peermoe.config import Credentials, LinkConfig
from peermoe.enrolment.authority import create_authority
from peermoe.runtime.tasks import TaskOwner
from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks
from peermoe.transport.endpoint import Endpoint, Peer


def _generate_ports():
    with contextlib.ExitStack() as reservations:
        while True:
            yield from (address.port for address in list_addresses(reserve_blocks(1, [], reservations)))


_PORTS = _generate_ports()


def find_free_address():
    """The port is reserved, because any outgoing connection can take an ephemeral one before it is bound."""
    return f"127.0.0.1:{next(_PORTS)}"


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
