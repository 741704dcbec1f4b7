"""The launcher's calls to the nodes' HTTP APIs. A node may be down or paused at any time."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal

import aiohttp
import msgspec

from peermoe.protocol.reports import RoundResult, Status
from peermoe.testing.cluster.manifest import Node

_STANDBY_TIMEOUT_S = 3.0


class _RoundPage(msgspec.Struct):
    rounds: list[RoundResult]


class NodeClient:
    """Every method returns None or False if the node gives no successful answer within `timeout_s`."""

    def __init__(self, token: str, timeout_s: float = 10.0) -> None:
        self._epoch = 0
        self._session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(total=timeout_s),
            # Idle connections to 1,000 nodes would exceed the usual limit of 1,024 descriptors.
            connector=aiohttp.TCPConnector(force_close=True),
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def probe_node(self, node: Node) -> Literal["ready", "revoked", "standby"] | None:
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.get(f"{node.api_url}/v1/status") as response:
                if response.ok:
                    return "ready"
                if (code := (await response.json())["error"]) in ("revoked", "standby"):
                    return "revoked" if code == "revoked" else "standby"
        return None

    async def is_listening(self, node: Node) -> bool:
        return await self._send_request("GET", node, "/healthz") is not None

    async def fetch_status(self, coordinator: Node) -> Status | None:
        body = await self._send_request("GET", coordinator, "/v1/status?confirm=false")
        return msgspec.json.decode(body, type=Status) if body else None

    async def find_active(self, servers: Sequence[Node]) -> tuple[Node, Status] | None:
        """Ask all at once, because a frozen one answers only with the timeout."""

        async def ask_server(node: Node) -> tuple[Node, Status | None]:
            return node, await self.fetch_status(node)

        calls = [asyncio.create_task(ask_server(node)) for node in servers]
        try:
            # Among several, one that hangs must not delay the next question to the others.
            for call in asyncio.as_completed(calls, timeout=_STANDBY_TIMEOUT_S if len(servers) > 1 else None):
                node, status = await call
                # A coordinator that wakes from a pause may answer before it learns of its successor.
                if status and status.epoch >= self._epoch * (len(servers) > 1):
                    self._epoch = status.epoch
                    return node, status
        except TimeoutError:
            pass
        finally:
            for task in calls:
                task.cancel()
        return None

    async def fetch_rounds(
        self, coordinator: Node, after_round: int, wait_s: float = 0
    ) -> list[RoundResult] | None:
        body = await self._send_request("GET", coordinator, f"/v1/rounds?after={after_round}&wait_s={wait_s}")
        return msgspec.json.decode(body, type=_RoundPage).rounds if body else None

    async def set_partition(self, node: Node, scope: str) -> bool:
        return await self._send_request("POST", node, "/v1/faults/partition", {"scope": scope}) is not None

    async def _send_request(self, method: str, node: Node, path: str, body: object = None) -> bytes | None:
        try:
            async with self._session.request(method, node.api_url + path, json=body) as response:
                return await response.read() if response.ok else None
        except (aiohttp.ClientError, TimeoutError):
            return None
