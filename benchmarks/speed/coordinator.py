"""The harness's requests to whichever coordinator is active."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Final

import aiohttp
import msgspec

from peermoe.protocol.reports import RoundResult
from peermoe.testing.cluster.manifest import Node

POLL_INTERVAL_S: Final = 0.25
STATUS_PATH: Final = "/v1/status?confirm=false"


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(max(0, unix_time - time.time()))


class CoordinatorClient:
    def __init__(self, session: aiohttp.ClientSession, servers: Sequence[Node]) -> None:
        self._session, self._servers = session, list(servers)

    @property
    def active_name(self) -> str:
        return self._servers[0].name

    async def fetch_json(self, path: str) -> Any:
        """Return None if no coordinator answers."""
        for node in list(self._servers):
            with suppress(aiohttp.ClientError, TimeoutError):
                async with self._session.get(node.api_url + path, raise_for_status=True) as response:
                    self._servers.sort(key=lambda server: server is not node)
                    return msgspec.json.decode(await response.read())
        return None

    async def wait_for_json(self, path: str) -> Any:
        while (answer := await self.fetch_json(path)) is None:
            await asyncio.sleep(POLL_INTERVAL_S)
        return answer

    async def fetch_results(self, after_round: int) -> list[RoundResult]:
        page = await self.fetch_json(f"/v1/rounds?after={after_round}")
        return msgspec.convert(page["rounds"] if page else [], list[RoundResult])

    async def wait_for_results(self, after_round: int) -> list[RoundResult]:
        while not (results := await self.fetch_results(after_round)):
            await asyncio.sleep(POLL_INTERVAL_S)
        return results

    async def wait_for_opening(self, round_number: int) -> float:
        """Return the Unix time at which the round opened, or the present if it has already closed."""
        while (status := await self.wait_for_json(STATUS_PATH))["round"] < round_number:
            await asyncio.sleep(POLL_INTERVAL_S)
        return status["round_opened_at"] or time.time()
