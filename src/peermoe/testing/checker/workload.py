"""The concurrent clients. Each `step_*` method is one iteration of one client."""

import asyncio
import math
import random
import statistics
from collections import Counter, deque

from msgspec.structs import replace

from peermoe.testing.checker import tracers
from peermoe.testing.checker.history import NO_RESPONSE, Tracer
from peermoe.testing.checker.ledger_model import Version
from peermoe.testing.checker.recorder import Recorder

TEXTS = (
    *("chest pain and sweating", "short of breath, wheeze", "ankle injury after a fall", "fever and cough"),
    *("abdominal pain, vomiting", "severe headache", "cut on the hand", "needs a medication refill"),
)
# Relative frequencies of the kinds of submission.
SUBMISSION_KINDS = {"valid": 12, "replay": 3, "conflict": 1, "unknown": 1, "forked": 1, "old": 3, "nan": 1}
UNKNOWN_VERSION = 10**9
_AUTHOR_DRAW_COUNT = 8


class Workload:
    def __init__(
        self, recorder: Recorder, traced_expert_count: int, seed: int, is_counting_bytes: bool
    ) -> None:
        self.recorder = recorder
        self.ledger = recorder.ledger
        self.random = random.Random(seed)
        self.clinics = [name for name, node in recorder.clinics.items() if node.role != "storage"]
        self.experts = [expert for expert in self.ledger.versions if expert >= 0]
        # The busiest experts have the deepest reduction trees and are the likeliest to split.
        save_counts = Counter(expert for _, expert, _ in self.ledger.identities)
        self.traced_experts = sorted(self.experts, key=lambda item: -save_counts[item])[:traced_expert_count]
        # Dense tracers outweigh control traffic on the server. The other experts keep their small steps.
        self._dense_experts = self.traced_experts[::2] if is_counting_bytes else []
        self.saved_tracers: dict[str, Tracer] = {}  # by contribution id
        self.unresolved_tracers: deque[Tracer] = deque()
        self._failed_clinics: deque[str] = deque()
        self._tracer_counts: Counter[int] = Counter()
        self._requested_versions: set[tuple[int, int]] = set()

    async def step_reader(self, seen_versions: dict[int, int]) -> None:
        """Read from a random clinic. `seen_versions` is this client's session, used for `min_version`."""
        clinic = self.random.choice(self.clinics)
        has_minimum = self.random.random() < 0.4
        if self.random.random() < 0.25:
            minimums = {expert: seen_versions.get(expert, 0) for expert in self.traced_experts if has_minimum}
            prediction = await self.recorder.predict_text(clinic, self.random.choice(TEXTS), minimums)
            status, versions = prediction.status, prediction.versions
        else:
            expert = self.random.choice(self.traced_experts if self.random.random() < 0.9 else self.experts)
            min_version = seen_versions.get(expert) if has_minimum else None
            with_weights = self.random.random() < 0.02
            read = await self.recorder.read_expert(clinic, expert, min_version, with_weights=with_weights)
            status, versions = read.status, [] if read.version is None else [(expert, read.version)]
        for expert, version in versions:
            seen_versions[expert] = max(version, seen_versions.get(expert, 0))
        if status == NO_RESPONSE and clinic not in self._failed_clinics:
            self._failed_clinics.append(clinic)

    async def step_recovery_reader(self) -> None:
        """Poll a clinic that stopped answering: its first responses are the likeliest to be stale."""
        if not self._failed_clinics:
            return
        clinic = self._failed_clinics.popleft()
        served = self.recorder.served_versions[clinic]
        for expert in sorted(served, key=lambda item: -served[item])[:4] or self.traced_experts[:1]:
            if (await self.recorder.read_expert(clinic, expert)).status != 200:
                if clinic not in self._failed_clinics:
                    self._failed_clinics.append(clinic)
                return
        await self.recorder.probe_holder(clinic)

    async def step_holder_probe(self) -> None:
        if claims := list(self.ledger.open_claims.values()):
            await self.recorder.probe_holder(self.random.choice(self.random.choice(claims).holders))

    async def step_ledger_rereader(self) -> None:
        """Reread a random page, and the last record, which a recovering coordinator is likeliest to lose."""
        for index in (self.random.randrange(len(self.ledger.records)), len(self.ledger.records) - 1):
            await self.recorder.read_ledger_page(index)

    def get_unsampled_heads(self) -> list[Version]:
        heads = (head for expert in self.traced_experts for head in self.ledger.get_open_heads(expert))
        return [head for head in heads if (head.expert, head.number) not in self.recorder.sampled_versions]

    async def sample_version(self, version: Version) -> None:
        """Read a version's weights from one of its authors, who is on its lineage."""
        saved = filter(None, map(self.ledger.contributions.get, version.coefficients))
        authors = [item.record["clinic"] for item in saved if item.record["clinic"] in self.recorder.clinics]
        clinic = self.random.choice(authors or self.clinics)
        await self.recorder.read_expert(clinic, version.expert, version.number, with_weights=True)

    async def step_weight_sampler(self) -> None:
        for head in self.get_unsampled_heads():
            if (key := (head.expert, head.number)) not in self._requested_versions:
                self._requested_versions.add(key)
                await self.sample_version(head)
                if head.coefficients:  # an empty version has no author to retry at
                    self._requested_versions.remove(key)
                return

    async def create_tracer(self, kind: str) -> Tracer | None:
        if kind in ("replay", "conflict") and self.saved_tracers:
            saved = self.random.choice(list(self.saved_tracers.values()))
            return saved if kind == "replay" else replace(saved, seed=self.random.getrandbits(62))
        clinic, expert = self._choose_author()
        if expert not in self.recorder.shapes:
            return None
        read = await self.recorder.read_expert(clinic, expert)
        if read.version is None or read.digest is None:
            return None
        base_version, base_digest = read.version, read.digest
        if kind == "unknown":
            base_version += UNKNOWN_VERSION
        elif kind == "forked":
            base_digest = self.random.randbytes(32).hex()
        elif kind == "old":
            # Recent, stale or on another lineage: the rules decide from the ledger what was acceptable.
            base = self.random.choice(list(self.ledger.versions[expert].values())[-20:])
            base_version, base_digest = base.number, base.digest
        self._tracer_counts[expert] += 1
        slot_count = len(tracers.get_slot_indices(tracers.count_elements(self.recorder.shapes[expert])))
        return Tracer(
            clinic=clinic,
            expert=expert,
            base_version=base_version,
            base_digest=base_digest,
            example_count=self.random.randint(50, 200),
            seed=self.random.getrandbits(62),
            slot=self._tracer_counts[expert] % slot_count,
            amplitude=tracers.get_amplitude(self.ledger.encoding, self._get_max_tracer_norm(expert)),
            is_malformed=kind == "nan",
            is_dense=expert in self._dense_experts,
        )

    def _choose_author(self) -> tuple[str, int]:
        """Return a clinic and an expert, if possible without a save on the head: a second one is refused."""
        for _ in range(_AUTHOR_DRAW_COUNT):
            clinic, expert = self.random.choice(self.clinics), self.random.choice(self.traced_experts)
            head = self.ledger.heads[expert][self.ledger.get_lineage(clinic, expert)]
            if (clinic, expert, head.number) not in self.ledger.identities:
                break
        return clinic, expert

    def _get_max_tracer_norm(self, expert: int) -> float:
        """A tracer that is much larger than the trainers' deltas would be clipped beyond detection."""
        by_expert = self.ledger.trainer_norms
        norms = by_expert.get(expert) or [norm for norms in by_expert.values() for norm in norms]
        return statistics.median_low(norms) if norms else math.inf

    async def resolve_tracer(self, tracer: Tracer) -> None:
        """Submit once. Queue a retry if the outcome is unknown; probe the holders of a new save."""
        submission = await self.recorder.submit_tracer(tracer)
        if submission.status in (NO_RESPONSE, 503):
            self.unresolved_tracers.append(tracer)
        elif (receipt := submission.receipt) and receipt.contribution_id not in self.saved_tracers:
            self.saved_tracers[receipt.contribution_id] = tracer
            if self.ledger.last_sequence < receipt.sequence:
                await self.recorder.read_ledger_page()
            await asyncio.gather(*map(self.recorder.probe_holder, receipt.holders))

    async def step_contributor(self) -> None:
        if self.unresolved_tracers and self.random.random() < 0.4:
            await self.resolve_tracer(self.unresolved_tracers.popleft())
            return
        kind = self.random.choices(list(SUBMISSION_KINDS), list(SUBMISSION_KINDS.values()))[0]
        if tracer := await self.create_tracer(kind):
            # One submission in ten is sent twice at once, as by a client that retries too early.
            copy_count = 2 if self.random.random() < 0.1 else 1
            await asyncio.gather(*(self.resolve_tracer(tracer) for _ in range(copy_count)))
