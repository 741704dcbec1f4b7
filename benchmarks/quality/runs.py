"""Names every run of the benchmark, and caches each result as a JSON file."""

import itertools
import json
from dataclasses import dataclass
from pathlib import Path

from benchmarks.quality import centralised, cluster, federated, fedmoe_da
from benchmarks.quality.datasets import Dataset, generate_dataset, partition_banking77
from peermoe.data.generate import SCENARIOS

GENERATORS = ("first", "second")
# The defaults were tuned on other seeds of the first generator, and on a part of BANKING77's training set.
SEEDS = (103, 104, 105)
CLINIC_COUNT = 200
LARGE_CLINIC_COUNT = 1000
LONG_CLINIC_COUNT = 60
LONG_ROUND_COUNT = 320
LONG_SCENARIOS = ("skew", "conflict")
REMOVED = 1e9

_RUNNERS = {
    "product": federated.run_product,
    "cluster": cluster.run_cluster,
    "local": centralised.run_local_only,
    "logistic": centralised.run_pooled_logistic,
    "pooled-moe": federated.run_pooled_moe,
    "fedavg": federated.run_fedavg,
    "fedmoe-da": fedmoe_da.run_fedmoe_da,
}

# name -> (scenario, arguments of `run_product`). Each changes one choice.
ABLATIONS = {
    "No experts": (
        "conflict",
        {"general_precision": REMOVED, "routed_precision": REMOVED, "strategy": "usage"},
    ),
    "No experts, no personalisation": (
        "conflict",
        {
            "general_precision": REMOVED,
            "routed_precision": REMOVED,
            "strategy": "usage",
            "personalise": False,
        },
    ),
    "No routed experts": ("conflict", {"routed_precision": REMOVED}),
    "No general expert": ("conflict", {"general_precision": REMOVED}),
    "Frozen shared layer": ("conflict", {"shared_precision": REMOVED}),
    "No bigrams": ("conflict", {"bigrams": False}),
    "No stems": ("conflict", {"stems": False}),
    "Numbers read as words": ("conflict", {"numbers": False}),
    "No negation": ("conflict", {"negation": False}),
    "No label order": ("conflict", {"detect_label_order": False}),
    "Gate without co-occurrence": ("conflict", {"other_phrase_weight": 0.0, "label_context_weight": 0.0}),
    "Learned gate": ("conflict", {"gate_learning_rate": 1.0}),
    "Top-2 routing": ("conflict", {"routed_expert_count": 2}),
    "Fixed priors": ("conflict", {"prior_adaptation_rate": 0.0}),
    "No shared momentum": ("conflict", {"shared_momentum": 0.0}),
    "No rare-term scaling": ("conflict", {"max_rare_term_scale": 1.0}),
    "No personalisation": ("conflict", {"personalise": False}),
    "No personalisation, no splitting": ("conflict", {"personalise": False, "strategy": "usage"}),
    "Proxy matching": ("conflict", {"strategy": "proxy"}),
    "Splits not confirmed": ("conflict", {"strategy": "residual-unconfirmed"}),
    "General expert may split": ("conflict", {"split_general_expert": True}),
    "Plain mean in merges": ("conflict", {"max_scale": 1.0}),
    "Merge scale up to 3": ("conflict", {"max_scale": 3.0}),
    "float32 encoding": ("conflict", {"encoding": "float32"}),
    "8-bit encoding": ("conflict", {"encoding": "int8"}),
    "2-bit encoding": ("conflict", {"encoding": "int2"}),
    "4 KiB experts": ("conflict", {"expert_bytes": 4096}),
    "5% send 100-fold updates": ("skew", {"hundredfold_fraction": 0.05}),
    "Random labels at full weight": ("garbage", {"random_label_weight": 1.0}),
}


