"""Computes the fingerprint of a declared module. Stored fingerprints depend on every step of it."""

import contextlib
import hashlib
import tempfile
from collections.abc import Iterator, Mapping

import numpy as np
import torch

from peermoe.model.fingerprint import PROBE_TEXTS, Fingerprint, create_fingerprint, generate_probe_tensor
from peermoe.model.protocol import Vector
from peermoe.model.pytorch.binding import BoundModule, convert_tensor
from peermoe.model.pytorch.declaration import Declaration
from peermoe.model.pytorch.isolation import redirect_buffers
from peermoe.model.pytorch.randomness import SeededGenerator

_ROUNDING_STEP_COUNT = 4
_MAX_SPOOLED_BYTES = 64 << 20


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
            if np.isfinite(logits).all() and np.array_equal(logits, repeated):
                routes = _list_routes(declaration, module)
                return create_fingerprint(digest, logits, routes, _ROUNDING_STEP_COUNT * epsilon)
    return Fingerprint(digest)


def detect_expert_aliases(declaration: Declaration, declared: Fingerprint | None) -> bool:
    """Whether the module computes other logits once each expert tensor has a storage of its own."""
    module = BoundModule(declaration)
    slots = (slot for expert in range(module.expert_count) for slot in module.groups[expert].values())
    for tensor in {slot.tensor for slot in slots if slot.unregistered_tensor is None}:
        tensor.data = tensor.data.clone()
    separated = compute_fingerprint(declaration, module)
    module.clear_experts()
    if not (declared and separated and declared.outputs and separated.outputs):
        return False
    return bool(np.abs(np.subtract(declared.outputs, separated.outputs)).max() > declared.tolerance)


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
    # A copy in memory would double the peak of a clinic's start.
    with tempfile.SpooledTemporaryFile(_MAX_SPOOLED_BYTES) as file:
        for view in views:
            file.write(_view_bytes(view.cpu().contiguous()))
        try:
            yield
        finally:
            module.set_mode(is_training=True)
            file.seek(0)
            for view in views:
                file.readinto(_view_bytes(original := torch.empty(view.shape, dtype=view.dtype)))
                if not torch.equal(view.cpu(), original):
                    view.copy_(original)


def _view_bytes(tensor: torch.Tensor) -> memoryview:
    return tensor.reshape(-1).view(torch.uint8).numpy().data


def _compute_logits(declaration: Declaration, module: BoundModule) -> Vector:
    inputs = declaration.encode_texts(list(PROBE_TEXTS))
    with redirect_buffers(module.buffer_copies):
        return convert_tensor(declaration.compute_logits(module.module, inputs))


def _list_routes(declaration: Declaration, module: BoundModule) -> list[list[int]]:
    if declaration.route_inputs is None:
        return [list(range(module.expert_count))] * len(PROBE_TEXTS)
    with redirect_buffers(module.buffer_copies):
        indices = declaration.route_inputs(module.module, declaration.encode_texts(list(PROBE_TEXTS)))
    return indices.reshape(len(PROBE_TEXTS), -1).tolist()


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


def _load_probe_weights(module: BoundModule) -> float:
    """Return the rounding step of the least precise tensor."""
    epsilon = 0.0
    for group, slots in module.groups.items():
        for name, slot in slots.items():
            view = slot.get_view()
            # Indices, masks and quantised weights keep their meaning.
            if slot.unregistered_tensor is not None:
                continue
            if not view.is_floating_point() or (slot.is_frozen and not view.isfinite().all()):
                continue
            view.copy_(torch.from_numpy(generate_probe_tensor(group, name, tuple(view.shape))))
            epsilon = max(epsilon, torch.finfo(view.dtype).eps)
    return epsilon
