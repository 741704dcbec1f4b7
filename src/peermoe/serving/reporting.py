"""Tells the coordinator which versions this clinic serves, in few messages."""

from collections import deque
from collections.abc import Iterable
from typing import Protocol

from peermoe.durations import POLL_S
from peermoe.protocol.control import ClinicMessage, Served
from peermoe.serving.refresh import RefreshPlanner


class ControlLink(Protocol):
    def send_message(self, message: ClinicMessage, delay_s: float = ...) -> None: ...

    def report_problem(self, code: str, message: str) -> None: ...

    def describe_wait(self) -> str: ...


class VersionReporter:
    def __init__(self, planner: RefreshPlanner, link: ControlLink, expert_count: int) -> None:
        # The last closed round whose heads are all served.
        self.current_round = 0
        self._planner = planner
        self._link = link
        self._unreported: dict[int, int] = {}
        self._has_urgent_report = False
        # (round, the heads' versions when it closed)
        self._closed_rounds: deque[tuple[int, dict[int, int]]] = deque(maxlen=expert_count)

    def start_session(self, experts: Iterable[int]) -> None:
        """The coordinator of a new session may know none of the served versions."""
        self._unreported = {e: version for e in experts if (version := self._planner.get_version(e)) >= 0}
        self._has_urgent_report = True

    def add_version(self, expert: int, version: int, is_urgent: bool) -> None:
        self._unreported[expert] = version
        self._has_urgent_report |= is_urgent

    def add_closed_round(self, round_number: int, versions: dict[int, int]) -> None:
        self._closed_rounds.append((round_number, versions))

    def report_versions(self, round_experts: Iterable[int]) -> None:
        """Send one report when `round_experts` are at their heads, and one when all experts are."""
        planner, current_round = self._planner, None
        while self._closed_rounds and all(
            planner.get_version(expert) >= version for expert, version in self._closed_rounds[0][1].items()
        ):
            self.current_round = current_round = self._closed_rounds.popleft()[0]
        awaited = (expert for expert in round_experts if expert not in planner.failure_counts)
        is_urgent = self._has_urgent_report and planner.stale.keys().isdisjoint(awaited)
        if is_urgent or current_round is not None or (self._unreported and not planner.stale):
            delay_s = 0.0 if is_urgent or current_round is not None else POLL_S
            self._link.send_message(Served(self._unreported, current_round), delay_s)
            self._unreported, self._has_urgent_report = {}, False
