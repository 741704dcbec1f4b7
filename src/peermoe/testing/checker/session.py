"""One recording: start the clients, run them for a duration, then run the final checks."""

import asyncio
import signal
from collections.abc import Awaitable, Callable, Iterable
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

import aiohttp

from peermoe.errors import InputError
from peermoe.testing.checker.byte_counter import ByteCounter, open_byte_counter
from peermoe.testing.checker.client import ApiClient, Cluster
from peermoe.testing.checker.history import FORMAT_VERSION, Delivery, Footer, Header
from peermoe.testing.checker.recorder import Recorder
from peermoe.testing.checker.workload import Workload

POLL_INTERVAL_S = 0.1
POLL_S_PER_CLINIC = 0.001
RETRY_INTERVAL_S = 0.5
FINAL_CHECK_CONCURRENCY = 32
DELIVERY_SAMPLE_SIZE = 64
Step = Callable[[], Awaitable[object]]
Item = TypeVar("Item")


@dataclass(frozen=True)
class RecordingOptions:
    duration_s: float
    settle_timeout_s: float
    reader_count: int
    contributor_count: int  # 0 for a cluster that is not disposable
    traced_expert_count: int
    is_counting_bytes: bool
    seed: int


async def repeat_step(step: Step, interval_s: float, stop: asyncio.Event) -> None:
    while not stop.is_set():
        await step()
        await asyncio.sleep(interval_s)


async def map_concurrently(function: Callable[[Item], Awaitable[object]], items: Iterable[Item]) -> None:
    iterator = iter(list(items))

    async def consume_items() -> None:
        for item in iterator:
            await function(item)

    await asyncio.gather(*(consume_items() for _ in range(FINAL_CHECK_CONCURRENCY)))


async def catch_up_ledger(recorder: Recorder) -> None:
    """Read until the end of the ledger, through any outage of the coordinator."""
    while (page_size := await recorder.read_ledger_page()) != 0:
        if page_size is None:
            await asyncio.sleep(POLL_INTERVAL_S)


class FinalChecks:
    """The waits that end a recording. The rules report whatever is still outstanding after a timeout."""

    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.recorder = workload.recorder
        self.ledger = workload.ledger
        self.footer = Footer(self.ledger.last_sequence, is_ledger_reread=False)

    async def resolve_tracers(self) -> None:
        while unresolved := set(self.workload.unresolved_tracers):
            self.workload.unresolved_tracers.clear()
            await map_concurrently(self.workload.resolve_tracer, unresolved)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def wait_for_merges(self) -> None:
        await catch_up_ledger(self.recorder)
        cutoff = self.footer.cutoff_sequence = self.ledger.last_sequence
        open_round = self.ledger.open_round
        while (open_round and self.ledger.open_round is open_round) or any(
            item.record["sequence"] <= cutoff for item in self.ledger.unmerged.values()
        ):
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_remainders(self) -> None:
        while self.ledger.list_overdue_remainders(self.footer.cutoff_sequence):
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_delivery(self, contribution_id: str) -> None:
        saved = self.ledger.contributions.get(contribution_id)
        if saved is None or saved.merged_version is None:
            return
        clinic, expert, number = saved.record["clinic"], saved.record["expert"], saved.merged_version.number
        served_version = None
        try:
            while (served_version := (await self.recorder.read_expert(clinic, expert)).version) is not None:
                if served_version >= number:
                    break
                await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            if served_version is not None:
                self.recorder.write_event(Delivery(clinic, expert, number, served_version))

    async def check_deliveries(self) -> None:
        await map_concurrently(
            self.wait_for_delivery, list(self.workload.saved_tracers)[-DELIVERY_SAMPLE_SIZE:]
        )
        await map_concurrently(self.workload.sample_version, self.workload.get_unsampled_heads())

    async def wait_for_repair(self) -> None:
        clinics = {holder for claim in self.ledger.open_claims.values() for holder in claim.holders}
        while clinics:
            await map_concurrently(self.recorder.probe_holder, clinics)
            await asyncio.sleep(RETRY_INTERVAL_S)
            clinics = {
                clinic
                for clinic, sequences in self.recorder.missing_holdings.items()
                if any(self.ledger.claims[sequence].release_sequence is None for sequence in sequences)
            }

    async def reread_ledger(self) -> None:
        index, record_count = 0, len(self.ledger.records)
        while index < record_count:
            page_size = await self.recorder.read_ledger_page(index)
            if page_size == 0:
                break
            if page_size is None:
                await asyncio.sleep(RETRY_INTERVAL_S)
            index += page_size or 0
        await catch_up_ledger(self.recorder)
        self.footer.is_ledger_reread = True


