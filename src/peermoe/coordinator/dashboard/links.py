"""The address at which a browser reaches a coordinator's dashboard."""

import socket
from typing import Annotated

import msgspec
from cryptography import x509

from peermoe.config import ApiConfig, ApiTlsConfig, HttpUrl, format_address, split_address
from peermoe.http_api.tls import load_certificate_chain


class DashboardLink(msgspec.Struct, frozen=True):
    # Ends with a slash.
    url: HttpUrl
    # The machine's name if `url` works only there, so that an operator must forward the port.
    host_name: Annotated[str, msgspec.Meta(max_length=255)] = ""


def _find_certified_host(config: ApiTlsConfig) -> str | None:
    for extension in load_certificate_chain(config)[0].extensions:
        if isinstance(names := extension.value, x509.SubjectAlternativeName):
            hosts = [str(name.value) for name in names if isinstance(name, x509.DNSName | x509.IPAddress)]
            return next((host for host in hosts if "*" not in host), None)
    return None


def create_link(config: ApiConfig) -> DashboardLink:
    if config.public_url:
        return DashboardLink(f"{config.public_url.rstrip('/')}/")
    if tls := config.tls:
        host, port = _find_certified_host(tls) or socket.gethostname(), split_address(tls.listen_address)[1]
        return DashboardLink(f"https://{format_address(host, port)}/")
    return DashboardLink(f"http://127.0.0.1:{config.port}/", socket.gethostname())
