"""The transformer's options, and the names of an expert's tensors."""

from typing import Annotated, Final, Literal

import msgspec

from peermoe.model.builtin import spec as builtin
from peermoe.model.protocol import ModelSpec

MODEL_NAME: Final = "transformer"
DEFAULT_ENCODER: Final = "sentence-transformers/all-MiniLM-L6-v2"

# An expert's other tensors are changes of the encoder's parameters: this, a layer's index and their names.
LAYER_PREFIX: Final = "layers."
HEAD_WEIGHT: Final = "output_weight"
HEAD_BIAS: Final = "output_bias"
TERM_WEIGHTS: Final = "terms"
# Only in a blend.
BUILTIN_WEIGHTS: Final = "linear"

Rank = Annotated[int, msgspec.Meta(ge=1, le=256)]


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A spec stores every value. docs/transformer.md describes each."""

    # A hub name or a directory.
    encoder: str = DEFAULT_ENCODER
    # These two are filled in when the network is created. A given value must match.
    encoder_revision: str = ""
    encoder_digest: str = ""
    general_rank: Rank = 16
    routed_rank: Rank = 2
    routed_experts_per_round: Annotated[int, msgspec.Meta(ge=0, lt=builtin.EXPERT_COUNT)] = 4
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = 3.2e-4
    max_training_note_count: builtin.Count = 64
    min_note_count: builtin.Count = 5
    personalise: bool = True
    # Applies only to training, on processors with bfloat16 instructions.
    bfloat16: bool = True
    # 2 in a new network; see the built-in model's option.
    revision: Literal[1, 2] = 1

    def create_input_options(self) -> builtin.Options:
        """Return the options of the parts that all shipped models share: terms, columns and the gate."""
        return builtin.Options(
            min_note_count=self.min_note_count, personalise=self.personalise, revision=self.revision
        )


def parse_options(values: dict[str, object]) -> Options:
    return builtin.parse_options(values, Options)


def read_options(spec: ModelSpec) -> Options:
    return parse_options(dict(spec.options))
