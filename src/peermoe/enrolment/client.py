"""A blocking client of the coordinator's enrolment listener."""

import http.client
import ssl
from collections.abc import Sequence
from contextlib import closing
from typing import Any, Final, TypeVar

import msgspec

from peermoe.config import Credentials, split_address
from peermoe.durations import HTTP_TIMEOUT_S, OPERATION_TIMEOUT_S
from peermoe.enrolment.messages import ErrorReply, NetworkDescription, NetworkQuery
from peermoe.errors import RefusalError
from peermoe.transport import tls
from peermoe.transport.connection import PROTOCOL_VERSION
from peermoe.transport.dial import connect_blocking_socket

T = TypeVar("T")

_MAX_REPLY_BYTES: Final = 16 << 20
# The coordinator has completed the handshake, and its byte limiter may delay the reply.
REPLY_TIMEOUT_S = 10 * HTTP_TIMEOUT_S


class NoCoordinatorError(RefusalError):
    def __init__(self, failures: Sequence[str], has_standby: bool) -> None:
        super().__init__(
            "coordinator_unreachable", f"no coordinator can serve the request. {'. '.join(failures)}"
        )
        # A standby has answered, so a coordinator is active although it was not reached.
        self.has_standby = has_standby


def create_pinned_context(ca_certificate: bytes) -> ssl.SSLContext:
    """For a node that has no certificate yet. `ca_certificate` is in DER."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.load_verify_locations(cadata=ca_certificate)
    context.set_alpn_protocols([tls.HTTP_PROTOCOL, tls.format_key_hint("0000")])
    return context


def create_node_context(credentials: Credentials) -> ssl.SSLContext:
    context = tls.create_context(
        credentials.ca_file, credentials.certificate_file, credentials.key_file, is_server=False
    )
    key = tls.load_identity(credentials.certificate_file).key
    context.set_alpn_protocols([tls.HTTP_PROTOCOL, tls.format_key_hint(key)])
    return context


def connect_coordinator(
    address: str, context: ssl.SSLContext, source_host: str | None
) -> http.client.HTTPSConnection:
    """Raises OSError, with advice, unless the node at `address` proves that it is a coordinator."""
    connection = http.client.HTTPSConnection(*split_address(address), context=context)
    try:
        with connect_blocking_socket(address, source_host, OPERATION_TIMEOUT_S / 2) as plain:
            connection.sock = context.wrap_socket(plain, server_hostname=connection.host)
        certificate: Any = connection.sock.getpeercert()
    except ssl.SSLCertVerificationError as error:
        raise ConnectionError(
            f"its certificate is not valid for this network ({error.verify_message}); check this machine's "
            "clock, and that no proxy intercepts TLS"
        ) from error
    except OSError as error:
        connection.close()
        advice = "check that the coordinator runs and that no firewall blocks the port"
        raise ConnectionError(f"{error}; {advice}") from error
    # Every clinic has a certificate of the same authority, and must not receive another's token.
    if (identity := tls.parse_peer_identity(certificate)).role != tls.COORDINATOR_ROLE:
        connection.close()
        raise ConnectionError(f"the node there is the {identity.role} {identity.name!r}, not a coordinator")
    return connection


class EnrolmentClient:
    def __init__(
        self, addresses: Sequence[str], context: ssl.SSLContext, source_host: str | None = None
    ) -> None:
        self._addresses = addresses
        self._context = context
        self._source_host = source_host

    def fetch_network(self, token: str | None = None) -> NetworkDescription:
        return self.send_request("/v1/network", NetworkQuery(PROTOCOL_VERSION, token), NetworkDescription)

    def send_request(self, path: str, body: object, reply_type: type[T]) -> T:
        """Try the coordinator, then its standbys. Raises RefusalError."""
        failures, has_standby = [], False
        for address in self._addresses:
            try:
                with closing(connect_coordinator(address, self._context, self._source_host)) as connection:
                    connection.sock.settimeout(REPLY_TIMEOUT_S)
                    connection.request("POST", path, msgspec.json.encode(body), {"Connection": "close"})
                    response = connection.getresponse()
                    content = response.read(_MAX_REPLY_BYTES)
                if response.status == http.client.OK:
                    return msgspec.json.decode(content, type=reply_type)
                refusal = msgspec.json.decode(content, type=ErrorReply)
                if response.status != http.client.SERVICE_UNAVAILABLE:
                    raise RefusalError(refusal.error, refusal.message)
                failures.append(f"{address}: {refusal.message}")
                has_standby |= refusal.error == "standby"
            except (ssl.SSLError, ConnectionResetError, BrokenPipeError):
                # Under TLS 1.3 a server rejects the client's certificate after the client's handshake ends.
                failures.append(
                    f"{address}: the connection was closed without a reply; this node's certificate has "
                    "expired by the coordinator's clock, or the coordinator stopped"
                )
            except (OSError, http.client.HTTPException, msgspec.MsgspecError) as error:
                failures.append(f"{address}: {error}")
        raise NoCoordinatorError(failures, has_standby)
