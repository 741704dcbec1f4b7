"""The cluster file and the public HTTP API."""

import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from peermoe.errors import InputError
from peermoe.testing.checker.history import NO_RESPONSE


class Node(msgspec.Struct):
    name: str
    api_url: str
    address: str = ""
    role: str = "clinic"
    token: str | None = None  # overrides the cluster's token


class Cluster(msgspec.Struct):
    token: str
    coordinator: Node
    clinics: list[Node]
    standbys: list[Node] = []


def read_cluster(path: Path) -> Cluster:
    try:
        cluster = msgspec.json.decode(path.read_bytes(), type=Cluster)
    except OSError as error:
        raise InputError(f"Cannot read the cluster file {path}: {error.strerror}") from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not a cluster file: {error}") from error
    if not cluster.clinics:
        raise InputError(f"The cluster file {path} lists no clinics")
    return cluster


@dataclass
class Response:
    start_s: float
    end_s: float
    status: int
    body: bytes = b""
    headers: Mapping[str, str] = field(default_factory=dict)

    def decode_json(self) -> Any:
        return msgspec.json.decode(self.body)

    def get_exchange_fields(self) -> dict[str, Any]:
        """Return the fields that all `Exchange` events have, except `clinic`."""
        error = None
        if self.status >= 400:
            is_json = self.headers.get("Content-Type", "").startswith("application/json")
            error = self.decode_json().get("error") if is_json else self.body[:200].decode(errors="replace")
        return {"start_s": self.start_s, "end_s": self.end_s, "status": self.status, "error": error}


class ApiClient:
    def __init__(self, session: aiohttp.ClientSession, token: str) -> None:
        self._session = session
        self._token = token
        self._origin_s = time.monotonic()

    def get_time_s(self) -> float:
        return time.monotonic() - self._origin_s

    async def send_request(self, node: Node, path: str, timeout_s: float, **arguments: Any) -> Response:
        """Send a GET, or a POST if `arguments` has a body. A network failure has status `NO_RESPONSE`."""
        start_s = self.get_time_s()
        try:
            async with self._session.request(
                "POST" if arguments.keys() & {"data", "json"} else "GET",
                node.api_url.rstrip("/") + path,
                headers={"Authorization": f"Bearer {node.token or self._token}"},
                timeout=aiohttp.ClientTimeout(total=timeout_s),
                allow_redirects=False,
                **arguments,
            ) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return Response(start_s, self.get_time_s(), NO_RESPONSE)
        if response.status == 401:
            raise InputError(f"{node.name} at {node.api_url} refused the cluster file's token")
        return Response(start_s, self.get_time_s(), response.status, body, response.headers)
