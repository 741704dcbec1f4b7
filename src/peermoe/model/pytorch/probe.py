"""Computes the fingerprint of a declared module. Stored fingerprints depend on every step of it."""

import contextlib
import hashlib
import math
from collections.abc import Iterator, Mapping

import numpy as np
import torch

from peermoe.model.fingerprint import PROBE_TEXTS, Fingerprint
from peermoe.model.protocol import Vector
from peermoe.model.pytorch.binding import BoundModule, convert_tensor
from peermoe.model.pytorch.declaration import Declaration
from peermoe.model.pytorch.isolation import redirect_buffers
from peermoe.model.pytorch.randomness import SeededGenerator

# A prime, so that the rows of a tensor differ.
_BLOCK_LENGTH = 65521
_PROJECTION_COUNT = 4
# As shares of the differences between texts, and of the largest logit.
_SPREAD_TOLERANCE, _MIN_ROUNDING_TOLERANCE = 0.1, 2e-3
_ROUNDING_STEP_COUNT = 4


def compute_fingerprint(declaration: Declaration, module: BoundModule) -> Fingerprint | None:
    """Return None if `encode_texts` fails, which training then reports."""
    with SeededGenerator(declaration.seed), torch.no_grad():
        try:
            digest, repeated_digest = (_hash_inputs(declaration) for _ in range(2))
        except Exception:
            return None
        digest = digest if digest == repeated_digest else ""
        # A module need not accept arbitrary weights.
        with _restore_weights(module), contextlib.suppress(Exception):
            epsilon = _load_probe_weights(module)
            module.set_mode(is_training=False)
            logits, repeated = (_compute_logits(declaration, module) for _ in range(2))
            rounding = max(_MIN_ROUNDING_TOLERANCE, _ROUNDING_STEP_COUNT * epsilon) * np.abs(logits).max()
            if np.isfinite(logits).all() and np.array_equal(logits, repeated):
                projection = _generate_values("projection", (logits.shape[1], _PROJECTION_COUNT))
                outputs = logits @ (projection / np.linalg.norm(projection, axis=0))
                tolerance = max(_SPREAD_TOLERANCE * outputs.std(axis=0).mean(), rounding)
                return Fingerprint(digest, tuple(map(tuple, outputs.tolist())), float(tolerance))
    return Fingerprint(digest)


def detect_random_evaluation(declaration: Declaration, module: BoundModule) -> bool:
    """Whether a prediction draws random numbers, as a gate with `randn_like(x) * self.training` does."""
    with SeededGenerator(declaration.seed), torch.no_grad(), _restore_weights(module):
        state = torch.get_rng_state()
        # Training reports a failure of the model's code.
        with contextlib.suppress(Exception):
            module.set_mode(is_training=False)
            _compute_logits(declaration, module)
        return not torch.equal(state, torch.get_rng_state())


def detect_weight_normalisation(declaration: Declaration, module: BoundModule) -> bool:
    """Whether experts of zeros give logits that are not finite, as they do under `weight_norm`."""
    with SeededGenerator(declaration.seed), torch.no_grad(), _restore_weights(module):
        for expert in range(module.expert_count):
            for slot in module.groups[expert].values():
                slot.get_view().zero_()
        with contextlib.suppress(Exception):
            module.set_mode(is_training=False)
            return not np.isfinite(_compute_logits(declaration, module)).all()
    # The module rejects the probe's texts. An unnecessary mask costs only time.
    return True


@contextlib.contextmanager
def _restore_weights(module: BoundModule) -> Iterator[None]:
    """Later instances copy from this one the layers that the factory reuses."""
    views = [slot.get_view() for slots in module.groups.values() for slot in slots.values()]
    originals = [view.clone() for view in views]
    try:
        yield
    finally:
        module.set_mode(is_training=True)
        for view, original in zip(views, originals, strict=True):
            if not torch.equal(view, original):
                view.copy_(original)


def _compute_logits(declaration: Declaration, module: BoundModule) -> Vector:
    inputs = declaration.encode_texts(list(PROBE_TEXTS))
    with redirect_buffers(module.buffer_copies):
        return convert_tensor(declaration.compute_logits(module.module, inputs))


def _hash_inputs(declaration: Declaration) -> str:
    tensors = _iterate_integers(declaration.encode_texts(list(PROBE_TEXTS)))
    return hashlib.sha256(repr(list(tensors)).encode()).hexdigest()[:16]


def _iterate_integers(inputs: object) -> Iterator[object]:
    """Floating-point inputs differ between machines, so only the logits check them."""
    if isinstance(inputs, torch.Tensor):
        if not (inputs.is_floating_point() or inputs.is_complex()):
            yield inputs.long().tolist()
    elif isinstance(inputs, int):
        yield inputs
    elif isinstance(inputs, Mapping):
        yield from _iterate_integers([inputs[key] for key in sorted(inputs)])
    elif isinstance(inputs, list | tuple):
        for item in inputs:
            yield from _iterate_integers(item)


def _generate_values(name: str, shape: tuple[int, ...]) -> Vector:
    """Uniform in [-1, 1), and equal on every machine, unlike PyTorch's initialisers."""
    content = hashlib.shake_128(name.encode()).digest(min(math.prod(shape), _BLOCK_LENGTH))
    return np.resize(np.frombuffer(content, np.int8).astype(np.float32) / np.float32(128), shape)


def _load_probe_weights(module: BoundModule) -> float:
    """Return the rounding step of the least precise tensor."""
    epsilon = 0.0
    for group, slots in module.groups.items():
        for name, slot in slots.items():
            view = slot.get_view()
            # Indices and masks keep their meaning.
            if not view.is_floating_point() or (slot.is_frozen and not view.isfinite().all()):
                continue
            values = _generate_values(f"{group}.{name}", tuple(view.shape))
            if view.ndim > 1:
                values *= np.float32(math.sqrt(3 / max(math.prod(view.shape[1:]), 1)))
            else:
                # Scales and variances must be positive.
                values = np.asarray(values / 8 + (not name.endswith(("bias", "mean"))))
            view.copy_(torch.from_numpy(values))
            epsilon = max(epsilon, torch.finfo(view.dtype).eps)
    return epsilon
