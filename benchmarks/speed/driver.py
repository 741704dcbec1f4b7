"""On the coordinator's machine: opens the rounds, and runs the history checker beside them."""

import asyncio
import os
import signal
import sys
import time
from collections import Counter
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Final

import msgspec

from benchmarks.speed.coordinator import POLL_INTERVAL_S, sleep_until
from benchmarks.speed.plan import Plan
from benchmarks.speed.records import HostRecord, Merge
from peermoe.errors import InputError
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.manifest import MANIFEST_NAME, Manifest, Node

_HISTORY_NAME: Final = "history.jsonl"
_REPORT_NAME: Final = "checker.json"
# The checker only reads, because its contributions would change the workload.
_CHECK_COMMAND: Final = (
    f"check --report {_REPORT_NAME} --history {_HISTORY_NAME} --duration 1e7 --readers 1 --traced-experts 1"
)


class RoundDriver:
    def __init__(self, plan: Plan, manifest: Manifest, record: HostRecord, state_directory: Path) -> None:
        """The caller keeps the openings and closings of `record` up to date."""
        self._plan, self._manifest, self._record = plan, manifest, record
        self._directory = state_directory
        self._processes: list[asyncio.subprocess.Process] = []

    async def run_rounds(self) -> None:
        """Return once the checker has finished."""
        try:
            await self._wait_for_closing(1)
            self._checker = await self._start_command(_CHECK_COMMAND, self._manifest, MANIFEST_NAME)
            async with asyncio.TaskGroup() as tasks:
                rounds = tasks.create_task(self._open_rounds())
                await self._checker.wait()
                rounds.cancel()
            with suppress(FileNotFoundError):
                self._record.checker_report = msgspec.json.decode(
                    (self._directory / _REPORT_NAME).read_bytes()
                )
        finally:
            for process in self._processes:
                with suppress(ProcessLookupError):
                    process.kill()

    async def _open_rounds(self) -> None:
        """Further rounds follow the last counted one, because the checker waits for outstanding merges."""
        preset = self._plan.preset
        for number in count(2):
            closed_at = await self._wait_for_closing(number - 1)
            await sleep_until(closed_at + preset.gap_s)
            if number == preset.last_round + 1:
                self._checker.send_signal(signal.SIGUSR1)
            if is_idle := preset.get_gap_s(number) > preset.gap_s:
                # Its confirmed reads would keep the witnesses' connections busy.
                self._checker.send_signal(signal.SIGSTOP)
                await sleep_until(closed_at + preset.get_gap_s(number))
            if self._plan.has_round_command:
                await self._open_round(number)
            if is_idle:
                self._checker.send_signal(signal.SIGCONT)

    async def _open_round(self, round_number: int) -> None:
        self._record.round_requests[round_number] = time.time()
        # Each server gets its own command, so that a frozen one does not delay the request to its successor.
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._request_round(server)) for server in self._manifest.servers]
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[1]:
                task.cancel()

    async def _request_round(self, server: Node) -> None:
        """A standby refuses until it has taken over."""
        manifest = Manifest(token=self._manifest.token, coordinator=server, clinics=[])
        while True:
            process = await self._start_command("round open", manifest, f"{server.name}.json")
            try:
                if await process.wait() == 0:
                    return
            finally:
                with suppress(ProcessLookupError):
                    process.kill()

    async def _start_command(
        self, command: str, manifest: Manifest, file_name: str
    ) -> asyncio.subprocess.Process:
        replace_file(self._directory / file_name, msgspec.json.encode(manifest))
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "peermoe", *command.split(), "--cluster", file_name),
            stderr=asyncio.subprocess.DEVNULL if self._manifest.standbys and not manifest.clinics else None,
            cwd=self._directory,
            stdout=asyncio.subprocess.DEVNULL,
            # The nodes of `--release` have another PYTHONPATH.
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
        )
        self._processes.append(process)
        return process

    async def _wait_for_closing(self, round_number: int) -> float:
        while round_number not in self._record.round_closings:
            for name, node in self._record.nodes.items():
                if node.exit_code is not None:
                    raise InputError(f"{name} has exited; see its log in the output directory")
            await asyncio.sleep(POLL_INTERVAL_S)
        return self._record.round_closings[round_number]


def read_ledger(state_directory: Path, host: HostRecord) -> None:
    """Fill in `host` from the checker's history, which spares the coordinator a second reader."""
    authors, round_number = {}, 0
    # (clinic, expert) -> its lineage after a move
    lineages: dict[tuple[str, int], int] = {}
    split_counts, move_counts = Counter[int](), Counter[int]()
    with (
        suppress(FileNotFoundError, msgspec.DecodeError),
        (state_directory / _HISTORY_NAME).open("rb") as lines,
    ):
        for record in (item for line in lines for item in msgspec.json.decode(line).get("new_records", ())):
            match record["type"]:
                case "round_opened":
                    round_number = record["round"]
                    host.round_openings[round_number] = record["opened_at"]
                case "contribution_saved":
                    authors[record["contribution_id"]] = record["clinic"]
                case "lineage_split":
                    split_counts[round_number] += 1
                case "clinics_moved":
                    move_counts[round_number] += len(record["clinics"])
                    lineages |= {(name, record["expert"]): record["lineage"] for name in record["clinics"]}
                case "version_committed" if isinstance(record["expert"], int) and record["contributions"]:
                    included = (item for item in record["contributions"] if item["coefficient"] > 0)
                    fields = map(record.get, ("round", "expert", "lineage", "version", "holders"))
                    expert, names = record["expert"], (authors[item["contribution_id"]] for item in included)
                    members = [
                        name for name in names if lineages.get((name, expert), expert) == record["lineage"]
                    ]
                    host.merges.append(Merge(*fields, members))
    host.split_counts, host.move_counts = dict(split_counts), dict(move_counts)
