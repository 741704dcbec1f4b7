"""The launcher's calls to the nodes' HTTP APIs. A node may be down or paused at any time."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal

import aiohttp
import msgspec

from peermoe.protocol.reports import RoundResult, Status
from peermoe.runtime.tasks import Signal, discard_futures
from peermoe.testing.cluster.manifest import Node

_STANDBY_TIMEOUT_S = 3.0
_TAKEOVER_TIMEOUT_S = 6.0
# A coordinator that has not answered this long after another one may be frozen.
_ANSWER_GAP_S = 0.2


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

    async def fetch_status(
        self, coordinator: Node, has_exact_bytes: bool = False, checks_leader: bool = False
    ) -> Status | None:
        path = f"/v1/status?confirm=false&exact_bytes={has_exact_bytes:d}&check_leader={checks_leader:d}"
        body = await self._send_request("GET", coordinator, path)
        return msgspec.json.decode(body, type=Status) if body else None

    async def find_active(
        self, servers: Sequence[Node], awaits_takeover: bool = False
    ) -> tuple[Node, Status] | None:
        """Return the coordinator with the highest epoch. A replaced one that is cut off still answers.

        All are asked at once, because a frozen one answers only with the timeout.
        """
        answered: set[str] = set()
        active: list[tuple[Node, Status]] = []
        changed = Signal()

        async def query_server(node: Node) -> None:
            while node.name not in answered or (awaits_takeover and not active):
                status = await self.fetch_status(node, checks_leader=node.name in answered)
                # A coordinator that wakes from a pause may answer before it learns of its successor.
                if status and status.epoch >= self._epoch * (len(servers) > 1):
                    active.append((node, status))
                answered.add(node.name)
                changed.notify_waiters()
                await asyncio.sleep(_ANSWER_GAP_S)

        def have_all_answered() -> bool:
            return len(answered) == len(servers)

        calls = [asyncio.create_task(query_server(node)) for node in servers]
        try:
            if awaits_takeover:
                await changed.wait_until(lambda: active, _TAKEOVER_TIMEOUT_S)
            else:
                timeout_s = _STANDBY_TIMEOUT_S if len(servers) > 1 else None
                await changed.wait_until(lambda: active or have_all_answered(), timeout_s)
            await changed.wait_until(have_all_answered, _ANSWER_GAP_S)
        finally:
            discard_futures(calls)
        if found := max(active, key=lambda pair: pair[1].epoch, default=None):
            self._epoch = found[1].epoch
        return found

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
