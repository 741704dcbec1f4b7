"""Answers callers that send `allow_stale` from the stored bundles, until their channel has caught up."""

import asyncio
import logging

from peermoe.clinic.node import ClinicNode
from peermoe.clinic.offline_export import open_stored_model
from peermoe.durations import POLL_S
from peermoe.errors import InputError, RefusalError
from peermoe.protocol.answers import Channel
from peermoe.runtime.loops import run_on_loop
from peermoe.serving.bundle import Bundle

logger = logging.getLogger(__name__)


class StaleBundles:
    def __init__(self, node: ClinicNode) -> None:
        self._node = node
        self._loop = asyncio.get_running_loop()
        self._worker = node.context.environment.create_worker("stale-bundles")
        self._loads: dict[Channel | None, asyncio.Task[Bundle | None]] = {}

    async def select_bundle(self, channel: Channel | None) -> Bundle | None:
        """Return None if the channel has caught up, or has no intact bundle. Any thread may call it."""
        channel = channel or self._node.approved.get_default_channel()
        if not self._is_needed(channel):
            return None
        bundle = await run_on_loop(self._loop, self._wait_for_bundle(channel))
        return bundle if self._is_needed(channel) else None

    def _is_needed(self, channel: Channel | None) -> bool:
        """`channel` is None until the clinic has joined, and its disk then determines the default."""
        approved, latest = self._node.approved, self._node.latest
        if channel == "latest":
            return latest.has_stored_bundle and not latest.is_caught_up
        return approved.served is None and (channel is not None or approved.get_default_channel() is None)

    async def _wait_for_bundle(self, channel: Channel | None) -> Bundle | None:
        if channel not in self._loads:
            tasks = self._node.tasks
            self._loads[channel] = tasks.start_task(self._worker.run_function(self._open_bundle, channel))
            tasks.start_task(self._release_bundle(channel))
        return await asyncio.shield(self._loads[channel])

    async def _release_bundle(self, channel: Channel | None) -> None:
        if await asyncio.shield(self._loads[channel]):
            while self._is_needed(channel):
                await asyncio.sleep(POLL_S)
            del self._loads[channel]

    def _open_bundle(self, channel: Channel | None) -> Bundle | None:
        try:
            storage, versions, personal, promotion = open_stored_model(
                self._node.config, self._node.storage, channel, 0.0
            )
            bundle = storage.create_bundle(self._node.context.name, versions, personal)
        except (InputError, RefusalError) as error:
            logger.warning("a request with allow_stale has no stored model: %s", error)
            return None
        return bundle._replace(promotion=promotion)
