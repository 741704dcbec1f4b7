"""Fits the trainer's personal parts, and decides whether a fit belongs to the weights and the notes."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import safetensors.numpy

from peermoe.clinic.context import ClinicContext
from peermoe.clinic.ingestion import LoadedNotes
from peermoe.clinic.training import URGENT_NICENESS, Training
from peermoe.errors import RefusalError
from peermoe.model.personalisation import (
    copy_personal_parts,
    create_predictor,
    has_stateless_fit,
    personalise_until_converged,
)
from peermoe.model.protocol import SHARED, Tensors, Trainer
from peermoe.serving.bundle import find_initial_experts
from peermoe.serving.stored_bundle import StoredBundle
from peermoe.serving.versions import Snapshot, Versions, list_digests


class Fit(NamedTuple):
    # Of the weights that it has read. It is valid for any version of the other experts.
    digests: Mapping[int, str]
    personal: Tensors
    # Predicts with `personal`.
    predictor: Trainer
    has_notes: bool = False
    # None also if an earlier process has made the fit.
    notes: LoadedNotes | None = None
    # The trainer's `has_provisional_fit`: it has approximated what its precomputation will compute.
    is_provisional: bool = False
    # Set once that precomputation has ended.
    is_expired: bool = False


class PersonalParts:
    def __init__(self, context: ClinicContext, training: Training) -> None:
        # Of the last fit, without its wait for the trainer.
        self.fit_duration_s = 0.0
        self._context = context
        self._training = training
        self._trainer = training.trainer
        self._has_columns = len(context.genesis.model.columns or ()) > 1
        # For a clinic whose personal parts never change.
        self._constant_fit = Fit({}, training.initial_personal, training.trainer)

    def find_fit(self, fit: Fit | None, versions: Versions, checks_notes: bool = True) -> Fit | None:
        """Return personal parts for `versions`, if they need no work. `fit` is the last one."""
        training, notes = self._training, self._training.adopted
        if not (training.is_personalised or (training.has_exports and self._has_columns)):
            return self._constant_fit
        if fit is None or not fit.digests.items() <= list_digests(versions).items():
            return None
        if notes is None or notes.is_empty:
            is_current = not (fit.has_notes and notes and notes.is_deletion_confirmed)
        elif fit.notes is None and fit.has_notes:
            # A restart must not advance a fit that depends on its past, nor repeat one on a smaller sample.
            is_current = notes.is_provisional or not has_stateless_fit(self._trainer)
        else:
            is_current = notes is fit.notes and not fit.is_expired
        return fit if is_current or (fit.has_notes and not checks_notes) else None

    async def restore_fit(self, stored: StoredBundle) -> Fit | None:
        """Return the fit of an earlier process. Raises RefusalError."""

        def import_fit() -> Fit:
            self._import_parts(personal := safetensors.numpy.load(stored.personal))
            return Fit(
                stored.fitted_digests or {}, personal, self._create_predictor(personal), stored.has_notes
            )

        ingestion = self._training.ingestion
        ingestion.directory_inode, ingestion.link_inodes = stored.directory_inode, stored.link_inodes
        return await self._training.run_trainer(import_fit) if self._training.is_personalised else None

    async def fit_versions(
        self, list_versions: Callable[[], Versions], round_number: int | None, requires_notes: bool
    ) -> tuple[Versions, Fit]:
        """Fit the versions that `list_versions` returns once the trainer is free. Raises RefusalError.

        With `round_number`, a fit that depends on its past takes one step. Otherwise it starts again.
        With `requires_notes`, only a deletion of the exports yields a fit without notes.
        """
        training, get_time = self._training, self._context.environment.get_precise_time

        def run_fit() -> tuple[Versions, Fit]:
            training.set_notes(training.adopted or training.ingestion.loaded)
            notes, versions, started_at = training.adopted, list_versions(), get_time()
            if notes is None and (unprepared := training.ingestion.train_notes) and unprepared.texts:
                message = "the personal parts cannot be fitted: the notes are not loaded"
                raise RefusalError("catching_up", message)
            if requires_notes and (notes is None or (notes.is_empty and not notes.is_deleted)):
                raise RefusalError(
                    "bad_export",
                    "new versions are not served while the training notes are unavailable; restore the "
                    "exports, or set `train = false` to serve them without personal parts",
                )
            fit = self._compute_fit(versions, notes, round_number)
            self.fit_duration_s = get_time() - started_at
            training.check_columns(versions[SHARED].tensors)
            return versions, fit

        return await training.run_trainer(run_fit, URGENT_NICENESS)

    # On the trainer's thread

    def _compute_fit(self, versions: Versions, notes: LoadedNotes | None, round_number: int | None) -> Fit:
        trainer, genesis, read_versions = self._trainer, self._context.genesis, Snapshot(versions.__getitem__)
        shared, is_personalised = read_versions[SHARED].tensors, self._training.is_personalised
        has_notes = bool(is_personalised and notes and not notes.is_empty)
        if round_number is None or has_stateless_fit(trainer) or not has_notes:
            round_number = None
            # With too few notes, a trainer would keep the parts of other weights.
            self._import_parts(self._training.initial_personal)
        if self._has_columns:
            # Routing checks the clinic's columns against the shared parts, also without training.
            trainer.route_texts([""], shared)
        is_untrained = len(find_initial_experts(versions, genesis.initial_digests)) == len(versions)
        if is_untrained and not genesis.model.is_restored:
            read_versions.update(versions)
            has_notes = False
        elif round_number is not None:
            trainer.personalise_model(round_number, shared, read_versions.load_tensors)
        elif is_personalised and notes:
            personalise_until_converged(trainer, shared, read_versions.load_tensors)
        personal = copy_personal_parts(trainer)
        predictor = self._create_predictor(personal)
        is_provisional = getattr(trainer, "has_provisional_fit", False)
        return Fit(list_digests(read_versions), personal, predictor, has_notes, notes, is_provisional)

    def _import_parts(self, personal: Tensors) -> None:
        if personal:
            self._trainer.import_personal({name: tensor.copy() for name, tensor in personal.items()})

    def _create_predictor(self, personal: Tensors) -> Trainer:
        return create_predictor(self._trainer, self._training.create_trainer, personal)
