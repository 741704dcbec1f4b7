"""A request that a proxy delivers after a 409 is not saved, and a new request is."""

import http.client
import socket
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from urllib.parse import urljoin, urlsplit

import pytest
import safetensors.numpy

from peermoe.client import ApiError, Client
from tests.faults.promises import check_promises
from tests.faults.scripted_model import TENSOR_NAME

CLUSTER_OPTIONS = {"encoding": "float32", "expert_bytes": 64 << 10}


def send_raw_request(cluster, clinic, content):
    url = urlsplit(cluster.nodes[clinic].api_url)
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        connection.sendall(content)
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            return response.status, response.headers["Location"]


def buffer_request(listener):
    """Return the bytes of one request, which gets a proxy's 504."""
    connection, _ = listener.accept()
    with listener, connection, connection.makefile("rb") as stream:
        head = list(iter(stream.readline, b"\r\n"))
        (size,) = (int(line.split()[1]) for line in head if line.startswith(b"Content-Length:"))
        content = b"".join([*head, b"\r\n", stream.read(size)])
        connection.sendall(b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n")
        return content


def test_client_attempt_that_a_transparent_proxy_delivers_after_the_refusal_is_not_saved(cluster):
    (first, second), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.save_contribution(second, expert)
    tracer, listener = cluster.create_tracer(first, expert), socket.create_server(("127.0.0.1", 0))
    listener.settimeout(60)
    urls = [f"http://127.0.0.1:{listener.getsockname()[1]}", cluster.nodes[second].api_url]
    direct_client = Client(cluster.nodes[first].api_url, cluster.manifest.token)
    arguments = direct_client.get_expert(expert), {TENSOR_NAME: tracer.delta}, 10
    with ThreadPoolExecutor() as executor:
        buffered = executor.submit(buffer_request, listener)
        with pytest.raises(ApiError, match="conflicting_contribution"):
            Client(urls, cluster.manifest.token).submit_contribution(*arguments)
    for _ in range(3):
        assert send_raw_request(cluster, first, buffered.result())[0] == 428
    assert not cluster.list_records("contribution_saved", expert=expert, clinic=first)
    assert direct_client.submit_contribution(*arguments).contribution_id == tracer.contribution_id
    assert send_raw_request(cluster, first, buffered.result())[0] == 200
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, expert)


def send_proxied_request(cluster, tracer, path):
    body = safetensors.numpy.save({TENSOR_NAME: tracer.delta})
    head = f"POST {path} HTTP/1.0\r\nX-Forwarded-For: 192.0.2.1\r\nContent-Length: {len(body)}\r\n"
    head += f"Authorization: Bearer {cluster.manifest.token}\r\n\r\n"
    return send_raw_request(cluster, tracer.clinic, head.encode() + body)


@pytest.mark.parametrize("after_refusal", [None, 0, 10**9])
def test_refused_delta_is_saved_only_by_a_request_that_names_the_latest_refusal(cluster, after_refusal):
    (first, second), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.save_contribution(second, expert)
    tracer = cluster.create_tracer(first, expert)
    path = tracer.path if after_refusal is None else f"{tracer.path}&after_refusal={after_refusal}"
    # The second refusal ends the request that follows the first.
    for _ in range(2):
        assert cluster.submit_tracer(replace(tracer, clinic=second)).status == 409
        status, location = send_proxied_request(cluster, tracer, path)
        assert status == 428
        path = urljoin(path, location)
    assert not cluster.list_records("contribution_saved", expert=expert, clinic=first)
    assert send_proxied_request(cluster, tracer, path)[0] == 201
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, expert)
