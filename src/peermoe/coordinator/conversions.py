"""Asks clinics to convert heads for another model, in the background of the request that needs them."""

import asyncio
from typing import Self

from peermoe.coordinator.core.events import RequestConversions
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.protocol.control import Conversion, Conversions, ConvertVersions
from peermoe.runtime.tasks import TaskOwner

_MAX_CLINIC_COUNT = 8


class ConversionCalls(TaskOwner):
    def __init__(self, service: CoordinatorService) -> None:
        super().__init__()
        self.results: list[Conversion] = []
        self._service = service
        self._versions: list[tuple[int, int]] = []
        # For `_versions`: each asked clinic's call, which returns why it has failed.
        self._calls: dict[str, asyncio.Task[str]] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.cancel_tasks()

    def handle_request(self, request: RequestConversions) -> None:
        """Ask two clinics, and a further one for each failure or disagreement. Raises RefusalError."""
        if (versions := [(head.lineage, head.version) for head in request.call.heads]) != self._versions:
            self._versions, self._calls = versions, {}
        failures = [call.result() for call in self._calls.values() if call.done() and call.result()]
        is_running = not all(call.done() for call in self._calls.values())
        count = max(2 - len(self._calls) + len(failures), not is_running)
        names = [name for name in request.clinics if name not in self._calls][:count]
        if not is_running and (not names or len(self._calls) >= _MAX_CLINIC_COUNT):
            causes = "".join(f"; {failure}" for failure in failures)
            raise RefusalError(
                "peers_unreachable", f"no two inbound clinics have converted the weights alike{causes}"
            )
        for name in names:
            self._calls[name] = self.start_task(self._call_clinic(name, request.call))

    async def _call_clinic(self, name: str, call: ConvertVersions) -> str:
        try:
            if (connection := self._service.get_sessions().connections.get(name)) is None:
                return f"{name} is disconnected"
            answer = await connection.call_peer(call, Conversions)
        except (OSError, RefusalError) as error:
            return f"{name}: {str(error)[:200] or 'no answer'}"
        self.results += answer.items
        # The answer overtakes the clinic's report that it holds the blobs.
        await asyncio.sleep(2 * POLL_S)
        return ""
