"""The fingerprint of a custom model that declares none, measured through the trainer protocol."""

import logging

import numpy as np

from peermoe.model.fingerprint import PROBE_TEXTS, Fingerprint, create_fingerprint, generate_probe_tensor
from peermoe.model.protocol import FROZEN, SHARED, Model, Shapes, Tensors

logger = logging.getLogger(__name__)

# Keeps the rounding error of a tiny probability out of its logarithm.
_MIN_PROBABILITY = 1e-4


def measure_fingerprint(model: Model) -> Fingerprint | None:
    """Return None if the model gives no repeatable answer on arbitrary weights, which it need not accept."""
    try:
        first, second = (_run_probe(model) for _ in range(2))
    except Exception as error:
        logger.info("model %r rejects the probe's weights: %r", model.spec.name, error)
        return None
    return first if first == second and np.isfinite(first.outputs).all() else None


def _generate_weights(group: int, shapes: Shapes) -> Tensors:
    return {name: generate_probe_tensor(group, name, shape) for name, shape in shapes.items()}


def _run_probe(model: Model) -> Fingerprint:
    spec, trainer = model.spec, model.create_trainer("offline")
    shared = {
        **_generate_weights(SHARED, spec.shared_shapes),
        **_generate_weights(FROZEN, spec.frozen_shapes or {}),
    }
    batch = trainer.route_texts(list(PROBE_TEXTS), shared)
    # One array for all experts bounds the memory. The routes tell the experts apart.
    experts = dict.fromkeys(set[int]().union(*batch.experts), _generate_weights(0, spec.expert_shapes))
    logits = np.log(np.maximum(trainer.predict_batch(batch, shared, experts), _MIN_PROBABILITY))
    return create_fingerprint("", logits - logits.mean(axis=1, keepdims=True), batch.experts)
