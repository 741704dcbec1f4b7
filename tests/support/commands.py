"""Runs the `peermoe` command, calls a node's HTTP API, and waits for conditions."""

import http.client
import json
import subprocess
import sys
import time
from dataclasses import dataclass
from urllib.parse import urlsplit

PEERMOE = [sys.executable, "-m", "peermoe"]


def format_contribution_path(expert, base_version, base_digest, example_count):
    query = f"base_version={base_version}&base_digest={base_digest}&example_count={example_count}"
    return f"/v1/experts/{expert}/contributions?{query}"


def run_peermoe(*arguments, expected_code=0, timeout_s=300, **keywords):
    """Return the completed process. No command may print a traceback."""
    result = subprocess.run(
        [*PEERMOE, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_s, **keywords
    )
    assert result.returncode == expected_code, (
        f"exit code {result.returncode}\n{result.stdout}{result.stderr}"
    )
    assert "Traceback" not in result.stderr, result.stderr
    return result


def wait_until(condition, timeout_s=60, description=None):
    """Return the first true result of `condition()`. An unreachable node counts as a false result."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := condition():
                return result
        except (ConnectionError, TimeoutError, http.client.HTTPException) as error:
            result = error
        assert time.monotonic() < deadline, (
            f"timeout after {timeout_s} s: {description or condition}: {result!r}"
        )
        time.sleep(0.05)


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self):
        return json.loads(self.body)


def send_request(api_url, token, method, path, body=None, timeout_s=60):
    """`body` is sent as it is if it is bytes, and otherwise as JSON."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if body is not None and not isinstance(body, bytes):
        body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
    connection = http.client.HTTPConnection(urlsplit(api_url).netloc, timeout=timeout_s)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    finally:
        connection.close()
