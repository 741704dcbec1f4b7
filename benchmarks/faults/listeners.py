"""Checks that the nodes' ports refuse what they must, once the faults have ended."""

import socket
import ssl
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from benchmarks.faults.plan import Deployment
from benchmarks.faults.rules import check_rule
from peermoe.testing.checker.report import Report
from peermoe.testing.cluster.manifest import Node


def _is_handshake_refused(endpoint: tuple[str, int], version: ssl.TLSVersion) -> bool | None:
    """Connect without a certificate. Return None if the node does not answer."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, version
    with suppress(OSError), socket.create_connection(endpoint, 5) as connection:
        try:
            with context.wrap_socket(connection) as stream:
                return version == ssl.TLSVersion.TLSv1_3 and not stream.recv(1)
        except (ssl.SSLError, ConnectionError):
            return True
    return None


def _fetch_status_code(url: str, token: str, body: bytes | None = None) -> int | None:
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, timeout=10) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def _probe_node(deployment: Deployment, node: Node) -> list[tuple[str, bool]]:
    """Return each rule's name, and whether the node satisfies it."""
    results = [("wrong_token_is_refused", _fetch_status_code(f"{node.api_url}/metrics", "x") == 401)]
    endpoint = node.address, deployment.api_ports[node.name] + 1
    if node.inbound:
        for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
            results.append(("peer_port_needs_mutual_tls_1_3", bool(_is_handshake_refused(endpoint, version))))
    else:
        with socket.socket() as probe:
            results.append(("outbound_only_clinic_has_no_peer_port", probe.connect_ex(endpoint) != 0))
    if node.name not in deployment.plan.links:
        for path, body in (("weights", None), ("contributions", b"0")):
            code = _fetch_status_code(f"{node.api_url}/v1/experts/0/{path}", deployment.manifest.token, body)
            results.append(("coordinator_has_no_expert_endpoint", code == 404))
    return results


def check_listeners(deployment: Deployment, report: Report) -> None:
    nodes = deployment.manifest.nodes
    with ThreadPoolExecutor(32) as pool:
        for node, results in zip(nodes, pool.map(_probe_node, [deployment] * len(nodes), nodes), strict=True):
            for rule, is_satisfied in results:
                check_rule(report, rule, is_satisfied, node.name)
