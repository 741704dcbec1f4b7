"""Between rounds, fills the caches that depend only on the served model and the notes, and adopts notes."""

import asyncio
from collections.abc import Callable, Iterator
from functools import partial

from peermoe.clinic.context import ClinicContext
from peermoe.clinic.ingestion import LoadedNotes
from peermoe.clinic.training import Training
from peermoe.errors import RefusalError
from peermoe.model.protocol import SHARED
from peermoe.serving.local_model import LocalModel

_POLL_INTERVAL_S = 0.5
_TEST_STEP_LENGTH = 4


class RoundPrecomputation:
    def __init__(
        self,
        context: ClinicContext,
        model: LocalModel,
        training: Training,
        is_idle: Callable[[], bool],
        get_round_number: Callable[[], int],
    ) -> None:
        self._link = context.link
        self._model = model
        self._training = training
        self._is_idle = is_idle
        self._get_round_number = get_round_number
        self._encoded: LoadedNotes | None = None

    async def run_between_rounds(self) -> None:
        completed_inputs = None
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            notes, round_number = self._training.ingestion.loaded, self._get_round_number()
            inputs = notes, round_number, list(map(self._model.get_version, self._model.experts))
            if notes and inputs != completed_inputs and not self._training.watchdog.is_busy:
                try:
                    if await self._prepare_round(notes, round_number):
                        completed_inputs = inputs
                except RefusalError as error:
                    completed_inputs = inputs
                    self._link.report_problem(error.code, str(error))

    async def _prepare_round(self, notes: LoadedNotes, closed_round: int) -> bool:
        """Return False if a round opens first. It then trains on the previous notes."""
        steps = self._iterate_steps(notes, closed_round + 1)
        is_finished = not (
            notes.train.precompute_round and self._training.is_enabled and self._model.has_all_experts
        )
        while self._is_idle() and self._get_round_number() == closed_round:
            if is_finished:
                await self._training.adopt_notes(notes)
                self._training.expire_provisional_fit()
                return True
            is_finished = bool(await self._training.run_trainer(partial(next, steps, True)))
        return False

    def _iterate_steps(self, notes: LoadedNotes, round_number: int) -> Iterator[None]:
        load_version = self._model.load_version
        shared = load_version(SHARED).tensors
        # The adopted notes come first, because a round that opens early trains on those.
        adopted = self._training.adopted
        for item in [adopted, notes] if adopted and adopted is not notes else [notes]:
            assert item.train.precompute_round
            yield from item.train.precompute_round(round_number, shared, lambda e: load_version(e).tensors)
        if notes.test and notes.test != (self._encoded and self._encoded.test):
            # An encoder keeps recent results, so the round's closing does not encode these.
            for start in range(0, len(notes.test.texts), _TEST_STEP_LENGTH):
                self._training.trainer.route_texts(
                    notes.test.texts[start : start + _TEST_STEP_LENGTH], shared
                )
                yield
        self._encoded = notes
