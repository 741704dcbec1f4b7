"""Keeps the dashboard's history current and saved, on a standby too, whether or not a browser is open."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from pathlib import Path

from peermoe.coordinator.archive import NumberedRecords
from peermoe.coordinator.core.views import CoreView
from peermoe.coordinator.dashboard.history import load_history
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import POLL_S
from peermoe.errors import InputError, RefusalError
from peermoe.protocol.control import Health
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file

logger = logging.getLogger(__name__)

_MAX_DEFERRED_POLL_COUNT = 10
_PAGE_BYTES = 256 << 10
# Each epoch can add codes that a faulty clinic invents.
_MAX_PROBLEM_CODE_COUNT = 200
# In a large fleet some absence changes every second, and a save takes the event loop 0.1 ms a clinic.
_SAVE_INTERVAL_S_PER_CLINIC = 0.01


class HistoryRecorder:
    def __init__(self, service: CoordinatorService, state_directory: Path) -> None:
        self._service = service
        self._path = state_directory / "dashboard.json"
        self.history = load_history(self._path)
        # None after a change of a clinic's health or absence.
        self._saved_revision: object = self._get_revision()
        # The epoch that the core's counts are of, and the counts of all earlier ones.
        self._counted_epoch, self._earlier_problem_counts = 0, Counter[str]()
        self._queued: list[tuple[NumberedRecords, float | None]] = []
        self._committed_sequence = 0

    @property
    def is_current(self) -> bool:
        return self.history.sequence >= self._committed_sequence

    def _get_revision(self) -> object:
        """The history replaces these values when they change, on a standby too."""
        history = self.history
        return history.last_round, history.events, history.commit_times, history.problem_counts

    def _update_problem_counts(self, view: CoreView) -> None:
        if self._counted_epoch != view.state.epoch:
            self._counted_epoch = view.state.epoch
            self._earlier_problem_counts = Counter(self.history.problem_counts)
        counts = self._earlier_problem_counts + view.problem_counts
        self.history.problem_counts = dict(counts.most_common(_MAX_PROBLEM_CODE_COUNT))

    def queue_records(self, records: NumberedRecords) -> None:
        """Called within each commit, so the work is left to `update_history`."""
        if records:
            # Any other coordinator may be reading old records.
            self._queued.append((records, time.time() if self._service.is_active else None))
            self._committed_sequence = records[-1][0]

    def update_history(self) -> dict[str, Health | None]:
        """Return each member's report. Raises RefusalError unless this coordinator is active."""
        history, revision = self.history, self._get_revision()
        for records, commit_time in self._queued:
            history.add_records(records, commit_time)
        self._queued.clear()
        view = self._service.get_view()
        reports = view.list_health()
        for name, health in reports.items():
            if health and history.get_clinic(name).health != health:
                history.set_health(name, health)
                self._saved_revision = None
        if history.update_absences(view.map_absences(), time.time()):
            self._saved_revision = revision = None
        self._update_problem_counts(view)
        for result in self._service.results:
            if result.training and result.round > history.last_round:
                history.add_round(result, reports)
                for name, experts in view.map_used_experts().items():
                    if experts and name in history.clinics:
                        history.clinics[name].experts = tuple(sorted(experts))
                history.user_counts = view.count_lineage_users() or history.user_counts
        if revision != self._get_revision():
            self._service.ledger.changed.notify_waiters()
        return reports

    async def _wait_for_update(self) -> None:
        """A round's saves and merges need the event loop first. An open dashboard makes its own updates."""
        for _ in range(_MAX_DEFERRED_POLL_COUNT):
            await asyncio.sleep(POLL_S)
            has_new_result = any(result.round > self.history.last_round for result in self._service.results)
            if has_new_result or not self._service.progress.is_round_unserved:
                return

    async def record_history(self) -> None:
        history, loop, save_at = self.history, asyncio.get_running_loop(), 0.0
        while True:
            await self._wait_for_update()
            with contextlib.suppress(RefusalError):
                self.update_history()
            with contextlib.suppress(RefusalError):
                # Empty, unless a restart or a snapshot has left a gap before the queued records.
                history.add_records(await self._service.archive.read_records(history.sequence, _PAGE_BYTES))
            if self._saved_revision != self._get_revision() and loop.time() >= save_at:
                self._saved_revision = self._get_revision()
                save_at = loop.time() + _SAVE_INTERVAL_S_PER_CLINIC * len(history.clinics)
                try:
                    await asyncio.to_thread(replace_file, self._path, encode_json_file(history))
                except InputError as error:
                    logger.warning("the dashboard's history is not saved: %s", error)
