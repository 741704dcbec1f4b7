"""Markdown tables of the cached results. A cell is the mean over the seeds that have a result."""

import itertools
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import numpy as np

from benchmarks.quality.runs import (
    ABLATIONS,
    CLINIC_COUNT,
    GENERATORS,
    LARGE_CLINIC_COUNT,
    LONG_CLINIC_COUNT,
    LONG_ROUND_COUNT,
    LONG_SCENARIOS,
    SEEDS,
    Run,
)
from peermoe.data.generate import SCENARIOS

# A method's name in `Run`, and its arguments.
Method = tuple[str, dict]
PRODUCT: Method = ("product", {})
LOGISTIC: Method = ("logistic", {})
ORACLE: Method = ("logistic", {"by_practice_group": True})
LOCAL: Method = ("local", {})
FEDAVG: Method = ("fedavg", {})
FEDMOE_DA: Method = ("fedmoe-da", {})
UNSPLIT: Method = ("product", {"strategy": "usage"})


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    filled_rows = [row for row in rows if any(row[1:])]
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *filled_rows))


def get_accuracy(result: dict) -> float:
    return result["accuracy"]


def get_shared_accuracy(result: dict) -> float:
    return result["shared"]["accuracy"]


def _subtract(metric: Callable[[dict], float]) -> Callable[[dict, dict], float]:
    return lambda first, second: metric(first) - metric(second)


def _subtract_common_clinics(first: dict, second: dict) -> float:
    return float(np.mean([value - second["clinics"][name] for name, value in first["clinics"].items()]))


def _divide_peer_bytes(first: dict, second: dict) -> float:
    return first["curve"][-1][2] / second["curve"][-1][2]


def _measure_improved_share(first: dict, second: dict) -> float:
    return 100 * float(np.mean([value > second["clinics"][name] for name, value in first["clinics"].items()]))


def _find_point(result: dict, accuracy: float) -> list | None:
    """Return the first evaluated round of the learning curve that reaches `accuracy`."""
    return next((point for point in result["curve"] if point[1] >= accuracy), None)


