"""Feeds one epoch's core with events, and performs the effects that any event may cause."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TypeVar

import msgspec

from peermoe.blobs.merge_rule import NormHistory
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.errors import RefusalError
from peermoe.ledger.recovery import PAGE_BYTES
from peermoe.ledger.saved_counts import SavedCountReader
from peermoe.migrations.norm_histories import find_norm_history, list_legacy_targets
from peermoe.migrations.unowned_state import is_foreign_state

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
        if isinstance(event, events.SessionOpened) and (stored := event.hello.legacy_versions) is not None:
            is_foreign = is_foreign_state(self.view.state, self._archive.list_records, event.clinic, stored)
            event = msgspec.structs.replace(event, has_foreign_state=is_foreign)
        remaining: list[events.Effect] = []
        for effect in self._step(event, self._get_time()):
            if isinstance(effect, events.ReadHistory):
                self.send_event(self._read_history(effect))
            elif isinstance(effect, events.CollectSharedUpdate):
                self.on_shared_update(effect)
            else:
                remaining.append(effect)
        return remaining

    def request_effect(self, event: events.Event, effect_type: type[EffectT]) -> EffectT:
        """For an event that is always answered with one effect of `effect_type`."""
        (effect,) = self.send_event(event)
        assert isinstance(effect, effect_type)
        return effect

    def read_norm_histories(self, target: int | str) -> dict[tuple[int, int], NormHistory]:
        """Return `RollbackRequested.norm_histories`."""
        versions = list_legacy_targets(self.view.state, target)
        return {version: find_norm_history(self._archive.list_records, *version) for version in versions}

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

    def _read_history(self, request: events.ReadHistory) -> events.HistoryRead:
        try:
            if request.lists_records:
                records = self._archive.list_records(request.key, request.max_sequence)
                return events.HistoryRead(request.request_id, None, records=records)
            saved = self._archive.lookup_identity(request.key, request.max_sequence)
            return events.HistoryRead(request.request_id, saved)
        except RefusalError as error:
            return events.HistoryRead(request.request_id, None, str(error))
