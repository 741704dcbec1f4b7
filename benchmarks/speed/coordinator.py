"""The harness's requests to whichever coordinator is active."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Final

import aiohttp
import msgspec
from aiohttp import web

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


class ProgressRelay:
    """The coordinator's machine passes the round numbers on, so that the others do not load it."""

    def __init__(
        self, coordinator: CoordinatorClient, session: aiohttp.ClientSession, host: str, port: int
    ) -> None:
        self._coordinator, self._session, self._host, self._port = coordinator, session, host, port
        self._progress: dict[str, int] | None = None

    async def serve_progress(self) -> None:
        async def answer_request(_: web.BaseRequest) -> web.Response:
            return web.json_response(self._progress)

        await (runner := web.ServerRunner(web.Server(answer_request), shutdown_timeout=0)).setup()
        try:
            await web.TCPSite(runner, self._host, self._port).start()
            await asyncio.Future()
        finally:
            await runner.cleanup()

    async def fetch_progress(self, is_server_host: bool) -> dict[str, int] | None:
        if is_server_host:
            status = await self._coordinator.fetch_json(STATUS_PATH)
            self._progress = status and {key: status[key] for key in ("round", "run_round_count")}
            return self._progress
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.get(f"http://{self._host}:{self._port}/") as response:
                return await response.json()
        return None
