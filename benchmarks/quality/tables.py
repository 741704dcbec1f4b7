"""Markdown tables of the cached results. A cell is the mean over the seeds that have a result."""

from collections.abc import Callable, Iterable, Sequence
from operator import itemgetter
from pathlib import Path

import numpy as np

from benchmarks.quality import runs
from benchmarks.quality.datasets import CORRUPTIONS
from benchmarks.quality.runs import CLINIC_COUNT, GENERATORS, Run
from peermoe.data.generate import SCENARIOS

# A row's title, its methods, a function of their results, and its number format. A method named as
# "METHOD:SCENARIO" uses that scenario in every column.
Row = tuple[str, Sequence[str], Callable[..., float], str]
# A column's title, generator, scenario and clinic count.
Column = tuple[str, str, str, int]


def _show(title: str, method: str, key: str = "accuracy") -> Row:
    return title, [method], itemgetter(key), ".3f" if key == "calibration_error" else ".1f"


def _compare(title: str, *methods: str) -> Row:
    """The difference is over the clinics that the first method scores, which leaves out corrupted ones."""

    def subtract_accuracies(first: dict, second: dict) -> float:
        return np.mean([value - second["clinics"][name] for name, value in first["clinics"].items()])

    return title, methods, subtract_accuracies, "+z.1f"


def _compare_fedavg(*methods: str) -> list[Row]:
    return [
        (
            "Minus fine-tuned FedAvg",
            methods,
            lambda a, b: a["accuracy"] - b["without_shifts"]["accuracy"],
            "+z.1f",
        ),
        _compare("Minus FedAvg with peermoe's personal shifts too", *methods),
    ]


def _measure_decline(result: dict) -> float:
    return max(point[1] for point in result["curve"]) - result["accuracy"]


_SCENARIO_ROWS = [
    _show("**peermoe**, simulated", "product"),
    _show("**peermoe**, real cluster", "cluster"),
    *_compare_fedavg("product", "fedavg"),
    _compare("Minus the same model without experts", "product", "no-experts"),
    _compare("Minus pooled logistic regression", "product", "logistic"),
    _compare("Minus pooled MoE", "product", "pooled-moe"),
    _compare("Minus FedMoE-DA", "product", "fedmoe-da"),
    _compare("Minus no splitting", "product", "no-splitting"),
    _compare("Minus proxy matching", "product", "proxy-matching"),
    _compare("Minus local only", "product", "local"),
    _compare("Minus the `float32` encoding", "product", "float32"),
    ("Exported model, on unseen clinics", ["product"], lambda result: result["shared"]["accuracy"], ".1f"),
    _show("Under-triage", "product", "under_triage"),
    _show("Under-triage of pooled logistic regression", "logistic", "under_triage"),
    _show("Calibration error", "product", "calibration_error"),
    ("Abstentions", ["product"], itemgetter("abstention"), ".2f"),
]
_SHORT_ROWS = [
    _show("**peermoe**, simulated", "product"),
    _show("**peermoe**, real cluster", "cluster"),
    _show("The same model without experts", "no-experts"),
    _show("Pooled logistic regression", "logistic"),
    _show("Under-triage", "product", "under_triage"),
    _show("Under-triage of pooled logistic regression", "logistic", "under_triage"),
    _show("Calibration error", "product", "calibration_error"),
    ("Abstentions", ["product"], itemgetter("abstention"), ".2f"),
    ("Best earlier round minus round 40", ["product"], _measure_decline, ".1f"),
]
_FAULT_ROWS = [
    *(_compare(f"5% with {name} labels", f"product:{name}", "product") for name in CORRUPTIONS),
    _compare("5% paused", "paused", "product"),
    _compare("5% paused, under `conflict`", "paused:conflict", "product:conflict"),
    *(_compare(f"Real cluster: 5% with {name} labels", f"cluster:{name}", "cluster") for name in CORRUPTIONS),
    _compare("Real cluster: 5% paused", "cluster-paused", "cluster"),
    _compare("Notes arrive over 30 rounds", "arrivals", "product"),
]
_CHANGE_ROWS = [
    _show("New complaints: before their notes arrive", "new-complaints", "before"),
    _show("Ten rounds later", "new-complaints"),
    _show("The same model, pooled and retrained", "new-complaints", "pooled_moe"),
    _show("Pooled logistic regression", "new-complaints", "pooled_logistic"),
    _show("Changed practice: the clinic, on its old practice", "changed-practice", "old_practice"),
    _show("On its new practice, before the notes arrive", "changed-practice", "before"),
    _show("Ten rounds later", "changed-practice"),
    (
        "Change at the other clinics",
        ["changed-practice"],
        lambda r: r["others"] - r["others_before"],
        "+z.1f",
    ),
]
_NEURAL_ROWS = [
    _show("**Neural**", "neural"),
    _compare("Minus the built-in model", "neural", "product"),
    _compare("Minus frozen dense tensors", "neural", "neural-frozen"),
    *_compare_fedavg("neural", "neural-fedavg"),
    _show("Under-triage", "neural", "under_triage"),
    _show("Calibration error", "neural", "calibration_error"),
]
_LONG_ROWS = [
    _show(f"Round {runs.LONG_ROUND_COUNT}", "long"),
    ("Best earlier round minus that", ["long"], _measure_decline, ".1f"),
]


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    filled_rows = [row for row in rows if any(row[1:])]
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *filled_rows))


