"""Tracks the weights and the notes to which the trainer's personal parts were fitted."""

import contextlib
from collections.abc import Callable

import numpy as np

from peermoe.clinic.ingestion import LoadedNotes
from peermoe.clinic.personal_store import Fit
from peermoe.model.personalisation import (
    copy_personal_parts,
    has_stateless_fit,
    personalise_until_converged,
    select_column_units,
)
from peermoe.model.protocol import SHARED, Tensors, Trainer
from peermoe.serving.local_model import LocalModel
from peermoe.serving.prediction import Snapshot
from peermoe.serving.versions import VersionId


class PersonalParts:
    """Its methods run on the trainer's thread."""

    def __init__(self, trainer: Trainer, model: LocalModel, on_fit: Callable[[Fit], object]) -> None:
        # None unless the trainer's parts were fitted by this process, or restored from an earlier one.
        self.fit: Fit | None = None
        self._trainer = trainer
        self._model = model
        self._on_fit = on_fit
        # None until this process has fitted the parts.
        self._fitted_notes: LoadedNotes | None = None
        self._initial: Tensors = {}
        # A trainer that cannot export its personal parts still trains.
        with contextlib.suppress(Exception):
            self._initial = copy_personal_parts(trainer)
        self.is_present = bool(self._initial)

    def is_initial(self, fit: Fit) -> bool:
        return all(np.array_equal(tensor, self._initial.get(name, ())) for name, tensor in fit[1].items())

    def restore_fit(self, fit: Fit) -> None:
        self._trainer.import_personal({name: tensor.copy() for name, tensor in fit[1].items()})
        self.fit = fit

    def discard_fit(self) -> None:
        self.fit = None
        personal = {**self._initial, **select_column_units(self._trainer)}
        self._trainer.import_personal({name: tensor.copy() for name, tensor in personal.items()})

    def update_fit(self, notes: LoadedNotes, snapshot: Snapshot, round_number: int | None = None) -> None:
        """Fit the parts to `snapshot`. Only a `round_number` advances a fit that depends on its past."""

        def load_expert(expert: int) -> Tensors:
            return snapshot[expert].tensors

        model, trainer = self._model, self._trainer
        versions = {e: VersionId(*snapshot[e][:3]) for e in model.experts if model.get_version(e) >= 0}
        has_same_weights = self.fit is not None and versions.items() <= self.fit[0].items()
        is_newly_confirmed = notes.is_deletion_confirmed and notes is not self._fitted_notes
        if notes.is_deleted and self.fit and (is_newly_confirmed or not has_same_weights):
            # Without notes, a trainer keeps its previous parts.
            self.discard_fit()
            is_current = False
        elif has_stateless_fit(trainer):
            is_current = has_same_weights and (notes is self._fitted_notes or notes.is_provisional)
        else:
            is_current = bool(self.fit and self._fitted_notes) and (has_same_weights or round_number is None)
        if is_current:
            return
        if self.fit and has_same_weights and not has_stateless_fit(trainer):
            # A pass rebuilds whatever the trainer does not export, but must not advance the restored parts.
            try:
                trainer.personalise_model(1, load_expert(SHARED), load_expert)
            finally:
                self.restore_fit(self.fit)
        elif self.fit and round_number is not None:
            trainer.personalise_model(round_number, load_expert(SHARED), load_expert)
        else:
            personalise_until_converged(trainer, load_expert(SHARED), load_expert)
        self.fit, self._fitted_notes = (versions, copy_personal_parts(trainer)), notes
        self._on_fit(self.fit)