class Tables:
    def __init__(self, directory: Path, seeds: Sequence[int] = SEEDS) -> None:
        self._directory, self._seeds = directory, seeds

    def read_results(self, methods: Sequence[Method], *dataset: object) -> list[list[dict]]:
        """Return the results of `methods` for each seed that has all of them."""
        groups = [
            [
                Run.create(name, *dataset, seed, **arguments).read_result(self._directory)
                for name, arguments in methods
            ]
            for seed in self._seeds
        ]
        return [group for group in groups if all(group)]

    def _create_row(
        self,
        title: str,
        methods: Sequence[Method],
        metric: Callable,
        dataset: tuple[str, int],
        style: str = ".1f",
    ) -> list[str]:
        cells, seed_counts = [], set()
        for scenario in SCENARIOS:
            groups = self.read_results(methods, dataset[0], scenario, dataset[1])
            cells.append(format(np.mean([metric(*group) for group in groups]), style) if groups else "")
            seed_counts |= {len(groups)} - {0}
        return [title, *cells, "/".join(map(str, sorted(seed_counts)))]

    def format_scores(self, generator: str, clinic_count: int) -> str:
        rows = [
            ("**peermoe**, simulated", PRODUCT, get_accuracy),
            ("**peermoe**, real cluster", ("cluster", {}), get_accuracy),
            ("Local only", LOCAL, get_accuracy),
            ("Pooled logistic regression", LOGISTIC, get_accuracy),
            ("The same per true group", ORACLE, get_accuracy),
            ("Pooled MoE", ("pooled-moe", {}), get_accuracy),
            ("FedAvg", FEDAVG, lambda result: result["untuned"]["accuracy"]),
            ("FedAvg, fine-tuned", FEDAVG, get_accuracy),
            ("FedMoE-DA", FEDMOE_DA, get_accuracy),
            ("Unseen clinics: exported model, simulated", PRODUCT, get_shared_accuracy),
            ("Unseen clinics: exported model, real cluster", ("cluster", {}), get_shared_accuracy),
            ("Unseen clinics: pooled logistic regression", LOGISTIC, get_shared_accuracy),
            ("Smallest quarter: peermoe", PRODUCT, lambda result: result["smallest_quarter"]),
            ("Under-triage: peermoe", PRODUCT, lambda result: result["under_triage"]),
            ("Under-triage: pooled logistic regression", LOGISTIC, lambda result: result["under_triage"]),
        ]
        return format_table(
            ["%", *SCENARIOS, "Seeds"],
            (
                self._create_row(title, [method], metric, (generator, clinic_count))
                for title, method, metric in rows
            ),
        )

    def format_targets(self, generator: str, clinic_count: int) -> str:
        def subtract_by_round_20(product: dict, fedavg: dict) -> float:
            return next(point[1] for point in product["curve"] if point[0] == 20) - fedavg["accuracy"]

        difference, dataset = _subtract(get_accuracy), (generator, clinic_count)
        rows = [
            ("Pooled logistic regression (≥ 0)", LOGISTIC, difference),
            ("Its under-triage (≤ 0)", LOGISTIC, _subtract(lambda result: result["under_triage"])),
            ("The same per true group (≥ -2)", ORACLE, difference),
            ("The same, exported model on unseen clinics (≥ -1)", LOGISTIC, _subtract(get_shared_accuracy)),
            ("Fine-tuned FedAvg (≥ -1; conflict ≥ 3)", FEDAVG, difference),
            ("Its round 40 against round 20 (conflict ≥ 0)", FEDAVG, subtract_by_round_20),
            ("FedMoE-DA (≥ 5)", FEDMOE_DA, difference),
            (
                "Local only, smallest quarter (≥ 15)",
                LOCAL,
                _subtract(lambda result: result["smallest_quarter"]),
            ),
            ("No splitting (≥ -0.3; conflict > 0)", UNSPLIT, difference),
            ("Random cohorts (> 0)", ("product", {"strategy": "random"}), difference),
            ("The same with 5% paused (< 0.5)", ("product", {"paused_fraction": 0.05}), difference),
        ]
        ratios = [
            ("Clinics better than local only, % (≥ 95)", LOCAL, _measure_improved_share),
            (
                "FedMoE-DA's peer bytes over ours (> 20)",
                FEDMOE_DA,
                lambda product, baseline: _divide_peer_bytes(baseline, product),
            ),
        ]
        return format_table(
            ["peermoe minus ... (target)", *SCENARIOS, "Seeds"],
            [
                self._create_row(title, [PRODUCT, other], metric, dataset, "+z.1f")
                for title, other, metric in rows
            ]
            + [self._create_row(title, [PRODUCT, other], metric, dataset) for title, other, metric in ratios],
        )

    def format_garbage_cost(self) -> str:
        rows = []
        for generator in GENERATORS:
            cells = []
            for clinic_count in (CLINIC_COUNT, LARGE_CLINIC_COUNT):
                groups = [
                    self.read_results([PRODUCT], generator, name, clinic_count)
                    for name in ("garbage", "skew")
                ]
                pairs = zip(*groups, strict=False)
                cells.append(", ".join(f"{_subtract_common_clinics(a[0], b[0]):+z.1f}" for a, b in pairs))
            rows.append([f"{generator} generator", *cells])
        return format_table(
            ["`garbage` minus `skew`, other clinics, by seed", "200 clinics", "1,000 clinics"], rows
        )

    def format_banking(self) -> str:
        rows = []
        for title, method in (
            ("**peermoe**", PRODUCT),
            ("Pooled logistic regression", LOGISTIC),
            ("Local only", LOCAL),
        ):
            results = [group[0] for group in self.read_results([method], "banking77", "skew", 100)]
            own = ", ".join(f"{result['accuracy']:.1f}" for result in results)
            rows.append(
                [title, own, ", ".join(f"{get_shared_accuracy(r):.1f}" for r in results if "shared" in r)]
            )
        return format_table(["BANKING77, % by seed", "Mean per clinic", "One model, whole test set"], rows)

    def format_bytes(self) -> str:
        rows = []
        for generator in GENERATORS:
            for group in self.read_results(
                [LOGISTIC, PRODUCT, FEDAVG, FEDMOE_DA], generator, "skew", CLINIC_COUNT
            )[:1]:
                threshold = group[0]["accuracy"]
                for title, result in zip(("**peermoe**", "FedAvg", "FedMoE-DA"), group[1:], strict=True):
                    point = _find_point(result, threshold)
                    cells = (
                        [f"{point[0]}", *(f"{n / 1e9:.2f}" for n in point[2:])]
                        if point
                        else ["never", "", ""]
                    )
                    rows.append([f"{generator}, {threshold:.1f}%", title, *cells])
        return format_table(["Generator, accuracy", "Method", "Round", "Peer GB", "Server GB"], rows)

    def format_ablations(self) -> str:
        rows = []
        for title, (scenario, arguments) in ABLATIONS.items():
            if pairs := self.read_results([("product", arguments), PRODUCT], "first", scenario, CLINIC_COUNT):
                changes = [_subtract(get_accuracy)(*pair) for pair in pairs]
                shared_change = np.mean([_subtract(get_shared_accuracy)(*pair) for pair in pairs])
                byte_ratio = np.mean([_divide_peer_bytes(*pair) for pair in pairs])
                cells = [f"{np.mean(changes):+z.1f}", f"{min(changes):+z.1f} to {max(changes):+z.1f}"]
                rows.append([title, scenario, *cells, f"{shared_change:+z.1f}", f"{byte_ratio:.2f}"])
        return format_table(
            ["Change", "Scenario", "Accuracy", "Range over seeds", "Exported model", "Peer bytes x"], rows
        )

    def format_long_runs(self) -> str:
        round_numbers, rows = (40, 80, 160, 240, LONG_ROUND_COUNT), []
        method = ("product", {"round_count": LONG_ROUND_COUNT})
        for generator, scenario in itertools.product(GENERATORS, LONG_SCENARIOS):
            if groups := self.read_results([method], generator, scenario, LONG_CLINIC_COUNT):
                curves = [{point[0]: point[1] for point in result["curve"]} for (result,) in groups]
                cells = [f"{np.mean([curve[number] for curve in curves]):.1f}" for number in round_numbers]
                changes = ", ".join(f"{curve[LONG_ROUND_COUNT] - curve[40]:+z.1f}" for curve in curves)
                rows.append([f"{generator}, {scenario}", *cells, changes])
        header = ["Generator, scenario", *(f"Round {number}" for number in round_numbers), "Change by seed"]
        return format_table(header, rows)

    def format_all(self) -> str:
        sections = {}
        for clinic_count in (CLINIC_COUNT, LARGE_CLINIC_COUNT):
            for generator in GENERATORS:
                tables = (
                    self.format_scores(generator, clinic_count),
                    self.format_targets(generator, clinic_count),
                )
                sections[f"{clinic_count:,} clinics, {generator} generator"] = "\n\n".join(tables)
        sections |= {
            "Random labels": self.format_garbage_cost(),
            "Real text": self.format_banking(),
            "Bytes to pooled logistic regression's accuracy": self.format_bytes(),
            "Long runs": self.format_long_runs(),
            "Single changes": self.format_ablations(),
        }
        return "\n".join(f"### {title}\n\n{content}\n" for title, content in sections.items())
