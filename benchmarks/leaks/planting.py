"""Plants words of the vocabulary, each in one note of one clinic."""

import dataclasses
import re
from collections.abc import Sequence

import numpy as np

from benchmarks.quality.datasets import Clinic
from peermoe.model.builtin.notes import RoutedNotes
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text.vocabulary import VOCABULARY_FILE

_STEM_LENGTH = 4


@dataclasses.dataclass(frozen=True)
class PlantedWords:
    clinics: list[Clinic]
    words: list[str]
    # Each word's clinic index. All clinics have equally many, so that their sizes give no hint.
    owners: np.ndarray


def plant_words(clinics: Sequence[Clinic], words_per_clinic: int, seed: int) -> PlantedWords:
    generator = np.random.default_rng(seed)
    corpus = " ".join(text for clinic in clinics for text in clinic.train_texts).lower()
    used_stems = {word[:_STEM_LENGTH] for word in re.findall("[a-z]+", corpus)}
    vocabulary = re.findall("^([a-z]{6,}) g$", VOCABULARY_FILE.read_text(encoding="utf-8"), re.MULTILINE)
    by_stem = {word[:_STEM_LENGTH]: word for word in vocabulary if word[:_STEM_LENGTH] not in used_stems}
    words = generator.choice(list(by_stem.values()), (len(clinics), words_per_clinic), replace=False)
    planted = []
    for clinic, clinic_words in zip(clinics, words, strict=True):
        texts = list(clinic.train_texts)
        for row, word in zip(generator.permutation(len(texts)), clinic_words, strict=False):
            texts[row] = append_word(texts[row], word)
        planted.append(dataclasses.replace(clinic, train_texts=texts))
    return PlantedWords(planted, words.ravel().tolist(), np.repeat(np.arange(len(clinics)), words_per_clinic))


def append_word(text: str, word: str) -> str:
    return f"{text.rstrip('.')}. {word}"


def route_texts(network: SimulatedNetwork, texts: Sequence[str]) -> RoutedNotes:
    """Any member can compute this: it needs only the shared parts."""
    batch = network.model.create_trainer("observer").route_texts(texts, network.shared).trainer_batch
    # The transformer's batch also has the texts.
    return getattr(batch, "routed", batch)