class Tables:
    def __init__(self, directory: Path, seeds: Sequence[int] = runs.SEEDS) -> None:
        self._directory, self._seeds = directory, seeds

    def format_all(self) -> str:
        by_generator = [(f"{name} generator", name, "skew", CLINIC_COUNT) for name in GENERATORS]
        sections = {
            f"{name.capitalize()} generator": (
                _SCENARIO_ROWS,
                [(s, name, s, CLINIC_COUNT) for s in SCENARIOS],
            )
            for name in GENERATORS
        }
        for name in GENERATORS:
            columns = [(scenario, name, scenario, CLINIC_COUNT) for scenario in runs.NEURAL_SCENARIOS]
            sections[f"Neural model, {name} generator"] = _NEURAL_ROWS, columns
        banking_columns = [("BANKING77", "banking77", "skew", runs.BANKING_CLINIC_COUNT)]
        long_columns = [
            (f"{g}, {s}", g, s, runs.LONG_CLINIC_COUNT) for g in GENERATORS for s in runs.LONG_SCENARIOS
        ]
        sections |= {
            "Short, noisy rows": (
                _SHORT_ROWS,
                [(s, "short", s, runs.SHORT_CLINIC_COUNT) for s in runs.SHORT_SCENARIOS],
            ),
            "Faulty clinics and late notes": (_FAULT_ROWS, by_generator),
            "Changes after round 40": (_CHANGE_ROWS, by_generator),
            "Long runs": (_LONG_ROWS, long_columns),
            "Real text": (_SHORT_ROWS[:4] + _NEURAL_ROWS[:3], banking_columns),
        }
        return "\n".join(
            f"### {title}\n\n{self._format_section(*parts)}\n" for title, parts in sections.items()
        )

    def _format_section(self, rows: Sequence[Row], columns: Sequence[Column]) -> str:
        lines = []
        for title, methods, compute_value, number_format in rows:
            values = [[compute_value(*group) for group in self._read_results(methods, c)] for c in columns]
            seed_counts = "/".join(map(str, sorted({len(cell) for cell in values} - {0})))
            lines.append(
                [title, *(format(np.mean(c), number_format) if c else "" for c in values), seed_counts]
            )
        return format_table(["%", *(column[0] for column in columns), "Seeds"], lines)

    def _read_results(self, methods: Sequence[str], column: Column) -> list[list[dict]]:
        """Return the results of `methods` for each seed that has all of them."""
        _, generator, scenario, clinic_count = column
        groups = [
            [
                Run(name, generator, own_scenario or scenario, clinic_count, seed).read_result(
                    self._directory
                )
                for name, _, own_scenario in (method.partition(":") for method in methods)
            ]
            for seed in (runs.expand_short_seeds(self._seeds) if generator == "short" else self._seeds)
        ]
        return [group for group in groups if all(group)]
