"""Faults that depend on the cluster's progress, which a timed `--faults` file cannot express."""

import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from peermoe.testing.checker.ledger_model import Claim, LedgerModel
from peermoe.testing.checker.report import Report

Node = dict[str, Any]


class ClusterMonitor:
    def __init__(self, cluster_path: Path) -> None:
        self.cluster = json.loads(cluster_path.read_text())
        self.ledger = LedgerModel(Report())

    def fetch_json(self, path: str, body: bytes | None = None) -> Any:
        """Query the coordinator, with a POST if there is a `body`. Return None on a failure or a refusal."""
        headers = {"Authorization": f"Bearer {self.cluster['token']}"}
        request = urllib.request.Request(self.cluster["coordinator"]["api_url"] + path, body, headers)
        with suppress(OSError), urllib.request.urlopen(request, timeout=5) as response:
            return json.load(response)
        return None

    def get_round(self) -> int | None:
        status = self.fetch_json("/v1/status")
        return int(status["round"]) if status else None

    def update_ledger(self) -> None:
        while (page := self.fetch_json(f"/v1/ledger?after={self.ledger.last_sequence}")) and page["records"]:
            for record in page["records"]:
                self.ledger.apply_record(record)


def request_rollbacks(cluster_path: Path, interval_s: float, duration_s: float) -> None:
    """Act as an operator who repeatedly rolls the model back by three rounds."""
    monitor = ClusterMonitor(cluster_path)
    for _ in range(int(duration_s / interval_s) - 1):
        time.sleep(interval_s)
        if current_round := monitor.get_round():
            monitor.fetch_json("/v1/rollbacks", json.dumps({"round": current_round - 3}).encode())


class RoundInjector(threading.Thread):
    """Crashes a clinic in every round, and wipes holders one by one, each after the last one's repair.

    The coordinator is wiped halfway through. The thread ends after `round_count` rounds and the last repair.
    """

    def __init__(self, cluster_path: Path, round_count: int, wipe_count: int, seed: int) -> None:
        super().__init__()
        self.monitor = ClusterMonitor(cluster_path)
        self.clinics: dict[str, Node] = {node["name"]: node for node in self.monitor.cluster["clinics"]}
        self.log_directory = cluster_path.parent
        self.round_count = round_count
        self.wipe_count = wipe_count
        self.random = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.stop_event = threading.Event()
        self.processes: list[subprocess.Popen[bytes]] = []
        self._last_wipe: tuple[str, int] | None = None  # the clinic, and the last sequence before its wipe

    def restart_node(self, node: Node, *, is_wiped: bool = False) -> None:
        with suppress(psutil.NoSuchProcess, ProcessLookupError, FileNotFoundError):
            process = psutil.Process(int(Path(node["pid_file"]).read_text()))
            os.kill(process.pid, signal.SIGKILL)
            while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                time.sleep(0.01)
        if is_wiped:
            shutil.rmtree(node["state_directory"])
            Path(node["state_directory"]).mkdir()
        with (self.log_directory / f"restarted-{node['name']}.log").open("a") as log:
            self.processes.append(subprocess.Popen(node["command"], stdout=log, stderr=log))
        # Without this, a second crash during start-up would miss the process and start a duplicate.
        Path(node["pid_file"]).write_text(str(self.processes[-1].pid))

    def get_claims(self, clinic: str) -> list[Claim]:
        return [claim for claim in self.monitor.ledger.open_claims.values() if clinic in claim.holders]

    def is_repaired(self) -> bool:
        """Return whether the last wiped clinic is back, and no open record from before that names it."""
        if self._last_wipe is None:
            return True
        clinic, wipe_sequence = self._last_wipe
        joins = [sequence for sequence, _ in self.monitor.ledger.joins[clinic] if sequence > wipe_sequence]
        return bool(joins) and all(claim.sequence > joins[0] for claim in self.get_claims(clinic))

    def choose_holder(self) -> str:
        claims = list(self.monitor.ledger.open_claims.values())
        return self.random.choice(self.random.choice(claims).holders if claims else list(self.clinics))

    def inject_wipe(self) -> None:
        if self.counts["clinic wipes"] == self.wipe_count // 2 and not self.counts["coordinator wipes"]:
            self.restart_node(self.monitor.cluster["coordinator"], is_wiped=True)
            self.counts["coordinator wipes"] += 1
            return
        clinic = self.choose_holder()
        self._last_wipe = clinic, self.monitor.ledger.last_sequence
        self.restart_node(self.clinics[clinic], is_wiped=True)
        self.counts["clinic wipes"] += 1

    def is_complete(self) -> bool:
        return self.counts["rounds with faults"] >= self.round_count and (
            self.counts["clinic wipes"] == self.wipe_count and self.is_repaired()
        )

    def run(self) -> None:
        last_round = self.monitor.get_round() or 0
        while not self.is_complete() and not self.stop_event.wait(self.random.uniform(0.1, 0.6)):
            current_round = self.monitor.get_round()
            if current_round is None:
                continue
            self.monitor.update_ledger()
            for _ in range(current_round - last_round):
                # Half of the crashes hit a current holder, which a uniform choice would seldom do.
                is_holder = self.random.random() < 0.5
                clinic = self.choose_holder() if is_holder else self.random.choice(list(self.clinics))
                self.restart_node(self.clinics[clinic])
                self.counts.update(["crashes", "rounds with faults"])
            last_round = max(current_round, last_round)
            # Wipes are spread over the first two thirds of the rounds, which leaves time for slow repairs.
            due_count = 1.5 * self.wipe_count * self.counts["rounds with faults"] / self.round_count
            if self.counts["clinic wipes"] < min(due_count, self.wipe_count) and self.is_repaired():
                self.inject_wipe()

    def stop_processes(self) -> None:
        self.stop_event.set()
        if self.is_alive():
            self.join()
        for process in self.processes:
            process.kill()
            process.wait()
