"""Accuracy with the closed vocabulary and without, on synthetic notes with misspelt and run-together words.

Usage: python -m benchmarks.misspelling {first,second,short} [--rate R] [--clinics N] [--rounds N] [--seed N]
"""

import argparse
import json
import random
import re
import string

import msgspec

from benchmarks.quality.datasets import generate_dataset, generate_short_dataset
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.prediction import ABSTAINED, concatenate_predictions
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text import Vocabulary


def add_errors(text: str, rate: float, generator: random.Random) -> str:
    """Give `rate` of the words of three or more letters one of six errors, each as likely."""

    def misspell_word(match: re.Match[str]) -> str:
        word, space = match.groups()
        if generator.random() >= rate:
            return match[0]
        index, letter = generator.randrange(len(word) - 1), generator.choice(string.ascii_lowercase)
        letter = letter.upper() if word.isupper() else letter
        head, first, second, tail = word[:index], word[index], word[index + 1], word[index + 2 :]
        pairs = [first, first + second * 2, second + first, first + letter, first + letter + second]
        return generator.choice([head + pair + tail + space for pair in pairs] + [word] * len(space))

    return re.sub(r"\b([A-Za-z]{3,})\b( ?)", misspell_word, text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("generator", choices=("first", "second", "short"))
    for name, default in {"rate": 0.1, "clinics": 200, "rounds": 40, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    arguments = parser.parse_args()
    if arguments.generator == "short":
        dataset = generate_short_dataset(arguments.clinics, arguments.seed, False)
    else:
        dataset = generate_dataset(arguments.generator, "skew", arguments.clinics, arguments.seed)
    labels, result = [label for clinic in dataset.clinics for label in clinic.test_labels], {}
    for name in ("closed", "none"):
        vocabulary, generator = Vocabulary(is_closed=name == "closed"), random.Random(arguments.seed)
        spec = msgspec.structs.replace(registry.create_spec("builtin", dataset.labels), vocabulary=vocabulary)
        matcher, test_texts = create_matcher(DEFAULT_STRATEGY, spec), {}
        network = SimulatedNetwork(registry.load_model(spec), registry.create_aggregator(spec), matcher)
        for clinic in dataset.clinics:
            train_texts, test_texts[clinic.name] = (
                [add_errors(text, arguments.rate, generator) for text in texts]
                for texts in (clinic.train_texts, clinic.test_texts)
            )
            network.add_clinic(clinic.name, train_texts, clinic.train_labels.tolist())
        for _ in range(arguments.rounds):
            network.run_round()
        parts = [network.answer_texts(*item) for item in test_texts.items()]
        predicted = concatenate_predictions(parts, len(dataset.labels)).label_indices
        result[name] = {
            "accuracy": round(100 * (predicted == labels).mean(), 2),
            "abstained": round(100 * (predicted == ABSTAINED).mean(), 2),
        }
    print(json.dumps(vars(arguments) | result))


if __name__ == "__main__":
    main()
