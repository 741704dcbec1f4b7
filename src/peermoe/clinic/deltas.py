"""Encodes an API delta, and finds the receipt of one that was saved under another model."""

from typing import Final

import msgspec
import numpy as np
import safetensors

from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.clinic.context import ClinicContext
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.ledger.records import NetworkCreated
from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, Shapes, Tensors
from peermoe.protocol.answers import SavedContribution
from peermoe.protocol.control import Declaration, FindSave
from peermoe.runtime.timeouts import limit_running_time

_MAX_HEADER_BYTES: Final = 1 << 20


def compute_max_delta_bytes(genesis: NetworkCreated) -> int:
    return 2 * max(Layout(spec.expert_shapes).file_size for spec in _list_specs(genesis)) + _MAX_HEADER_BYTES


def decode_delta(body: bytes) -> Tensors:
    """Raises RefusalError."""
    tensors = {}
    try:
        for name, tensor in safetensors.deserialize(body):  # type: ignore[no-untyped-call]
            if tensor["dtype"] != "F32":
                raise RefusalError(
                    "invalid_delta", f"tensor {name!r} has dtype {tensor['dtype']}, expected F32"
                )
            tensors[name] = np.frombuffer(tensor["data"], np.float32).reshape(tensor["shape"])
    except (safetensors.SafetensorError, ValueError) as error:
        raise RefusalError("invalid_delta", f"the body is not a safetensors file: {error}") from error
    return tensors


def encode_delta(codec: UpdateCodec, tensors: Tensors) -> memoryview:
    """Raises RefusalError."""
    try:
        return codec.encode_delta(tensors, is_dense=True)
    except ValueError as error:
        raise RefusalError("invalid_delta", str(error)) from error


async def find_earlier_save(
    context: ClinicContext, tensors: Tensors, declaration: Declaration
) -> SavedContribution | None:
    """Return the receipt of `tensors`, which the current model refuses. Raises RefusalError if unknown.

    `declaration` lacks only the digest.
    """
    shapes = {name: tensor.shape for name, tensor in tensors.items()}
    if shapes == context.codec.layout.shapes:
        return None
    digest = await context.worker.run_function(_compute_delta_digest, context.genesis, tensors, shapes)
    if digest is None:
        return None
    declaration = msgspec.structs.replace(declaration, digest=digest)
    context.link.check_allowance(declaration)
    try:
        async with limit_running_time(OPERATION_TIMEOUT_S):
            return await context.link.call_coordinator(FindSave(declaration), SavedContribution)
    except OSError:
        message = "only the coordinator knows whether another model has saved this delta; retry later"
        raise RefusalError("coordinator_unreachable", message) from None
    except RefusalError as error:
        if error.code != "invalid_delta":
            raise
    return None


def _list_specs(genesis: NetworkCreated) -> list[ModelSpec]:
    return [genesis.model, *(model.spec for model in reversed(genesis.earlier_models or ()))]


def _compute_delta_digest(genesis: NetworkCreated, tensors: Tensors, shapes: Shapes) -> str | None:
    """The ledger's state drops a model with its last release, so `shapes` may be all that is known of it."""
    specs = _list_specs(genesis)
    spec = max(
        specs, key=lambda s: (Layout(s.expert_shapes).shapes == shapes, {*s.expert_shapes} == {*shapes})
    )
    exact_names = tuple(name for name in spec.exact_tensors or () if name in shapes)
    spec = msgspec.structs.replace(
        spec, expert_shapes=shapes, exact_tensors=exact_names or msgspec.UNSET, ranks=msgspec.UNSET
    )
    if not (shapes and all(shape and all(shape) for shape in shapes.values())):
        return None
    try:
        return compute_digest(UpdateCodec(spec, genesis.encoding).encode_delta(tensors, is_dense=True))
    except ValueError:
        return None
