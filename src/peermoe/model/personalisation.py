"""Fits personal parts as a function of the weights and the notes alone, so that a fit can be repeated."""

from collections.abc import Callable, Iterator, Sequence
from itertools import chain, combinations, islice

import numpy as np

from peermoe.model.protocol import SHARED, ExpertLoader, Tensors, Trainer, TrainerInput

# A model that trains its personal parts by gradient steps makes this many passes over its notes.
MAX_PASS_COUNT = 8
_MAX_UNIT_VARIANT_COUNT = 1024


def fit_personal_parts(
    trainer: Trainer,
    texts: TrainerInput,
    label_indices: Sequence[int],
    load_tensors: ExpertLoader,
    is_training: bool = True,
    adopt_notes: Callable[[], None] | None = None,
    previous: Tensors | None = None,
) -> Tensors:
    """`trainer` must be new. `load_tensors(SHARED)` includes the frozen tensors.

    `adopt_notes` replaces `set_notes`, if the caller has prepared the notes. `previous` personal parts supply
    only the units of the columns that have too few values in the notes.
    """
    if previous and (import_units := getattr(trainer, "import_column_units", None)):
        import_units(previous)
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


def select_column_units(trainer: Trainer, personal: Tensors | None = None) -> Tensors:
    """Return the parts of `personal`, by default the trainer's, that stay valid for other weights."""
    select_units = getattr(trainer, "select_column_units", None)
    return select_units(trainer.export_personal() if personal is None else personal) if select_units else {}


def copy_trainer(trainer: Trainer) -> Trainer | None:
    """Return a trainer that shares the notes and can be fitted concurrently, if the model supports that."""
    create_copy = getattr(trainer, "copy_trainer", None)
    return create_copy() if create_copy else None


def iterate_unit_variants(trainer: Trainer, personal: Tensors) -> Iterator[Tensors]:
    """Yield `personal` with each subset of its unchecked columns marked incompatible, smallest first."""
    units: Tensors = getattr(trainer, "create_incompatible_units", dict)()
    earlier: Tensors = getattr(trainer, "omit_written_units", dict)(personal)
    subsets = chain.from_iterable(combinations(units.items(), size) for size in range(len(units) + 1))
    for subset in islice(subsets, _MAX_UNIT_VARIANT_COUNT):
        yield {**personal, **dict(subset)}
        # An earlier release may have fitted the approved parts.
        if len(earlier) < len(personal):
            yield {**earlier, **dict(subset)}


def copy_personal_parts(trainer: Trainer) -> Tensors:
    return {name: np.array(tensor) for name, tensor in trainer.export_personal().items()}
