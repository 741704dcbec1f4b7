"""Feeds one epoch's core with events, and performs the effects that any event may cause."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from typing import TypeVar

from peermoe.coordinator.archive import Archive
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.errors import RefusalError
from peermoe.ledger.delta_history import find_delta_save, find_misnumbered_save
from peermoe.ledger.recovery import PAGE_BYTES
from peermoe.ledger.saved_counts import SavedCountReader
from peermoe.protocol.answers import SavedContribution
from peermoe.protocol.control import Declaration

logger = logging.getLogger(__name__)

EffectT = TypeVar("EffectT", bound=events.Effect)


class CoreDriver:
    def __init__(self, machine: CoordinatorMachine, archive: Archive) -> None:
        self.view = machine.view
        # Set while the core may have output.
        self.has_input = asyncio.Event()
        self.on_shared_update: Callable[[events.CollectSharedUpdate], None] = lambda _: None
        # Called after an unexpected exception. The state may then have a part of an event, so the epoch ends.
        self.on_failure: Callable[[], None] = lambda: None
        self.has_failed = False
        # That of the last output whose messages have been sent.
        self.committed_phase = ""
        self._step = machine.step
        self._archive = archive
        self._first_sequence = self.view.state.sequence
        self._get_time = asyncio.get_running_loop().time

    def send_event(self, event: events.Event) -> list[events.Effect]:
        """Return the effects that are left to the caller. Raises RefusalError if the core refuses `event`."""
        if not isinstance(event, events.Flush):
            self.has_input.set()
        remaining: list[events.Effect] = []
        for effect in self._apply_event(event):
            if isinstance(effect, events.CollectSharedUpdate):
                self.on_shared_update(effect)
            else:
                remaining.append(effect)
        return remaining

    def _apply_event(self, event: events.Event) -> Sequence[events.Effect]:
        if not self.has_failed:
            try:
                return self._step(event, self._get_time())
            except RefusalError:
                raise
            except Exception:
                logger.exception("the core has failed in a %s event", type(event).__name__)
                self.has_failed = True
                self.on_failure()
        raise RefusalError("catching_up", "the coordinator reads the ledger again after an internal error")

    def is_merging(self) -> bool:
        """Whether the open round has a lineage that is not merged, or whose head is still on its way."""
        phases = {self.view.get_progress().phase, self.committed_phase}
        return not phases.isdisjoint(("saving", "merging")) or self.view.is_delivering()

    def is_past_peak(self) -> bool:
        """Whether work for which no round waits may use the event loop."""
        return not (self.view.is_at_peak() and self.is_merging())

    def request_effect(self, event: events.Event, effect_type: type[EffectT]) -> EffectT:
        """For an event that is always answered with one effect of `effect_type`."""
        (effect,) = self.send_event(event)
        assert isinstance(effect, effect_type)
        return effect

    def find_save(self, declaration: Declaration) -> SavedContribution | None:
        """Return the receipt of an API delta under any model, perhaps uncommitted. Raises RefusalError."""
        state, lookup = self.view.state, self._archive.list_records
        if not 0 <= declaration.expert < state.genesis.model.expert_count:
            raise RefusalError("unknown_expert", f"expert {declaration.expert} does not exist")
        delta = declaration.expert, declaration.base_version, declaration.base_digest, declaration.digest
        saved = find_delta_save(state, lookup, *delta) or find_misnumbered_save(state, lookup, *delta)
        return SavedContribution(saved[1].contribution_id, saved[1].holders, saved[0]) if saved else None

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
