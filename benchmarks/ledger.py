"""Measures the ledger alone: a witness's bytes a year, the commit path's CPU time, and start-up times.

python -m benchmarks.ledger --clinics 1200 --rounds 40

The records are those of the neural model. Digests, sizes, norms and
example counts are random, clinics arrive in any order, and each contribution has a random pair of holders.
"""

import argparse
import asyncio
import gc
import json
import random
import sqlite3
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np

from peermoe.blobs.merge_rule import NormHistory
from peermoe.clinic.witness_store import WitnessStore
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.enrolment.genesis import ModelSettings, create_genesis, list_witness_names
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.ledger import records
from peermoe.ledger.batch import create_genesis_batch, replay_batches
from peermoe.ledger.lease import LeaseView
from peermoe.ledger.log import LOG_SCHEMA, SEGMENT_BYTES, BatchLog
from peermoe.ledger.segment import encode_segment
from peermoe.ledger.state import LedgerState
from peermoe.ledger.witness import DATABASE_NAME, Append, Witness, WitnessReply, WitnessRequest
from peermoe.runtime.tasks import TaskOwner
from peermoe.storage.database import open_database

ROUNDS_PER_YEAR = 24 * 365
EXPERTS_PER_CLINIC = 8


class Workload:
    def __init__(self, state: LedgerState, clinic_count: int, batch_count: int) -> None:
        self._random = generator = random.Random(0)
        self._state, self._batch_count = state, batch_count
        self._clinics = [f"clinic-{generator.randbytes(4).hex()}" for _ in range(clinic_count)]
        self._holders = self._clinics[: max(clinic_count // 10, 4)]

    def list_joins(self) -> list[records.Record]:
        return [records.ClinicJoined(clinic=name, key=self._draw_digest()) for name in self._clinics]

    def iterate_round(self) -> Iterator[list[records.Record]]:
        """Each group must be applied before the next is drawn."""
        generator, number = self._random, self._state.round_number + 1
        yield [records.RoundOpened(round=number, opened_at=time.time(), run="", training=True)]
        experts = range(self._state.genesis.model.expert_count)
        saves = [
            self._create_save(clinic, expert)
            for clinic in generator.sample(self._clinics, len(self._clinics))
            for expert in generator.sample(experts, EXPERTS_PER_CLINIC)
        ]
        size = -(-len(saves) // self._batch_count)
        yield from (saves[start : start + size] for start in range(0, len(saves), size))
        merged = [expert for expert in experts if self._state.lineages[expert].pending]
        yield from ([self._create_merge(expert)] for expert in merged)
        yield [records.RoundClosed(round=number)]
        if number % 24 == 0:
            yield [records.ReleaseCreated(name=f"daily-{number}", round=number, created_at=time.time())]

    def _draw_digest(self) -> str:
        return self._random.randbytes(32).hex()

    def _create_save(self, clinic: str, expert: int) -> records.Record:
        head = self._state.get_head(expert)
        holders = [name for name in self._random.sample(self._holders, 3) if name != clinic]
        return records.ContributionSaved(
            contribution_id=records.format_contribution_id(clinic, expert, head.number),
            clinic=clinic,
            expert=expert,
            lineage=expert,
            base_version=head.number,
            base_digest=head.digest,
            digest=self._draw_digest(),
            holders=tuple(holders[:2]),
            example_count=int(self._random.lognormvariate(3.5, 1)) + 1,
            norm=float(np.float16(self._random.lognormvariate(0, 0.5))),
        )

    def _create_merge(self, expert: int) -> records.Record:
        pending, head = self._state.lineages[expert].pending, self._state.get_head(expert)
        total_count = sum(entry.record.example_count for entry in pending.values())
        return records.VersionCommitted(
            expert=expert,
            lineage=expert,
            version=head.number + 1,
            parent_version=head.number,
            digest=self._draw_digest(),
            round=self._state.round_number,
            holders=tuple(self._random.sample(self._holders, 2)),
            contributions=tuple(
                records.MergedContribution(
                    identity, float(np.float32(entry.record.example_count / total_count))
                )
                for identity, entry in pending.items()
            ),
            step_digest=self._draw_digest(),
            remainder_digest=self._draw_digest(),
            package_digest=self._draw_digest(),
            step_size=self._random.randrange(1 << 16),
            remainder_size=self._random.randrange(1 << 16),
            package_size=self._random.randrange(1 << 20),
            norm_history=NormHistory(self._random.random(), is_from_trainers=True),
        )


class WitnessConnection:
    """Stands for every witness's connection, and adds up the CPU time of the one real witness."""

    def __init__(self, name: str, witness: Witness, totals: dict[str, float]) -> None:
        self.identity = SimpleNamespace(name=name, key=name)
        self.closed = asyncio.get_running_loop().create_future()
        self._witness, self._totals = witness, totals

    async def call_peer(self, request: WitnessRequest, *_: Any, **__: Any) -> WitnessReply:
        started_at = time.thread_time()
        reply = self._witness.handle_request(request)
        self._totals["other_cpu_s"] += time.thread_time() - started_at
        if isinstance(request, Append):
            self._totals["appended_bytes"] += sum(len(batch.payload) for batch in request.batches)
        return reply


async def measure_start(directory: Path, genesis: records.NetworkCreated) -> dict[str, float]:
    tasks, started_at = TaskOwner(), time.perf_counter()
    WitnessStore(directory / "witness-1", tasks, HOST_ENVIRONMENT)
    opened_at = time.perf_counter()
    replay_batches(await Archive(directory, create_genesis_batch(genesis), tasks).read_tail())
    times = {
        "witness_start_s": opened_at - started_at,
        "coordinator_start_s": time.perf_counter() - opened_at,
    }
    await tasks.cancel_tasks()
    return {name: round(seconds, 3) for name, seconds in times.items()}


def compact_history(witness: Witness) -> None:
    while batches := witness.log.list_compactable_batches(SEGMENT_BYTES):
        witness.store_segment(encode_segment(batches))


def count_segment_bytes(database: sqlite3.Connection, save_count: int) -> float:
    """Return the pages' bytes for each round in segments. The rows after them do not grow with history."""
    (last_index,) = database.execute("SELECT MAX(last_index) FROM segments").fetchone()
    (last,) = BatchLog(database).read_batches(last_index, 0)
    with closing(sqlite3.connect(":memory:")) as copy:
        database.backup(copy)
        copy.executescript("DELETE FROM batches; VACUUM")
        return len(copy.serialize()) * save_count / last.last_sequence


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> dict[str, Any]:
    names, tasks = list_witness_names(5), TaskOwner()
    genesis = create_genesis("benchmark", ModelSettings(model="synthetic"), {name: name for name in names})
    archive = Archive(directory, create_genesis_batch(genesis), tasks)
    driver = LedgerDriver(genesis, archive, SimpleNamespace(revoke_keys=lambda _: None), tasks)
    totals, databases = {"other_cpu_s": 0.0, "appended_bytes": 0.0}, []
    for name in names:
        (directory / name).mkdir()
        databases.append(open_database(directory / name / DATABASE_NAME, LOG_SCHEMA, is_durable=False))
        driver.handle_notification(
            WitnessConnection(name, Witness(databases[-1]), totals), msgspec.msgpack.encode(LeaseView())
        )
    state = await driver.start_epoch()
    workload = Workload(state, arguments.clinics, arguments.batches)

    async def commit_group(group: list[records.Record]) -> float:
        """Return the CPU time of the rules."""
        started_at = time.thread_time()
        for record in group:
            state.apply_record(record)
        rule_s = time.thread_time() - started_at
        await driver.commit_records(group, state)
        return rule_s

    await commit_group(workload.list_joins())
    result: dict[str, Any] = {"clinics": arguments.clinics, "rounds": arguments.rounds, "starts": {}}
    commit_s = rule_s = compaction_s = longest_s = 0.0
    for number in range(1, arguments.rounds + 1):
        for group in workload.iterate_round():
            started_at, thread_started_at, other_s = (
                time.process_time(),
                time.thread_time(),
                totals["other_cpu_s"],
            )
            rule_s += await commit_group(group)
            commit_s += time.process_time() - started_at - (totals["other_cpu_s"] - other_s)
            longest_s = max(
                longest_s, time.thread_time() - thread_started_at - (totals["other_cpu_s"] - other_s)
            )
        started_at = time.process_time()
        await archive.read_batches(1, 0)
        commit_s += time.process_time() - started_at
        started_at = time.process_time()
        compact_history(Witness(databases[0]))
        compaction_s += time.process_time() - started_at
        if number in (arguments.rounds // 4, arguments.rounds):
            result["starts"][number] = await measure_start(directory, genesis)
    await tasks.cancel_tasks()
    round_bytes = count_segment_bytes(databases[0], state.sequence // arguments.rounds)
    return result | {
        "witness_gb_per_year": round(round_bytes * ROUNDS_PER_YEAR / 1e9, 2),
        "bytes_per_contribution": round(round_bytes / arguments.clinics / EXPERTS_PER_CLINIC, 1),
        "coordinator_gb_per_year": round(
            (directory / "ledger.sqlite").stat().st_size / arguments.rounds * ROUNDS_PER_YEAR / 1e9, 1
        ),
        "replicated_mb_per_round_and_witness": round(
            totals["appended_bytes"] / 5 / arguments.rounds / 1e6, 2
        ),
        "commit_cpu_s_per_round": round((commit_s - rule_s) / arguments.rounds, 3),
        "rule_cpu_s_per_round": round(rule_s / arguments.rounds, 3),
        "longest_commit_cpu_s": round(longest_s, 3),
        "compaction_cpu_s_per_round": round(compaction_s / arguments.rounds, 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=1200)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--batches", type=int, default=200, help="the commits of one round's saves")
    arguments = parser.parse_args()
    # As in the coordinator process.
    gc.set_threshold(20_000)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(asyncio.run(run_benchmark(Path(directory), arguments)), indent=1))


if __name__ == "__main__":
    main()
