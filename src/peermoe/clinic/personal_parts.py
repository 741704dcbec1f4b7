"""Fits the trainer's personal parts, and tracks the weights and the notes that the fit has read."""

import contextlib
from collections.abc import Callable, Mapping
from typing import NamedTuple

from peermoe.clinic.ingestion import LoadedNotes
from peermoe.ledger.records import NetworkCreated
from peermoe.model.personalisation import (
    copy_personal_parts,
    create_predictor,
    has_stateless_fit,
    personalise_until_converged,
)
from peermoe.model.protocol import SHARED, Tensors, Trainer
from peermoe.serving.bundle import find_initial_experts
from peermoe.serving.versions import ServedVersion, Snapshot, list_digests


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


class PersonalParts:
    """`restore_fit` and `update_fit` run on the trainer's thread."""

    def __init__(
        self, trainer: Trainer, create_trainer: Callable[[], Trainer], genesis: NetworkCreated
    ) -> None:
        self.initial: Tensors = {}
        # A trainer that cannot export its personal parts still trains.
        with contextlib.suppress(Exception):
            self.initial = copy_personal_parts(trainer)
        self.fit: Fit | None = None
        self.expired_fit: Fit | None = None
        self._trainer = trainer
        self._create_trainer = create_trainer
        self._genesis = genesis

    def find_fit(self, versions: Mapping[int, ServedVersion], notes: LoadedNotes | None) -> Fit | None:
        """Return the last fit if it belongs to `versions` and `notes`."""
        fit = self.fit
        if fit is None or not fit.digests.items() <= list_digests(versions).items():
            return None
        if notes is None or notes.is_empty:
            is_current = not (fit.has_notes and notes and notes.is_deletion_confirmed)
        elif fit.notes is None and fit.has_notes:
            # A restart must not advance a fit that depends on its past, nor repeat one on a smaller sample.
            is_current = notes.is_provisional or not has_stateless_fit(self._trainer)
        else:
            is_current = notes is fit.notes and fit is not self.expired_fit
        return fit if is_current else None

    def restore_fit(self, digests: Mapping[int, str], personal: Tensors, has_notes: bool) -> None:
        self._import_parts(personal)
        self.fit = Fit(digests, personal, self._create_predictor(personal), has_notes)

    def update_fit(
        self,
        versions: Mapping[int, ServedVersion],
        notes: LoadedNotes | None,
        round_number: int | None,
        is_personalised: bool,
    ) -> Fit:
        """With `round_number`, a fit that depends on its past takes one step. Otherwise it starts again."""
        trainer, genesis, read_versions = self._trainer, self._genesis, Snapshot(versions.__getitem__)
        shared, has_notes = (
            read_versions[SHARED].tensors,
            bool(is_personalised and notes and not notes.is_empty),
        )
        if has_stateless_fit(trainer) or not (has_notes and self.fit and self.fit.has_notes):
            round_number = None
        if round_number is None:
            # With too few notes, a trainer would keep the parts of other weights.
            self._import_parts(self.initial)
        if len(genesis.model.columns or ()) > 1:
            # Routing checks the clinic's columns against the shared parts, also without training.
            trainer.route_texts([""], shared)
        is_untrained = len(find_initial_experts(versions, genesis.initial_digests)) == len(versions)
        if is_untrained and not genesis.model.is_restored:
            read_versions.update(versions)
            has_notes = False
        elif is_personalised and round_number is not None:
            trainer.personalise_model(round_number, shared, read_versions.load_tensors)
        elif is_personalised and notes:
            personalise_until_converged(trainer, shared, read_versions.load_tensors)
        personal = copy_personal_parts(trainer)
        predictor, is_provisional = (
            self._create_predictor(personal),
            getattr(trainer, "has_provisional_fit", False),
        )
        self.fit = Fit(list_digests(read_versions), personal, predictor, has_notes, notes, is_provisional)
        self.expired_fit = None
        return self.fit

    def _import_parts(self, personal: Tensors) -> None:
        if personal:
            self._trainer.import_personal({name: tensor.copy() for name, tensor in personal.items()})

    def _create_predictor(self, personal: Tensors) -> Trainer:
        return create_predictor(self._trainer, self._create_trainer, personal)
