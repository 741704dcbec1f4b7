"""Usage: python -m benchmarks.leaks {holder,attribution} DATA [options]

DATA is `first/SCENARIO`, `second/SCENARIO`, BANKING77's directory, or a data directory.
"""

import argparse
import json
from pathlib import Path

import numpy as np
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.metrics import roc_auc_score, roc_curve
from sklearn.model_selection import GroupKFold, cross_val_predict

from benchmarks.leaks.attribution import collect_evidence, measure_attribution
from benchmarks.leaks.holder import Evidence, Holder
from benchmarks.leaks.planting import PlantedWords, plant_words
from benchmarks.leaks.views import VIEWS
from benchmarks.neural_quality import load_dataset
from benchmarks.real_notes import read_dataset
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.simulation.network import Settings, SimulatedNetwork

_FIRST_OBSERVED_ROUND = 5
_NEURAL_EXPERT_BYTES = 1_000_000
_SMALL_CLINIC_NOTE_COUNT = 100


def format_detection(evidence: Evidence, planted: PlantedWords) -> str:
    """A classifier combines the statistics. It is fitted on other clinics than those that it scores."""
    note_counts = np.array([len(clinic.train_texts) for clinic in planted.clinics])[evidence.clinic_indices]
    scores = cross_val_predict(
        HistGradientBoostingClassifier(
            max_depth=3, learning_rate=0.05, l2_regularization=10, early_stopping=False
        ),
        np.column_stack([evidence.statistics, note_counts]),
        evidence.is_member,
        groups=evidence.clinic_indices,
        cv=GroupKFold(4),
        method="decision_function",
    )
    is_small, parts = note_counts < _SMALL_CLINIC_NOTE_COUNT, []
    for name, rows in (("small clinics", is_small), ("others", ~is_small)):
        if rows.any():
            false_rates, true_rates, _ = roc_curve(evidence.is_member[rows], scores[rows])
            area = roc_auc_score(evidence.is_member[rows], scores[rows])
            parts.append(f"{name} AUC {area:.3f}, {true_rates[false_rates <= 0.01].max():.0%} found")
    return "; ".join(parts)


def report_holder(
    network: SimulatedNetwork, planted: PlantedWords, round_count: int, views: list[str]
) -> None:
    for _ in range(1, _FIRST_OBSERVED_ROUND):
        network.run_round()
    holder = Holder(network, planted, views)
    for observed_count in range(1, round_count + 1):
        holder.observe_round()
        for view in views if observed_count in (1, round_count) else ():
            for guess, evidence in (
                ("word", holder.get_word_evidence(view)),
                ("note", holder.get_note_evidence(view, uses_errors=False)),
                ("note, with the model", holder.get_note_evidence(view, uses_errors=True)),
            ):
                print(
                    f"{observed_count} rounds, {view}, {guess}: {format_detection(evidence, planted)}",
                    flush=True,
                )


def report_attribution(network: SimulatedNetwork, planted: PlantedWords, round_count: int) -> None:
    print(f"chance: {1 / len(planted.clinics):.0%} of {len(planted.words)} words")
    for method, scores in collect_evidence(network, planted, round_count).items():
        print(f"{method}: {measure_attribution(scores, planted.owners).mean():.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("view", choices=("holder", "attribution"))
    parser.add_argument("data")
    parser.add_argument("--model", choices=("builtin", "neural", "transformer"), default="builtin")
    parser.add_argument("--model-options", type=json.loads, default={}, help="a JSON object")
    parser.add_argument("--views", nargs="+", choices=VIEWS, default=list(VIEWS), help="for `holder`")
    parser.add_argument("--clinics", type=int, default=48)
    parser.add_argument("--words", type=int, default=8, help="planted words per clinic")
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--paused-fraction", type=float, default=0.0)
    parser.add_argument("--seed", type=int, default=211)
    arguments = parser.parse_args()

    if any(Path(arguments.data).glob("*/train.csv")):
        dataset = read_dataset(Path(arguments.data))
    else:
        dataset = load_dataset(arguments.data, arguments.clinics, arguments.seed)
    planted = plant_words(dataset.clinics[: arguments.clinics], arguments.words, arguments.seed)
    expert_bytes = _NEURAL_EXPERT_BYTES if arguments.model == "neural" else None
    spec = registry.create_spec(
        arguments.model, dataset.labels, expert_bytes, options=arguments.model_options
    )
    network = SimulatedNetwork(
        registry.load_model(spec),
        registry.create_aggregator(spec),
        create_matcher(DEFAULT_STRATEGY, spec),
        Settings(paused_fraction=arguments.paused_fraction),
    )
    for clinic in planted.clinics:
        network.add_clinic(clinic.name, clinic.train_texts, clinic.train_labels.tolist())
    if arguments.view == "holder":
        report_holder(network, planted, arguments.rounds, arguments.views)
    else:
        report_attribution(network, planted, arguments.rounds)


if __name__ == "__main__":
    main()
