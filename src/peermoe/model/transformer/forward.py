"""The forward pass: the mean of the encoder's and the term model's logits, plus the routed expert's head."""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import ExpertLoader, Tensors, Vector
from peermoe.model.transformer import initial_head
from peermoe.model.transformer.cohort import list_common_experts
from peermoe.model.transformer.options import HEAD_BIAS, HEAD_WEIGHT, TERM_WEIGHTS
from peermoe.model.transformer.terms import TermDesign, create_cell_design
from peermoe.model.transformer.weights import Expert

# Both models are fitted to the labels alone, and so make different errors.
_SHARE: Final = np.float32(0.5)


def _get_term_weights(shared: Tensors, general: Expert) -> Vector:
    """A private network trains them as a shared part."""
    weights: Vector = (shared if TERM_WEIGHTS in shared else general)[TERM_WEIGHTS]
    return weights


def compute_cell_logits(terms: HashRows, shared: Tensors, general: Expert) -> Vector:
    """Return what rows of cells' terms add to the logits. Both models read them, so they count in full."""
    return create_cell_design(terms, shared).multiply_weights(_get_term_weights(shared, general))


def compose_encoder_head(design: TermDesign, shared: Tensors, general: Expert) -> tuple[Vector, Vector]:
    """Return the weights of the centred features, and the rest of the logits, of shape (labels, notes).

    The encoder reads no numbers or codes of columns, so its logits include their terms.
    """
    offsets = design.select_terms(design.is_column_term).multiply_weights(_get_term_weights(shared, general))
    offsets += (shared[initial_head.BIAS] + general[HEAD_BIAS])[:, None]
    return shared[initial_head.WEIGHT] + general[HEAD_WEIGHT], offsets


def compose_head(
    design: TermDesign, shared: Tensors, load_expert: ExpertLoader, *routes: int
) -> tuple[Vector, Vector]:
    """Like `compose_encoder_head`, for the experts that every note reads and those of `routes`."""
    general, *others = map(load_expert, (*list_common_experts(shared), *routes))
    head, offsets = (_SHARE * part for part in compose_encoder_head(design, shared, general))
    offsets += _SHARE * design.multiply_weights(_get_term_weights(shared, general))
    for other in others:
        head += other[HEAD_WEIGHT]
        offsets += other[HEAD_BIAS][:, None]
    return head, offsets


def compute_logits(
    features: Vector, design: TermDesign, routes: Indices, shared: Tensors, load_expert: ExpertLoader
) -> Vector:
    """Return the logits without personal parts, of shape (labels, notes). `features` is centred."""
    head, logits = compose_head(design, shared, load_expert)
    for expert in set(routes.tolist()) - {GENERAL_EXPERT}:
        rows, routed = np.flatnonzero(routes == expert), load_expert(expert)
        logits[:, rows] += routed[HEAD_WEIGHT] @ features[rows].T + routed[HEAD_BIAS][:, None]
    return logits + head @ features.T


def replace_encoder_logits(
    logits: Vector, features: Vector, design: TermDesign, shared: Tensors, general: Expert
) -> Vector:
    """Give the term model the general head's share of `logits`. Cohorts' and personal corrections stay."""
    head, offsets = compose_encoder_head(design, shared, general)
    return logits + _SHARE * (
        design.multiply_weights(_get_term_weights(shared, general)) - head @ features.T - offsets
    )
