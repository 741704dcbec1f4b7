"""Promotes releases during a fault run, and reads every clinic's default channel meanwhile."""

import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from typing import Final

from benchmarks.faults.approved_answers import ApprovedAnswers
from benchmarks.faults.monitor import ClusterMonitor
from benchmarks.faults.plan import Deployment
from benchmarks.faults.rules import check_rule
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.workload import TEXTS

# As fractions of the schedule's duration.
_PROMOTION_TIMES: Final = (0.0, 0.5)
_READER_COUNT: Final = 64
_INTERVAL_S: Final = 1.0


class PromotionLoad:
    def __init__(self, monitor: ClusterMonitor, deployment: Deployment, report: Report) -> None:
        self._monitor, self._deployment, self._report = monitor, deployment, report
        self._answers = ApprovedAnswers()
        self._versions: list[int] = []
        self._stop = threading.Event()

    @contextmanager
    def run_load(self, start_at: float) -> Iterator[None]:
        with ThreadPoolExecutor(2) as pool:
            tasks = pool.submit(self._promote_releases, start_at), pool.submit(self._read_answers)
            try:
                yield
            finally:
                self._stop.set()
            for task in tasks:
                task.result()

    def list_outdated_clinics(self) -> list[str]:
        """Return the clinics that have not answered with the last promotion."""
        version = self._versions[-1] if len(self._versions) == len(_PROMOTION_TIMES) else None
        return [name for name in self._deployment.plan.links if self._answers.get_version(name) != version]

    def _promote_releases(self, start_at: float) -> None:
        # A release whose answer was lost cannot be repeated once a head has changed.
        names = (f"release-{index}" for index in count())
        for fraction in _PROMOTION_TIMES:
            delay_s = start_at + fraction * self._deployment.plan.duration_s - time.time()
            while not self._stop.wait(delay_s):
                name, delay_s = next(names), _INTERVAL_S
                self._monitor.fetch_json("/v1/releases", json.dumps({"name": name}).encode())
                if answer := self._monitor.fetch_json(
                    "/v1/promotions", json.dumps({"release": name, "force": True}).encode()
                ):
                    self._versions.append(answer["version"])
                    break

    def _read_answers(self) -> None:
        names, body = list(self._deployment.plan.links), json.dumps({"texts": TEXTS}).encode()
        urls = [f"{self._deployment.nodes[name].api_url}/v1/predict" for name in names]
        with ThreadPoolExecutor(_READER_COUNT) as pool:
            while not self._stop.wait(_INTERVAL_S):
                answers = pool.map(lambda url: self._monitor.send_request(url, body, _INTERVAL_S), urls)
                for name, answer in zip(names, answers, strict=True):
                    for verdict in self._answers.check_answer(name, json.loads(answer)) if answer else ():
                        check_rule(self._report, *verdict)
