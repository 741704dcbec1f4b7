"""The normalisation and the closed vocabulary that every note passes before a model reads it."""

from peermoe.text.filter import FilteredText, TextFilter
from peermoe.text.normalisation import normalise_text
from peermoe.text.unknown_words import Readability
from peermoe.text.vocabulary import Vocabulary
from peermoe.text.vocabulary_file import read_vocabulary

__all__ = ["FilteredText", "Readability", "TextFilter", "Vocabulary", "normalise_text", "read_vocabulary"]
