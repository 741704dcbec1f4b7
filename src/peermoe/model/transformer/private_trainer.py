"""One clinic's side of a private network: the encoder is frozen, and only a noisy gradient is derived."""

import secrets
from collections.abc import Iterator, Mapping, Sequence
from typing import Final

import numpy as np
import torch
from numpy.typing import NDArray

from peermoe.columns import join_words
from peermoe.model.prediction import UNFAMILIAR_TEXT, UNTRAINED_MODEL
from peermoe.model.privacy import compute_divisor, draw_noise
from peermoe.model.protocol import (
    ExpertLoader,
    ExpertUpdate,
    HeldOutScore,
    ModelSpec,
    RoutedBatch,
    SharedUpdate,
    Signature,
    Tensors,
    Vector,
)
from peermoe.model.sampling import NoteSample
from peermoe.model.transformer import private_gradient
from peermoe.model.transformer.cohort import list_common_experts
from peermoe.model.transformer.encoder import Encoder
from peermoe.model.transformer.layer_weights import LayerWeights
from peermoe.model.transformer.options import TERM_WEIGHTS
from peermoe.model.transformer.terms import create_design
from peermoe.model.transformer.trainer import TrainingNotes, TransformerBatch, TransformerTrainer
from peermoe.model.transformer.weights import WeightComposer
from peermoe.progress import ProgressCallback
from peermoe.text.emergency_list import search_emergency_terms
from peermoe.text.vital_functions import SUBJECT_WORDS
from peermoe.text.vocabulary import FUNCTION_WORDS, WORD_PATTERN, Vocabulary, WordKind, find_word_kind

_BLOCK_LENGTH: Final = 2048
_PUBLIC_TEXT: Final = "54 yo f was carrying boxes at home when she felt dizzy and fell, now has hip pain"
# A personal tensor of random bytes. Without it, the ledger's digest of an approved model would confirm a
# guess of the personal parts, and so of the notes.
_SALT: Final = "salt"


@torch.no_grad()
def encode_text(encoder: Encoder, text: str) -> Vector:
    """In a batch, the other texts would change the padding, and with it this one's rounding errors."""
    weights = LayerWeights(encoder.parameters, {}, False)
    return encoder.compute_features(encoder.tokenize_texts([text]), weights)[0].numpy()


def measure_feature_norm(encoder: Encoder) -> float:
    return float(f"{np.linalg.norm(encode_text(encoder, _PUBLIC_TEXT)):.2g}")


def _create_salt() -> Vector:
    return np.frombuffer(secrets.token_bytes(32), np.uint8).astype(np.float32)


def _has_only_everyday_words(text: str) -> bool:
    words = {word for word in WORD_PATTERN.findall(text.casefold()) if len(word) > 1} - FUNCTION_WORDS
    return not search_emergency_terms(text) and all(
        (find_word_kind(word) or "").startswith(WordKind.GENERAL) and word.encode() not in SUBJECT_WORDS
        for word in words
    )


class _PrivateNotes(TrainingNotes):
    blocks: list[private_gradient.NoteBlock]


class PrivateTrainer(TransformerTrainer):
    def __init__(self, spec: ModelSpec, clinic: str, composer: WeightComposer) -> None:
        assert spec.privacy
        self._budget, self._salt = spec.privacy, _create_salt()
        self._encoded_texts: dict[str, NDArray[np.int8]] = {}
        self._blocks: list[private_gradient.NoteBlock] = []
        super().__init__(spec, clinic, composer)
        # All notes train, because one further note would change which others a sample has.
        self.batch_length = 1 << 40

    def prepare_sample(self, sample: NoteSample, on_progress: ProgressCallback) -> TrainingNotes:
        notes = _PrivateNotes(*super().prepare_sample(sample, on_progress))
        notes.blocks, encoded = [], dict[str, NDArray[np.int8]]()
        shared = {name: np.zeros(shape, np.float32) for name, shape in self._spec.shared_shapes.items()}
        for start in range(0, len(sample.texts), _BLOCK_LENGTH):
            rows, features = slice(start, start + _BLOCK_LENGTH), []
            for index, text in enumerate(map(join_words, sample.texts[rows]), start):
                on_progress("encoding notes", index, len(sample.texts))
                if (row := encoded.get(text, self._encoded_texts.get(text))) is None:
                    exact = encode_text(self._composer.encoder, text)
                    row = private_gradient.quantise_features(exact, self._budget)
                features.append(encoded.setdefault(text, row))
            routed = self._builtin.route_texts(sample.texts[rows], shared)
            design = create_design(routed, np.arange(len(features)), shared)
            notes.blocks.append(
                private_gradient.create_block(np.array(features), design, sample.labels[rows])
            )
        self._encoded_texts = encoded
        return notes

    def adopt_sample(self, notes: TrainingNotes) -> None:
        """`copy_trainer` adopts the same notes again, as plain `TrainingNotes`."""
        super().adopt_sample(notes)
        self._blocks = getattr(notes, "blocks", self._blocks)

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        return dict.fromkeys(list_common_experts(shared), 1)

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        return {}

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        return iter(())

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        """A clinic without notes sends its noise too."""
        if round_number > self._budget.round_count:
            return None
        sums = private_gradient.sum_gradients(self._blocks, shared, self._budget)
        sums += draw_noise(self._budget, len(sums))
        # Rounding before the noise would raise the sensitivity.
        divisor = compute_divisor(self._budget)
        return SharedUpdate({private_gradient.SUMS: ((sums + divisor // 2) // divisor).astype(np.int32)}, 1)

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        super().personalise_model(round_number, shared, load_expert)
        self._salt = _create_salt()

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        return {}

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        return HeldOutScore(0, 0.0)

    def find_abstain_reasons(
        self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> Sequence[str | None]:
        """The network has no term frequencies, so only the shipped vocabulary shows an unrelated text."""
        assert isinstance(batch, TransformerBatch)
        if not shared[TERM_WEIGHTS].any():
            return [UNTRAINED_MODEL] * len(batch.texts)
        is_checked = self._builtin.acuity_count and (self._spec.vocabulary or Vocabulary()).is_closed
        return [
            UNFAMILIAR_TEXT if is_checked and not is_measured and _has_only_everyday_words(text) else None
            for text, is_measured in zip(batch.texts, batch.routed.is_measured.tolist(), strict=True)
        ]

    def export_personal(self) -> Tensors:
        return {**super().export_personal(), _SALT: self._salt}

    def import_personal(self, tensors: Tensors) -> None:
        super().import_personal({name: tensor for name, tensor in tensors.items() if name != _SALT})
        self._salt = tensors.get(_SALT, self._salt)
