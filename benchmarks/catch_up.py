"""Times a rural clinic's catch-up on emulated links: from an empty disk, after missed rounds, and rollbacks.

python -m benchmarks.catch_up neural --hospitals 5 --initial-rounds 1000
python -m benchmarks.catch_up full-rank --hospitals 3 --initial-rounds 8 --missed-rounds 3
"""

import argparse
import io
import json
import re
import signal
import tempfile
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from peermoe.data.generate import generate_clinics, write_data_directory
from peermoe.data.links import Link
from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import wait_until

HOSPITAL_LINK, RURAL_LINK = Link(1000, 1000, True), Link(10, 25, False)
PYTORCH_FILE = Path(__file__).with_name("full_rank_model.py")
# With masks, a few PyTorch clinics would train no expert, because they rarely have notes for the same one.
MODEL_ARGUMENTS = {
    "neural": ["--model", "neural", "--expert-size", "20MB"],
    "full-rank": ["--model", f"{PYTORCH_FILE}:create_model", "--no-masking"],
    "sparse": ["--model", f"{PYTORCH_FILE}:create_sparse_model", "--no-masking"],
}
TIMEOUT_S = 900


def run_rounds(cluster: Any, round_count: int) -> int:
    """Return the number of the last round."""
    first_round: int = cluster.get_json(COORDINATOR, "/v1/status")["round"] + 1
    for number in range(first_round, first_round + round_count):
        opening_path, closing_path = f"/v1/rounds?round={number}", f"/v1/rounds?after={number - 1}"
        cluster.post_json(COORDINATOR, opening_path)
        cluster.wait_for_json(COORDINATOR, closing_path, lambda answer: answer["rounds"], TIMEOUT_S)
    return first_round + round_count - 1


class CatchUpBenchmark:
    def __init__(self, cluster: Any, texts: list[str]) -> None:
        self._cluster = cluster
        self._texts = texts
        (self._rural_name,) = set(cluster.clinic_names) - set(cluster.inbound_names)
        # The open file outlasts the process, and keeps showing its network namespace.
        self._devices = io.FileIO(f"/proc/{cluster.get_pid(self._rural_name)}/net/dev")

    def measure_cases(self, initial_round_count: int, missed_round_count: int) -> None:
        cluster, name = self._cluster, self._rural_name
        cluster.kill_nodes(name)
        run_rounds(cluster, initial_round_count)
        self._measure_case("empty_clinic", lambda: cluster.wipe_node(name, wait=False))
        cluster.post_json(COORDINATOR, "/v1/releases", {"name": "early"})
        cluster.kill_nodes(name)
        round_number = run_rounds(cluster, missed_round_count)
        self._measure_case("missed_rounds", lambda: cluster.start_node(name, wait=False))
        self._measure_case("one_round", lambda: run_rounds(cluster, 1))
        self._measure_case("rollback_by_one_round", lambda: self._roll_back({"round": round_number}))
        self._measure_case("rollback_to_release", lambda: self._roll_back({"release": "early"}))

    def _roll_back(self, target: dict[str, object]) -> None:
        self._cluster.post_json(COORDINATOR, "/v1/rollbacks", target)

    def _measure_case(self, name: str, start_case: Callable[[], object]) -> None:
        # The hospitals' own downloads must not count.
        for hospital_name in self._cluster.inbound_names:
            self._wait_for_heads(hospital_name)
        initial_bytes, started_at = self._count_received_bytes(), time.monotonic()
        start_case()
        self._wait_until_current()
        status = Path(f"/proc/{self._cluster.get_pid(self._rural_name)}/status").read_text()
        result = {
            "duration_s": round(time.monotonic() - started_at, 2),
            "download_mb": round((self._count_received_bytes() - initial_bytes) / 1e6, 1),
            **{key: int(size) >> 10 for key, size in re.findall(r"(VmHWM|RssAnon):\s+(\d+)", status)},
            "changed_expert_count": len(self._read_heads().keys() - {"shared"}),
        }
        print(json.dumps({name: result}), flush=True)

    def _wait_until_current(self) -> None:
        body = {"texts": self._texts}
        self._wait_for_heads(self._rural_name)
        wait_until(
            lambda: self._cluster.send_request(self._rural_name, "POST", "/v1/predict", body).status == 200,
            TIMEOUT_S,
        )

    def _read_heads(self) -> dict[int | str, int]:
        """Without splits, an expert's newest version is every clinic's head."""
        return {row["expert"]: row["version"] for row in self._cluster.read_ledger("version_committed")}

    def _wait_for_heads(self, name: str) -> None:
        heads = self._read_heads()
        self._cluster.wait_for_json(
            name,
            "/v1/experts",
            lambda answer: all(row["version"] >= heads.get(row["expert"], 0) for row in answer["experts"]),
            TIMEOUT_S,
        )

    def _count_received_bytes(self) -> int:
        self._devices.seek(0)
        return int(re.findall(r"eth0:\s*(\d+)", self._devices.readall().decode())[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", choices=MODEL_ARGUMENTS)
    parser.add_argument("--hospitals", type=int, default=8)
    parser.add_argument("--initial-rounds", type=int, default=16)
    parser.add_argument("--missed-rounds", type=int, default=72)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    *hospitals, rural = generate_clinics("iid", arguments.hospitals + 1, seed=0)
    clinics = [
        *(replace(clinic, link=HOSPITAL_LINK) for clinic in hospitals),
        replace(rural, link=RURAL_LINK),
    ]
    options = [*MODEL_ARGUMENTS[arguments.model], "--emulate-links", "--round-interval", "3600"]
    with tempfile.TemporaryDirectory() as directory:
        write_data_directory(clinics, data_directory := Path(directory, "data"))
        with LocalCluster(
            Path(directory), *options, "--matching", "usage", data_directory=data_directory
        ) as cluster:
            benchmark = CatchUpBenchmark(cluster, list(rural.train_texts[:1]))
            benchmark.measure_cases(arguments.initial_rounds, arguments.missed_rounds)


if __name__ == "__main__":
    main()
