"""The transformer's spec, its initial weights and its trainers."""

from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final

import msgspec
import numpy as np

from peermoe.errors import InputError
from peermoe.model.builtin import spec as builtin
from peermoe.model.factors import FactoredMatrix
from peermoe.model.lazy import LockedProperty
from peermoe.model.privacy import PrivacySettings, create_budget
from peermoe.model.protocol import SHARED, ModelSpec, Rank, Tensors, Trainer, Vector
from peermoe.model.transformer import initial_head, private_gradient, share
from peermoe.model.transformer.files import find_encoder_files
from peermoe.model.transformer.options import (
    BUILTIN_WEIGHTS,
    HEAD_BIAS,
    HEAD_WEIGHT,
    LAYER_PREFIX,
    MODEL_NAME,
    TERM_WEIGHTS,
    parse_options,
    read_options,
)
from peermoe.model.transformer.terms import compute_bucket_count

if TYPE_CHECKING:
    from peermoe.model.transformer.weights import WeightComposer

_DEFAULT_EXPERT_BYTES: Final = 20_000_000
_MAX_EXPERT_BYTES: Final = 256 << 20
# With more labels, the built-in model's experts would exceed a rural clinic's bytes for a round.
_MAX_BLEND_LABEL_COUNT: Final = 5
# As many as the built-in model trains alone.
_BLEND_DEFAULTS: Final = {"routed_experts_per_round": 7}
# Its sizes with five labels. Fewer labels get more hash buckets.
_BUILTIN_EXPERT_BYTES: Final = 61_440
_BUILTIN_SHARED_WEIGHT_COUNT: Final = 20_480
# In a smaller table, collisions hide the rarer words of real notes, which then count as unfamiliar.
_FREQUENCY_TABLE_LENGTH: Final = 16_384


def create_spec(
    labels: Sequence[str],
    expert_bytes: int | None = None,
    seed: int = 0,
    options: Mapping[str, object] | None = None,
    columns: Sequence[str] = (),
    privacy: PrivacySettings | None = None,
) -> ModelSpec:
    """Needs the encoder, to pin its digest. An expert has the number of layers nearest `expert_bytes`."""
    expert_bytes = _DEFAULT_EXPERT_BYTES if expert_bytes is None else expert_bytes
    if expert_bytes > _MAX_EXPERT_BYTES:
        raise InputError(f"the expert size must be at most {_MAX_EXPERT_BYTES} bytes, got {expert_bytes}")
    label_count, is_blend = len(labels), len(labels) <= _MAX_BLEND_LABEL_COUNT and not privacy
    parsed = parse_options({"revision": 2, **(_BLEND_DEFAULTS if is_blend else {}), **(options or {})})
    spec = builtin.create_spec(labels, _BUILTIN_EXPERT_BYTES if is_blend else None, seed, None, columns)
    files = find_encoder_files(parsed.encoder, parsed.encoder_revision, parsed.encoder_digest)
    source = parsed.encoder if files.revision else str(files.directory.resolve())
    parsed = msgspec.structs.replace(
        parsed, encoder=source, encoder_revision=files.revision, encoder_digest=files.digest
    )

    from peermoe.model.transformer.encoder import Encoder

    encoder = Encoder(files, lambda layer_bytes: max(1, round(expert_bytes / layer_bytes)))
    # Both models of a blend read one table of term frequencies.
    bucket_count = spec.expert_shapes[BUILTIN_WEIGHTS][1] if is_blend else compute_bucket_count(label_count)
    table_length = _BUILTIN_SHARED_WEIGHT_COUNT // label_count if is_blend else _FREQUENCY_TABLE_LENGTH
    shared_shapes = builtin.compute_shared_shapes(
        label_count, builtin.Options(shared_bucket_count=table_length), bucket_count, columns
    )
    # Without a blend, the gate reads only the label count from the built-in model's classifier.
    shared_shapes |= {share.EVIDENCE: share.SHARES.shape} if is_blend else {"linear": (label_count, 1)}
    if privacy:
        from peermoe.model.transformer.private_trainer import measure_feature_norm

        spec = msgspec.structs.replace(spec, privacy=create_budget(privacy, measure_feature_norm(encoder)))
        shared_shapes[TERM_WEIGHTS] = (label_count * bucket_count,)
        shared_shapes[private_gradient.SQUARES] = (encoder.width + bucket_count,)
    head_shapes = {HEAD_WEIGHT: (label_count, encoder.width), HEAD_BIAS: (label_count,)}
    head_shapes |= spec.expert_shapes if is_blend else {}
    general_ranks = dict.fromkeys(encoder.matrix_names, Rank(1, parsed.general_rank))
    head_ranks = dict.fromkeys((*encoder.shapes, TERM_WEIGHTS), Rank(1, 0))
    routed_ranks = head_ranks | dict.fromkeys(encoder.matrix_names, Rank(1, parsed.routed_rank))
    return msgspec.structs.replace(
        spec,
        name=MODEL_NAME,
        expert_shapes=encoder.shapes | head_shapes | {TERM_WEIGHTS: (label_count * bucket_count,)},
        shared_shapes=shared_shapes | initial_head.compute_shapes(label_count, encoder.width),
        ranks=(general_ranks, routed_ranks) if is_blend else (general_ranks, head_ranks, routed_ranks),
        experts_per_round=(1 if is_blend else 2) + parsed.routed_experts_per_round,
        options=msgspec.structs.asdict(parsed),
    )