async def run_clients(workload: Workload, options: RecordingOptions) -> None:
    steps: list[tuple[Step, float]] = [
        *((partial(workload.step_reader, {}), 0.02) for _ in range(options.reader_count)),
        *[(workload.step_recovery_reader, 0.02)] * options.reader_count,
        *[(workload.step_holder_probe, POLL_INTERVAL_S)] * 4,
        *[(workload.step_contributor, POLL_INTERVAL_S)] * options.contributor_count,
        (workload.step_ledger_rereader, 2.0),
    ]
    stop, loop = asyncio.Event(), asyncio.get_running_loop()
    loop.call_later(options.duration_s, stop.set)
    loop.add_signal_handler(signal.SIGUSR1, stop.set)
    # Clients finish their last request instead of being cancelled, so no submission goes unrecorded.
    await asyncio.gather(*(repeat_step(step, interval_s, stop) for step, interval_s in steps))


async def run_workload(
    recorder: Recorder, options: RecordingOptions, count_bytes: ByteCounter | None
) -> None:
    with suppress(TimeoutError):
        await asyncio.wait_for(catch_up_ledger(recorder), options.settle_timeout_s)
    if not recorder.ledger.versions:
        url = recorder.coordinator.api_url
        raise InputError(f"The coordinator at {url} served no ledger in {options.settle_timeout_s:g} s")
    workload = Workload(recorder, options.traced_expert_count, options.seed, options.is_counting_bytes)
    # A status costs the coordinator time in proportion to the clinics, and a round lasts longer too.
    interval_s = max(POLL_INTERVAL_S, POLL_S_PER_CLINIC * len(recorder.clinics))
    observers: list[tuple[Step, float]] = [
        (partial(catch_up_ledger, recorder), interval_s / 2),
        (partial(recorder.sample_traffic, count_bytes), interval_s),
        *[(workload.step_weight_sampler, POLL_INTERVAL_S / 2)] * (2 * options.traced_expert_count),
    ]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(repeat_step(*observer, asyncio.Event())) for observer in observers]
        await run_clients(workload, options)
        final_checks = FinalChecks(workload)
        for phase in (
            final_checks.resolve_tracers,
            final_checks.wait_for_merges,
            final_checks.check_deliveries,
            final_checks.wait_for_repair,
            final_checks.reread_ledger,
            final_checks.wait_for_remainders,
        ):
            with suppress(TimeoutError):
                await asyncio.wait_for(phase(), options.settle_timeout_s)
        for task in tasks:
            task.cancel()
    recorder.write_event(final_checks.footer)


async def record_history(cluster: Cluster, path: Path, options: RecordingOptions) -> None:
    try:
        file = path.open("xb")
    except OSError as error:
        raise InputError(f"Cannot create the history {path}: {error.strerror}") from error
    counter = open_byte_counter(cluster.coordinator, *cluster.standbys) if options.is_counting_bytes else None
    with file, counter or nullcontext() as count_bytes:
        # A short keep-alive bounds the open descriptors when clients move between 1,000 clinics.
        connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=1)
        async with aiohttp.ClientSession(connector=connector) as session:
            recorder = Recorder(cluster, ApiClient(session, cluster.token), file)
            clinic_count = sum(node.role != "storage" for node in cluster.clinics)
            recorder.write_event(Header(FORMAT_VERSION, clinic_count, options.seed))
            await run_workload(recorder, options, count_bytes)
