"""Feeds one epoch's core with events, and performs the effects that any event may cause."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TypeVar

from peermoe.coordinator.archive import Archive
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.errors import RefusalError
from peermoe.ledger.recovery import PAGE_BYTES
from peermoe.ledger.saved_counts import SavedCountReader

EffectT = TypeVar("EffectT", bound=events.Effect)


class CoreDriver:
    def __init__(self, machine: CoordinatorMachine, archive: Archive) -> None:
        self.view = machine.view
        # Set while the core may have output.
        self.has_input = asyncio.Event()
        self.on_shared_update: Callable[[events.CollectSharedUpdate], None] = lambda _: None
        self._step = machine.step
        self._archive = archive
        self._first_sequence = self.view.state.sequence
        self._get_time = asyncio.get_running_loop().time

    def send_event(self, event: events.Event) -> list[events.Effect]:
        """Return the effects that are left to the caller. Raises RefusalError if the core refuses `event`."""
        if not isinstance(event, events.Flush):
            self.has_input.set()
        remaining: list[events.Effect] = []
        for effect in self._step(event, self._get_time()):
            if isinstance(effect, events.CollectSharedUpdate):
                self.on_shared_update(effect)
            else:
                remaining.append(effect)
        return remaining

    def request_effect(self, event: events.Event, effect_type: type[EffectT]) -> EffectT:
        """For an event that is always answered with one effect of `effect_type`."""
        (effect,) = self.send_event(event)
        assert isinstance(effect, effect_type)
        return effect

    async def read_saved_counts(self) -> None:
        """No round waits for this. Without the history, the core estimates the counts from the state."""
        reader = SavedCountReader(self.view.state)
        with contextlib.suppress(RefusalError):
            while reader.sequence < self._first_sequence and (
                records := await self._archive.read_records(reader.sequence, PAGE_BYTES)
            ):
                reader.add_records(records)
        if reader.counts:
            self.send_event(events.SavedCountsRead(reader.counts))