class TransformerModel:
    reads_records = True
    reads_implicit_cells = True

    def __init__(
        self, spec: ModelSpec, encoder_directory: Path | None = None, has_encoder: bool = True
    ) -> None:
        """`encoder_directory` replaces the source in `spec`. Raises InputError if its digest differs."""
        self.spec = spec
        options = read_options(spec)
        source = str(encoder_directory.absolute()) if encoder_directory else options.encoder
        if has_encoder:
            self._files = find_encoder_files(source, options.encoder_revision, options.encoder_digest)

    @LockedProperty
    def _composer(self) -> "WeightComposer":
        from peermoe.model.transformer.encoder import Encoder
        from peermoe.model.transformer.weights import WeightComposer

        indices = {name.split(".")[1] for name in self.spec.expert_shapes if name.startswith(LAYER_PREFIX)}
        return WeightComposer(Encoder(self._files, lambda _: len(indices)))

    def create_initial_weights(self, expert: int) -> Tensors:
        return self._create_weights(expert, is_factored=False)

    def view_initial_weights(self, expert: int) -> dict[str, Any]:
        """Return version 0 with each layer's matrices as a FactoredMatrix, which the trainer accepts."""
        return self._create_weights(expert, is_factored=True)

    def _create_weights(self, expert: int, is_factored: bool) -> dict[str, Any]:
        shapes = self.spec.shared_shapes if expert == SHARED else self.spec.expert_shapes
        tensors: dict[str, Any] = {
            name: _view_zeros(tuple(shape), name.startswith(LAYER_PREFIX) and len(shape) == 2)
            if is_factored
            else np.zeros(shape, np.float32)
            for name, shape in shapes.items()
        }
        if expert != SHARED:
            # An equal bias for all labels changes no prediction, but gives each expert its own digest.
            tensors[HEAD_BIAS] = tensors[HEAD_BIAS] + np.float32(expert * builtin.INITIAL_SCALE)
        return tensors

    def create_trainer(self, clinic: str) -> Trainer:
        from peermoe.model.transformer.blend import BlendedTrainer
        from peermoe.model.transformer.private_trainer import PrivateTrainer
        from peermoe.model.transformer.trainer import TransformerTrainer

        if self.spec.privacy:
            return PrivateTrainer(self.spec, clinic, self._composer)
        trainer_type = BlendedTrainer if BUILTIN_WEIGHTS in self.spec.expert_shapes else TransformerTrainer
        return trainer_type(self.spec, clinic, self._composer)


@cache
def _view_zeros(shape: tuple[int, ...], is_factored: bool) -> FactoredMatrix | Vector:
    """All experts share the result. Most of a routed expert's tensors never change."""
    if not is_factored:
        (zeros := np.zeros(shape, np.float32)).flags.writeable = False
        return zeros
    return FactoredMatrix(
        shape, lambda start, stop: np.zeros((stop - start, shape[1]), np.int8), np.float32(1)
    )
