"""Observes which versions the clinics list, and confirms on a sample that predictions from them are fast.

Predicting from every expert costs a clinic CPU time during the round, so each round probes only some clinics.
"""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Final

import aiohttp
import msgspec

from benchmarks.speed.plan import Plan
from benchmarks.speed.records import NodeRecord, Probe, VersionSample
from peermoe.testing.cluster.manifest import Node

# The resolution of the round time.
_POLL_INTERVAL_S: Final = 0.1
_RETRY_INTERVAL_S: Final = 0.02
_BACKOFF_RATIO: Final = 0.2
# One clinic in this many is probed in a round, but at least this many clinics.
_PROBE_STRIDE: Final = 8
# Polling more clinics would take cores from them. The others' round times are those that they report.
_MAX_POLLED_COUNT: Final = 32


class _ExpertVersion(msgspec.Struct):
    expert: int | str
    version: int
    lineage: int = 0


class _Experts(msgspec.Struct):
    experts: list[_ExpertVersion]


class _Predictions(msgspec.Struct):
    predictions: list[_Experts]


class ServingMonitor:
    def __init__(
        self,
        plan: Plan,
        session: aiohttp.ClientSession,
        clinics: Sequence[Node],
        records: Mapping[str, NodeRecord],
        texts: Sequence[str],
    ) -> None:
        """`clinics` is the whole fleet, and `records` has this machine's nodes."""
        self._session, self._records = session, records
        self._limit_s = plan.preset.prediction_limit_ms / 1000
        local_clinics = [(index, node) for index, node in enumerate(clinics) if node.name in records]
        self._polled = dict(local_clinics[:_MAX_POLLED_COUNT])
        polled_count = len(clinics) if plan.hosts else len(self._polled)
        self._stride = min(_PROBE_STRIDE, max(1, polled_count // _PROBE_STRIDE))
        self._texts = texts
        self._texts_by_expert = defaultdict[int | str, deque[str]](deque)
        self._unrouted_texts = deque(self._texts)
        self._probed_names: set[str] = set()

    async def observe_clinics(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for node in self._polled.values():
                queue = asyncio.Queue[Probe]()
                tasks.create_task(self._poll_versions(node, queue))
                tasks.create_task(self._run_probes(node, queue))

    def select_sample(self, round_number: int) -> None:
        self._probed_names = {
            node.name for index, node in self._polled.items() if (index + round_number) % self._stride == 0
        }

    async def learn_routes(self, duration_s: float) -> None:
        """Between rounds: ask the clinics to which experts the gate routes each text."""

        async def route_texts(node: Node) -> None:
            # One text at a time, so that no request is still being computed when the next round opens.
            while self._unrouted_texts and time.time() < ends_at:
                text = self._unrouted_texts.popleft()
                if not (rows := await self._predict_texts(node, [text])):
                    self._unrouted_texts.append(text)
                    return
                for item in rows[0].experts:
                    if text not in self._texts_by_expert[item.expert]:
                        self._texts_by_expert[item.expert].append(text)

        ends_at = time.time() + duration_s
        await asyncio.gather(*map(route_texts, self._polled.values()))

    async def _list_versions(self, node: Node, timeout_s: float) -> set[tuple[int, int, int]]:
        with suppress(aiohttp.ClientError, TimeoutError):
            url = f"{node.api_url}/v1/experts"
            async with asyncio.timeout(timeout_s), self._session.get(url, raise_for_status=True) as response:
                experts = msgspec.json.decode(await response.read(), type=_Experts).experts
            return {(item.expert, item.lineage, item.version) for item in experts if type(item.expert) is int}
        return set()

    async def _predict_texts(self, node: Node, texts: Sequence[str]) -> list[_Experts]:
        with suppress(aiohttp.ClientError, TimeoutError):
            url = f"{node.api_url}/v1/predict"
            async with self._session.post(url, json={"texts": texts}, raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=_Predictions).predictions
        return []

    async def _poll_versions(self, node: Node, queue: asyncio.Queue[Probe]) -> None:
        record, seen = self._records[node.name], set()
        while True:
            versions = await self._list_versions(node, 5)
            if new_versions := sorted(versions - seen):
                record.served.append(VersionSample(time.time(), new_versions))
                seen = versions
                for expert, _, version in new_versions if node.name in self._probed_names else ():
                    if self._texts_by_expert[expert]:
                        record.probes.append(probe := Probe(expert, version))
                        queue.put_nowait(probe)
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _run_probes(self, node: Node, queue: asyncio.Queue[Probe]) -> None:
        # expert -> its newest version in a fast prediction, and when that was requested
        confirmed: dict[int | str, tuple[int, float]] = defaultdict(lambda: (-1, 0.0))
        while True:
            probe = await queue.get()
            started_at = time.time()
            while confirmed[probe.expert][0] < probe.version and (
                texts := self._texts_by_expert[probe.expert]
            ):
                texts.rotate()
                text, requested_at = texts[0], time.time()
                rows = await self._predict_texts(node, [text])
                latency_s = time.time() - requested_at
                probe.first_latency_s = probe.first_latency_s or latency_s
                versions = {item.expert: item.version for row in rows for item in row.experts}
                if rows and probe.expert not in versions and text in texts:
                    texts.remove(text)
                    self._unrouted_texts = self._unrouted_texts or deque(self._texts)
                if rows and latency_s <= self._limit_s:
                    confirmed.update({expert: (number, requested_at) for expert, number in versions.items()})
                if confirmed[probe.expert][0] < probe.version:
                    await asyncio.sleep(max(_RETRY_INTERVAL_S, _BACKOFF_RATIO * (time.time() - started_at)))
            version, confirmed_at = confirmed[probe.expert]
            if version >= probe.version:
                probe.confirmed_at, probe.retry_s = confirmed_at, max(0, confirmed_at - started_at)
            else:  # The gate has changed, and no text reaches this expert.
                self._records[node.name].probes.remove(probe)
