"""The launcher's calls to the nodes' HTTP APIs. A node may be down or paused at any time."""

from contextlib import suppress
from typing import Literal

import aiohttp
import msgspec

from peermoe.protocol.reports import RoundResult, Status
from peermoe.testing.cluster.manifest import Node


class _RoundPage(msgspec.Struct):
    rounds: list[RoundResult]


class NodeClient:
    """Every method returns None or False if the node gives no successful answer within `timeout_s`."""

    def __init__(self, token: str, timeout_s: float = 10.0) -> None:
        self._session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(total=timeout_s),
            # Idle connections to 1,000 nodes would exceed the usual limit of 1,024 descriptors.
            connector=aiohttp.TCPConnector(force_close=True),
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def probe_node(self, node: Node) -> Literal["ready", "revoked"] | None:
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.get(f"{node.api_url}/v1/status") as response:
                if response.ok:
                    return "ready"
                if (await response.json())["error"] == "revoked":
                    return "revoked"
        return None

    async def fetch_status(self, coordinator: Node) -> Status | None:
        body = await self._send_request("GET", coordinator, "/v1/status?confirm=false")
        return msgspec.json.decode(body, type=Status) if body else None

    async def fetch_rounds(self, coordinator: Node, after_round: int) -> list[RoundResult] | None:
        body = await self._send_request("GET", coordinator, f"/v1/rounds?after={after_round}")
        return msgspec.json.decode(body, type=_RoundPage).rounds if body else None

    async def set_partition(self, node: Node, scope: str) -> bool:
        return await self._send_request("POST", node, "/v1/faults/partition", {"scope": scope}) is not None

    async def _send_request(self, method: str, node: Node, path: str, body: object = None) -> bytes | None:
        try:
            async with self._session.request(method, node.api_url + path, json=body) as response:
                return await response.read() if response.ok else None
        except (aiohttp.ClientError, TimeoutError):
            return None
