"""The neural model's options and tensor shapes. Everything that is not named here is the built-in model's."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.errors import InputError
from peermoe.model import kernels
from peermoe.model.builtin import spec as builtin
from peermoe.model.neural.encoder import DEFAULT_DIGEST, DEFAULT_ENCODER, Encoder, find_encoder_files
from peermoe.model.protocol import ModelSpec

MODEL_NAME: Final = "neural"
DEFAULT_EXPERT_BYTES: Final = 20_000_000
_MIN_WIDTH: Final = 16
_TRIAGE_LABEL_COUNT: Final = 5
_MAX_EXPERT_BYTES: Final = 256 << 20
# The directions of the embedding space whose variance the gate measures.
_AXIS_COUNT: Final = 32


class Options(builtin.Options, frozen=True, kw_only=True):
    # A hub name or a directory.
    encoder: str = DEFAULT_ENCODER
    # These two are filled in when the network is created. A given value must match.
    encoder_revision: str = ""
    encoder_digest: str = ""
    routed_expert_count: Literal[1] = 1
    max_training_note_count: builtin.Count = 512
    # With False, the dense tensors keep their initial values. It exists to measure what they gain.
    train_dense: bool = True
    # Whether the initial hidden layers are shifted views of one sequence. Release 0.1.0 stored no value.
    shared_initial_codes: bool = False
    # Whether the default encoder runs in the kernels. They round differently, so only a new network has True.
    encoder_kernels: bool = False

    def uses_kernels(self) -> bool:
        is_supported = self.encoder_digest == DEFAULT_DIGEST and kernels.find_instruction_set() is not None
        return self.encoder_kernels and is_supported


def read_options(spec: ModelSpec) -> Options:
    return builtin.parse_stored_options(spec, Options)


def create_spec(
    labels: Sequence[str],
    expert_bytes: int | None = None,
    seed: int = 0,
    options: Mapping[str, object] | None = None,
    columns: Sequence[str] = (),
) -> ModelSpec:
    """Needs the encoder, to pin its digest and to measure its dimension."""
    expert_bytes = DEFAULT_EXPERT_BYTES if expert_bytes is None else expert_bytes
    defaults = {**builtin.NEW_NETWORK_OPTIONS, "shared_initial_codes": True, "routed_experts_per_round": 8}
    defaults["encoder_kernels"] = True
    parsed = builtin.parse_options({**defaults, **(options or {})}, Options)
    if "routed_precision" not in (options or {}):
        # With many labels, a routed linear layer memorises which of them its few notes had, and then
        # overrules the general network on a note that the gate sends to a neighbouring expert.
        factor = max(len(labels) / _TRIAGE_LABEL_COUNT, 1) ** 3
        parsed = msgspec.structs.replace(parsed, routed_precision=parsed.routed_precision * factor)
    linear_options = {name: getattr(parsed, name) for name in builtin.Options.__struct_fields__}
    spec = builtin.create_spec(labels, None, seed, linear_options, columns)

    files = find_encoder_files(parsed.encoder, parsed.encoder_revision, parsed.encoder_digest)
    digest = files.check_digest(parsed.encoder_digest)
    source = parsed.encoder if files.revision else str(Path(parsed.encoder).resolve())
    parsed = msgspec.structs.replace(
        parsed,
        encoder=source,
        encoder_revision=files.revision,
        encoder_digest=parsed.encoder_digest or digest,
    )
    dimension = Encoder(files, parsed.uses_kernels()).measure_dimension()

    linear_bytes = 4 * len(labels) * spec.expert_shapes["linear"][1]
    unit_bytes = 4 * (dimension + len(labels))
    if not (min_bytes := linear_bytes + _MIN_WIDTH * unit_bytes) <= expert_bytes <= _MAX_EXPERT_BYTES:
        raise InputError(
            f"the expert size must be {min_bytes} to {_MAX_EXPERT_BYTES} bytes for {len(labels)} labels "
            f"and {dimension} embedding dimensions, got {expert_bytes}"
        )
    width = (expert_bytes - linear_bytes) // unit_bytes
    axis_count = min(_AXIS_COUNT, dimension // 2)
    return msgspec.structs.replace(
        spec,
        name=MODEL_NAME,
        expert_shapes=spec.expert_shapes | {"hidden": (width, dimension), "output": (len(labels), width)},
        shared_shapes=spec.shared_shapes
        | {
            "centroids": (builtin.EXPERT_COUNT, dimension),
            "axes": (axis_count, dimension),
            "axis_variances": (axis_count,),
        },
        options=msgspec.structs.asdict(parsed),
    )
