"""Names every run of the benchmark, and caches each result as a JSON file."""

import itertools
import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks.quality import centralised, cluster, federated, fedmoe_da, hourly
from benchmarks.quality.datasets import (
    CORRUPTIONS,
    Dataset,
    corrupt_labels,
    generate_dataset,
    generate_short_dataset,
    partition_banking77,
)
from benchmarks.wordings import hold_out_wordings
from peermoe.data.generate import SCENARIOS

GENERATORS = ("first", "second")
# The defaults were tuned on other seeds, and on a part of BANKING77's training set.
SEEDS = (103, 104, 105)
CLINIC_COUNT = 200
SHORT_CLINIC_COUNT = 6
SHORT_SCENARIOS = ("text", "columns")
# A run on short rows takes seconds and is noisy, so each seed stands for this many data sets.
SHORT_REPEAT_COUNT = 4
BANKING_CLINIC_COUNT = 100
LONG_CLINIC_COUNT = 60
LONG_ROUND_COUNT = 320
LONG_SCENARIOS = ("skew", "conflict")
NEURAL_SCENARIOS = (*SCENARIOS, "wordings")
_REMOVED = 1e9

# name -> the runner and its arguments
METHODS = {
    "product": (federated.run_product, {}),
    "float32": (federated.run_product, {"encoding": "float32"}),
    "unmasked": (federated.run_product, {"is_masked": False}),
    "neural": (federated.run_product, {"model": "neural"}),
    "neural-frozen": (federated.run_product, {"model": "neural", "train_dense": False}),
    "cluster": (cluster.run_cluster, {}),
    "paused": (federated.run_product, {"paused_fraction": 0.05}),
    "cluster-paused": (cluster.run_cluster, {"paused_fraction": 0.05}),
    "long": (federated.run_product, {"round_count": LONG_ROUND_COUNT}),
    "no-experts": (
        federated.run_product,
        {
            "general_precision": _REMOVED,
            "routed_precision": _REMOVED,
            "strategy": "usage",
            "trains_experts": False,
        },
    ),
    "no-splitting": (federated.run_product, {"strategy": "usage"}),
    "proxy-matching": (federated.run_product, {"strategy": "proxy"}),
    "fedavg": (federated.run_fedavg, {}),
    "neural-fedavg": (federated.run_fedavg, {"model": "neural"}),
    "fedmoe-da": (fedmoe_da.run_fedmoe_da, {}),
    "pooled-moe": (federated.run_pooled_moe, {}),
    "logistic": (centralised.run_pooled_logistic, {}),
    "local": (centralised.run_local_only, {}),
    "arrivals": (hourly.run_arrivals, {}),
    "new-complaints": (hourly.run_new_complaints, {}),
    "changed-practice": (hourly.run_changed_practice, {}),
}


@dataclass(frozen=True)
class Run:
    method: str
    # One of `GENERATORS`, "short" or "banking77".
    generator: str
    # For `GENERATORS`, a scenario, or a variant of `skew`: "wordings" or one of `CORRUPTIONS`.
    scenario: str
    clinic_count: int
    seed: int

    @classmethod
    def parse_name(cls, name: str) -> "Run":
        """Raises ValueError unless `name` is METHOD,GENERATOR,SCENARIO,CLINIC_COUNT,SEED."""
        method, generator, scenario, clinic_count, seed = name.split(",")
        if method not in METHODS or generator not in (*GENERATORS, "short", "banking77"):
            raise ValueError(f"unknown method {method!r} or generator {generator!r}")
        return cls(method, generator, scenario, int(clinic_count), int(seed))

    def get_path(self, directory: Path) -> Path:
        return (
            directory / f"{self.method},{self.generator},{self.scenario},{self.clinic_count},{self.seed}.json"
        )

    def read_result(self, directory: Path) -> dict | None:
        path = self.get_path(directory)
        return json.loads(path.read_text()) if path.exists() else None

    def load_dataset(self, banking_directory: Path | None) -> Dataset:
        if self.generator == "banking77":
            return partition_banking77(banking_directory, self.clinic_count, self.seed)
        if self.generator == "short":
            return generate_short_dataset(self.clinic_count, self.seed, self.scenario == "columns")
        if self.scenario == "wordings":
            dataset = generate_dataset(self.generator, "skew", self.clinic_count, self.seed)
            return replace(hold_out_wordings(dataset, self.generator, self.seed), unseen_clinics=[])
        if self.scenario in CORRUPTIONS:
            return corrupt_labels(
                generate_dataset(self.generator, "skew", self.clinic_count, self.seed), self.scenario
            )
        return generate_dataset(self.generator, self.scenario, self.clinic_count, self.seed)

    def execute(self, directory: Path, banking_directory: Path | None) -> "Run":
        runner, arguments = METHODS[self.method]
        result = runner(self.load_dataset(banking_directory), **arguments)
        temporary_path = self.get_path(directory).with_suffix(".partial")
        temporary_path.write_text(json.dumps(result))
        temporary_path.replace(self.get_path(directory))
        return self


def expand_short_seeds(seeds: Iterable[int]) -> list[int]:
    return [seed + 1000 * repeat for seed in seeds for repeat in range(SHORT_REPEAT_COUNT)]


def list_suites(seeds: Sequence[int]) -> dict[str, list[Run]]:
    def list_runs(
        methods: Sequence[str],
        scenarios: Sequence[str] = SCENARIOS,
        generators: Sequence[str] = GENERATORS,
        clinic_count: int = CLINIC_COUNT,
    ) -> list[Run]:
        cells = itertools.product(
            expand_short_seeds(seeds) if "short" in generators else seeds, generators, scenarios, methods
        )
        return [
            Run(method, generator, scenario, clinic_count, seed)
            for seed, generator, scenario, method in cells
        ]

    return {
        "product": list_runs(["product"]),
        "fedavg": list_runs(["fedavg"]),
        "no-experts": list_runs(["no-experts"]),
        "logistic": list_runs(["logistic"]),
        "short": list_runs(
            ["product", "no-experts", "logistic"], SHORT_SCENARIOS, ["short"], SHORT_CLINIC_COUNT
        ),
        "faults": list_runs(["product"], list(CORRUPTIONS)) + list_runs(["paused"], LONG_SCENARIOS),
        "hourly": list_runs(["arrivals", "new-complaints", "changed-practice"], ["skew"]),
        "long": list_runs(["long"], LONG_SCENARIOS, clinic_count=LONG_CLINIC_COUNT),
        "banking77": list_runs(["product", "logistic"], ["skew"], ["banking77"], BANKING_CLINIC_COUNT),
        "float32": list_runs(["float32"], ["conflict"]),
        "neural": list_runs(["neural", "product"], NEURAL_SCENARIOS),
        "neural-fedavg": list_runs(["neural-fedavg"], ["conflict"]),
        "neural-banking77": list_runs(
            ["neural", "neural-frozen"], ["skew"], ["banking77"], BANKING_CLINIC_COUNT
        ),
        "others": list_runs(["local", "pooled-moe", "fedmoe-da", "no-splitting", "proxy-matching"]),
        "cluster": list_runs(["cluster"]),
        "cluster-short": list_runs(["cluster"], SHORT_SCENARIOS, ["short"], SHORT_CLINIC_COUNT),
        "cluster-faults": list_runs(["cluster"], list(CORRUPTIONS))
        + list_runs(["cluster-paused"], LONG_SCENARIOS),
    }
