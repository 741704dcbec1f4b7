"""Between rounds, fills the caches that depend only on the served model and the notes, and adopts notes."""

import asyncio
from collections.abc import Iterator
from functools import partial

from peermoe.clinic.context import ClinicContext, report_refusal
from peermoe.clinic.ingestion import LoadedNotes
from peermoe.clinic.latest import LatestChannel
from peermoe.clinic.rounds import RoundDriver
from peermoe.clinic.training import Training
from peermoe.data.notes import Notes
from peermoe.model.protocol import SHARED
from peermoe.serving.local_model import LocalModel

_POLL_INTERVAL_S = 0.5
_TEST_STEP_LENGTH = 4


async def precompute_rounds(
    context: ClinicContext, model: LocalModel, training: Training, latest: LatestChannel, rounds: RoundDriver
) -> None:
    encoded_test: Notes | None = None

    def iterate_steps(notes: LoadedNotes, round_number: int) -> Iterator[None]:
        nonlocal encoded_test
        shared, adopted = model.load_version(SHARED).tensors, training.adopted
        # The adopted notes come first, because a round that opens early trains on those.
        for item in [adopted, notes] if adopted and adopted is not notes else [notes]:
            assert item.train.precompute_round
            yield from item.train.precompute_round(
                round_number, shared, lambda e: model.load_version(e).tensors
            )
        # An encoder keeps recent results, so the round's closing does not encode these.
        texts = notes.test.texts if notes.test and notes.test != encoded_test else ()
        for start in range(0, len(texts), _TEST_STEP_LENGTH):
            training.trainer.route_texts(texts[start : start + _TEST_STEP_LENGTH], shared)
            yield
        encoded_test = notes.test

    async def prepare_round(notes: LoadedNotes, closed_round: int) -> bool:
        """Return False if a round opens first. It then trains on the previous notes."""
        run_step = partial(next, iterate_steps(notes, closed_round + 1), True)
        is_finished = not (notes.train.precompute_round and training.is_enabled and model.has_all_experts)
        with report_refusal(context.link):
            while rounds.is_idle() and rounds.round_number == closed_round:
                if is_finished:
                    await training.adopt_notes(notes)
                    latest.expire_provisional_fit()
                    break
                is_finished = bool(await training.run_trainer(run_step))
            else:
                return False
        return True

    completed_inputs = None
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        notes, round_number, _ = inputs = training.ingestion.loaded, rounds.round_number, latest.versions
        is_due = inputs != completed_inputs and not training.watchdog.is_busy
        if notes and is_due and await prepare_round(notes, round_number):
            completed_inputs = inputs