@dataclass(frozen=True)
class Run:
    method: str
    generator: str
    scenario: str
    clinic_count: int = CLINIC_COUNT
    seed: int = SEEDS[0]
    arguments: tuple[tuple[str, object], ...] = ()

    @classmethod
    def create(cls, method: str, *dataset: object, **arguments: object) -> "Run":
        return cls(method, *dataset, arguments=tuple(sorted(arguments.items())))

    def get_path(self, directory: Path) -> Path:
        parts = [self.method, self.generator, self.scenario, self.clinic_count, self.seed]
        parts += [f"{name}={value}" for name, value in self.arguments]
        return directory / f"{','.join(map(str, parts))}.json"

    def read_result(self, directory: Path) -> dict | None:
        path = self.get_path(directory)
        return json.loads(path.read_text()) if path.exists() else None

    def load_dataset(self, banking_directory: Path | None) -> Dataset:
        if self.generator == "banking77":
            return partition_banking77(banking_directory, self.clinic_count, self.seed)
        return generate_dataset(self.generator, self.scenario, self.clinic_count, self.seed)

    def execute(self, directory: Path, banking_directory: Path | None) -> "Run":
        result = _RUNNERS[self.method](self.load_dataset(banking_directory), **dict(self.arguments))
        temporary_path = self.get_path(directory).with_suffix(".partial")
        temporary_path.write_text(json.dumps(result))
        temporary_path.replace(self.get_path(directory))
        return self


def list_main_runs(clinic_count: int, seeds: tuple[int, ...]) -> list[Run]:
    runs = []
    for seed, generator, scenario in itertools.product(seeds, GENERATORS, SCENARIOS):
        dataset = (generator, scenario, clinic_count, seed)
        runs += [Run.create(method, *dataset) for method in ("product", "logistic", "local")]
        if scenario == "conflict":
            runs.append(Run.create("logistic", *dataset, by_practice_group=True))
    return runs


def list_baseline_runs(clinic_count: int, seeds: tuple[int, ...]) -> list[Run]:
    runs = []
    for seed, generator, scenario in itertools.product(seeds, GENERATORS, SCENARIOS):
        dataset = (generator, scenario, clinic_count, seed)
        runs += [Run.create(method, *dataset) for method in ("fedavg", "fedmoe-da", "pooled-moe")]
        runs.append(Run.create("product", *dataset, strategy="usage"))
        runs.append(Run.create("product", *dataset, paused_fraction=0.05))
        if scenario == "conflict":
            runs.append(Run.create("product", *dataset, strategy="random"))
    return runs


def list_long_runs(seeds: tuple[int, ...]) -> list[Run]:
    return [
        Run.create("product", generator, scenario, LONG_CLINIC_COUNT, seed, round_count=LONG_ROUND_COUNT)
        for seed, generator, scenario in itertools.product(seeds, GENERATORS, LONG_SCENARIOS)
    ]


def list_suites(seeds: tuple[int, ...]) -> dict[str, list[Run]]:
    return {
        "main": list_main_runs(CLINIC_COUNT, seeds),
        "banking77": [
            Run.create(method, "banking77", "skew", 100, seed)
            for method in ("product", "logistic", "local")
            for seed in seeds
        ],
        "baselines": list_baseline_runs(CLINIC_COUNT, seeds),
        "ablations": [
            Run.create("product", "first", scenario, CLINIC_COUNT, seed, **arguments)
            for scenario, arguments in ABLATIONS.values()
            for seed in seeds
        ],
        "long": list_long_runs(seeds),
        "large": list_main_runs(LARGE_CLINIC_COUNT, seeds),
        "large-baselines": list_baseline_runs(LARGE_CLINIC_COUNT, seeds),
        "cluster": [
            Run.create("cluster", generator, scenario, CLINIC_COUNT, seed)
            for seed, generator, scenario in itertools.product(seeds, GENERATORS, SCENARIOS)
        ],
        "large-cluster": [Run.create("cluster", "first", "conflict", LARGE_CLINIC_COUNT)],
    }
