"""Fits personal parts as a function of the weights and the notes alone, so that a fit can be repeated."""

from collections.abc import Callable, Sequence

import numpy as np

from peermoe.model.layout import Layout
from peermoe.model.protocol import SHARED, ExpertLoader, Tensors, Trainer, TrainerInput

# A model that trains its personal parts by gradient steps makes this many passes over its notes.
MAX_PASS_COUNT = 8


def fit_personal_parts(
    trainer: Trainer,
    texts: TrainerInput,
    label_indices: Sequence[int],
    load_tensors: ExpertLoader,
    is_training: bool = True,
    adopt_notes: Callable[[], None] | None = None,
) -> Tensors:
    """`trainer` must be new. `load_tensors(SHARED)` includes the frozen tensors.

    `adopt_notes` replaces `set_notes`, if the caller has prepared the notes.
    """
    if adopt_notes:
        adopt_notes()
    else:
        trainer.set_notes(texts, label_indices)
    shared = load_tensors(SHARED)
    if texts:
        # Routing derives the units of the clinic's columns, which also a clinic that does not train has.
        trainer.route_texts(texts[:1], shared)
    if not is_training:
        return copy_personal_parts(trainer)
    return personalise_until_converged(trainer, shared, load_tensors)


def personalise_until_converged(trainer: Trainer, shared: Tensors, load_expert: ExpertLoader) -> Tensors:
    """Return the personal parts once a pass leaves them unchanged, or after `MAX_PASS_COUNT` passes."""
    personal = copy_personal_parts(trainer)
    for round_number in range(1, MAX_PASS_COUNT + 1):
        trainer.personalise_model(round_number, shared, load_expert)
        previous, personal = personal, copy_personal_parts(trainer)
        if has_stateless_fit(trainer) or all(
            name in previous and np.array_equal(personal[name], previous[name]) for name in personal
        ):
            break
    return personal


def has_stateless_fit(trainer: Trainer) -> bool:
    """Return whether `personalise_model` ignores the round number and the previous personal parts."""
    return getattr(trainer, "has_stateless_fit", False)


def copy_trainer(trainer: Trainer) -> Trainer | None:
    """Return a trainer that predicts as `trainer` does now, whatever that fits or imports later, or None."""
    # A wrapper that forwards unknown attributes would return a copy without the wrapper.
    create_copy = getattr(type(trainer), "copy_trainer", None)
    return create_copy(trainer) if create_copy else None


def create_predictor(trainer: Trainer, create_trainer: Callable[[], Trainer], personal: Tensors) -> Trainer:
    """Return a trainer that predicts with `personal`, and leave `trainer` unchanged."""
    if not personal:
        return trainer
    predictor = copy_trainer(trainer) or create_trainer()
    predictor.import_personal({name: tensor.copy() for name, tensor in personal.items()})
    return predictor


def encode_personal_parts(personal: Tensors) -> bytes:
    """Return a safetensors file whose bytes depend only on `personal`."""
    return bytes(Layout({name: tensor.shape for name, tensor in personal.items()}).build_file(personal))


def copy_personal_parts(trainer: Trainer) -> Tensors:
    return {name: np.array(tensor) for name, tensor in trainer.export_personal().items()}
