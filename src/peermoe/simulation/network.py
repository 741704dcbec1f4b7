"""The steps of a real round, without sockets, durability or time."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import chain
from typing import Any, Final

import msgspec
import numpy as np

from peermoe.blobs.codec import DEFAULT_ENCODING, Buffer
from peermoe.blobs.coordinates import MAX_INTEGER_NORM, MIN_UNIT
from peermoe.blobs.merge_rule import (
    NO_HISTORY,
    Coefficient,
    MergeInput,
    NormContext,
    NormHistory,
    advance_history,
    compute_coefficients,
    summarise_histories,
)
from peermoe.blobs.package import PackageCodec, read_generation
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec, randomise_shared_update
from peermoe.columns import Note
from peermoe.ledger.seals import get_min_author_count
from peermoe.masking.batches import limit_coefficients
from peermoe.matching.profiles import create_signature_report
from peermoe.matching.protocol import Cohorts, Matcher, MatchReport, MatchRequest, Move, Split
from peermoe.model.aggregation import MIN_TERM_COUNT, aggregate_updates
from peermoe.model.basis import VersionTensors, get_generation
from peermoe.model.deltas import project_delta
from peermoe.model.filtering import filter_model
from peermoe.model.frozen import InlineModel
from peermoe.model.layout import ModelLayout
from peermoe.model.prediction import Predictions, compute_predictions
from peermoe.model.protocol import (
    SHARED,
    ExpertLoader,
    ExpertUpdate,
    HeldOutScore,
    Model,
    SharedAggregator,
    Tensors,
    Trainer,
    Vector,
)
from peermoe.model.ranks import choose_fold_interval

_HOLDER_COUNT: Final = 2


@dataclass(frozen=True)
class Settings:
    encoding: str = DEFAULT_ENCODING
    seed: int = 0
    # Whether an expert needs several authors, as with masks. A network with a dense encoding has none.
    is_masked: bool = True
    # Each round, this fraction of the clinics is paused. Half miss the round, and half deliver late.
    paused_fraction: float = 0.0
    # How many clinics train at once. It helps a model that releases the GIL, and changes no weight.
    thread_count: int = 1
    merge_rule: Callable[[Sequence[MergeInput], NormContext], list[Coefficient]] = compute_coefficients


@dataclass(frozen=True)
class _Version:
    package: Buffer
    tensors: Tensors
    remainders: tuple[Buffer, ...] = ()
    merge_count: int = 0
    norm_history: NormHistory = NO_HISTORY


@dataclass(frozen=True)
class _Contribution:
    clinic: str
    expert: int
    blob: Buffer
    example_count: int
    round_number: int


class SimulatedNetwork:
    def __init__(
        self, model: Model, aggregator: SharedAggregator, matcher: Matcher, settings: Settings | None = None
    ) -> None:
        model = filter_model(InlineModel(model) if model.spec.frozen_shapes else model)
        self.model, self.aggregator, self.matcher = model, aggregator, matcher
        self.settings = settings or Settings()
        self.round_number = 0
        self.trainers: dict[str, Trainer] = {}
        self.assignments: dict[str, dict[int, int]] = {}
        self.clip_counts: Counter[str] = Counter()
        # Payload bytes only, including the second copy of each contribution.
        self.peer_bytes = 0
        self._layout = ModelLayout(model.spec)
        self._codec = UpdateCodec(model.spec, self.settings.encoding)
        self._is_masked = self.settings.is_masked and self._codec.has_coordinates
        thread_count = self.settings.thread_count
        self._map_clinics: Callable[..., Any] = (
            ThreadPoolExecutor(thread_count).map if thread_count > 1 else map
        )
        self._generator = np.random.default_rng(self.settings.seed)
        self.shared = self._create_version(SHARED).tensors
        experts = range(model.spec.expert_count)
        self.lineages = {expert: {expert: 0} for expert in experts}
        self._heads = {expert: self._create_version(expert) for expert in experts}
        initial = dict(self._heads) if model.spec.seeded else {}
        digests = {expert: compute_digest(version.package) for expert, version in initial.items()}
        self._packages = PackageCodec(self._codec, digests, lambda expert: initial[expert].tensors)
        self._served: dict[str, dict[int, _Version]] = {}
        # Contributions that were late, or that await further authors.
        self._late: dict[int, list[_Contribution]] = {}
        self._forecasts: dict[str, list[int]] = {}
        self._unreported_scores: dict[str, dict[int, dict[int, HeldOutScore]]] = {}

    @property
    def cohorts(self) -> Cohorts:
        return Cohorts(self.lineages, self.assignments)

    def add_clinic(self, clinic: str, texts: Sequence[Note], label_indices: Sequence[int]) -> None:
        """Adding a clinic again restarts its trainer with new notes."""
        self.trainers[clinic] = self.model.create_trainer(clinic)
        self.trainers[clinic].set_notes(texts, label_indices)
        self.assignments.setdefault(clinic, {})
        self._served.setdefault(clinic, {})

    def run_round(self, is_last: bool = False, fits_personal_parts: bool = True) -> None:
        """With a stateless fit, only rounds that are scored or that confirm a split need personal parts."""
        self.round_number += 1
        draws = dict(zip(self.trainers, self._generator.random(len(self.trainers)), strict=True))
        live = [clinic for clinic, draw in draws.items() if draw >= self.settings.paused_fraction]
        late = [clinic for clinic, draw in draws.items() if draw < self.settings.paused_fraction / 2]
        usage = {clinic: self.trainers[clinic].count_usage(self.shared) for clinic in live}
        requests = self.matcher.create_requests(self.round_number, self.cohorts, usage)

        assigned = self._assign_experts([*live, *late])
        contributions = self._train_experts({clinic: assigned[clinic] for clinic in live}, self._late)
        self._late = self._train_experts({clinic: assigned[clinic] for clinic in late}, {})
        self._update_shared(live)
        for lineage, entries in contributions.items():
            if self._is_masked and len({entry.clinic for entry in entries}) < MIN_TERM_COUNT:
                self._late[lineage] += entries
            else:
                self._merge_contributions(lineage, entries)

        reports = {}
        for clinic in self.trainers:
            if clinic not in usage and not is_last:
                continue
            for expert in self.lineages:
                self._refresh_expert(clinic, expert)
            request = requests.get(clinic, MatchRequest())
            if fits_personal_parts or request.candidates:
                self.trainers[clinic].personalise_model(
                    self.round_number, self.shared, self._create_loader(clinic)
                )
            if clinic in usage:
                reports[clinic] = self._create_report(clinic, request)
        for change in self.matcher.decide_changes(self.round_number, self.cohorts, reports):
            self._apply_change(change)

    def predict_texts(self, clinic: str, texts: Sequence[Note]) -> Vector:
        """Return the probabilities that `clinic` serves now."""
        return self.answer_texts(clinic, texts).probabilities

    def answer_texts(self, clinic: str, texts: Sequence[Note]) -> Predictions:
        """Return the answers and abstentions that `clinic` serves now. Does not alter the network."""
        trainer, served, cohorts = self.trainers[clinic], self._served[clinic], self.cohorts
        experts = {
            e: (served.get(e) or self._heads[cohorts.get_lineage(clinic, e)]).tensors for e in self.lineages
        }
        batch = trainer.route_texts(texts, self.shared)
        return compute_predictions(trainer, texts, batch, self.shared, experts, {})

    def export_experts(self) -> dict[int, Tensors]:
        """Return the head of each expert's largest lineage, by members that use the expert."""
        sizes = Counter(
            self.cohorts.get_lineage(clinic, expert)
            for clinic, trainer in self.trainers.items()
            for expert in trainer.count_usage(self.shared)
        )
        return {
            expert: self._heads[max(lineages, key=lambda lineage: sizes[lineage])].tensors
            for expert, lineages in self.lineages.items()
        }

    def _create_version(self, expert: int) -> _Version:
        tensors = self.model.create_initial_weights(expert)
        if tensors is None:
            raise ValueError(f"model {self.model.spec.name!r} has no initial weights for expert {expert}")
        layout = self._layout.get_layout(expert)
        file = layout.build_file(tensors)
        return _Version(file, layout.view_tensors(file))

    def _create_loader(self, clinic: str) -> ExpertLoader:
        def load_expert(expert: int) -> Tensors:
            if expert not in self._served[clinic]:
                self._refresh_expert(clinic, expert)
            return self._served[clinic][expert].tensors

        return load_expert

    def _refresh_expert(self, clinic: str, expert: int) -> None:
        head = self._heads[self.cohorts.get_lineage(clinic, expert)]
        served = self._served[clinic].get(expert)
        step_count = head.merge_count - (served.merge_count if served else 0)
        self.peer_bytes += min(step_count * self._codec.typical_size, len(head.package))
        self._served[clinic][expert] = head

    def _assign_experts(self, clinics: Sequence[str]) -> dict[str, list[int]]:
        """Return each clinic's selected experts, without those whose lineage would have too few authors."""

        def select_experts(round_number: int) -> dict[str, list[int]]:
            return {c: sorted(self.trainers[c].select_experts(round_number, self.shared)) for c in clinics}

        selections = select_experts(self.round_number)
        if not self._is_masked:
            return selections
        # The coordinator omits a lineage by the last round's forecasts. A clinic without one may select any.
        forecasts = {clinic: self._forecasts.get(clinic, list(self.lineages)) for clinic in clinics}
        admitted = self._find_admitted_lineages(forecasts) & self._find_admitted_lineages(selections)
        self._forecasts = select_experts(self.round_number + 1)
        return {
            clinic: [expert for expert in experts if self.cohorts.get_lineage(clinic, expert) in admitted]
            for clinic, experts in selections.items()
        }

    def _find_admitted_lineages(self, selections: Mapping[str, Sequence[int]]) -> set[int]:
        authors = defaultdict(set, {key: {e.clinic for e in entries} for key, entries in self._late.items()})
        for clinic, experts in selections.items():
            for expert in experts:
                authors[self.cohorts.get_lineage(clinic, expert)].add(clinic)
        min_count = get_min_author_count(len(self.trainers))
        return {lineage for lineage, clinics in authors.items() if len(clinics) >= min_count}

    def _train_experts(
        self, selections: Mapping[str, Sequence[int]], carried: Mapping[int, list[_Contribution]]
    ) -> dict[int, list[_Contribution]]:
        for clinic, experts in selections.items():
            for expert in experts:
                self._refresh_expert(clinic, expert)

        def train_clinic(clinic: str) -> list[_Contribution]:
            trainer, loader = self.trainers[clinic], self._create_loader(clinic)
            updates = trainer.train_experts(self.round_number, self.shared, selections[clinic], loader)
            return [self._encode_update(clinic, update, loader(update.expert)) for update in updates]

        contributions = defaultdict(list, carried)
        for entry in chain.from_iterable(self._map_clinics(train_clinic, selections)):
            contributions[self.cohorts.get_lineage(entry.clinic, entry.expert)].append(entry)
            self.peer_bytes += _HOLDER_COUNT * len(entry.blob)
        return contributions

    def _encode_update(self, clinic: str, update: ExpertUpdate, weights: Tensors) -> _Contribution:
        expert, delta = update.expert, update.delta
        if self._codec.has_coordinates:
            delta = project_delta(self.model.spec, expert, weights, delta)
        noise_seed = self._create_noise_seed(clinic, expert) if self._is_masked else b""
        blob = self._codec.encode_delta(delta, expert, get_generation(weights), noise_seed=noise_seed)
        return _Contribution(clinic, expert, blob, update.example_count, self.round_number)

    def _create_noise_seed(self, clinic: str, expert: int) -> bytes:
        return f"{self.settings.seed}/{self.round_number}/{clinic}/{expert}".encode()

    def _update_shared(self, live: Sequence[str]) -> None:
        number, layout = self.round_number, self._layout.shared
        sample_size = min(self.aggregator.get_sample_size(number, self.shared), len(live))
        sample = [live[i] for i in sorted(self._generator.choice(len(live), sample_size, replace=False))]
        updates = [
            randomise_shared_update(self.trainers[clinic], update, self._create_noise_seed(clinic, SHARED))
            for clinic in sample
            if (
                update := self.trainers[clinic].train_shared(number, self.shared, self._create_loader(clinic))
            )
        ]
        if updates:
            tensors = aggregate_updates(self.aggregator, number, self.shared, updates)
            self.shared = layout.view_tensors(layout.build_file(tensors))
            self.peer_bytes += len(self.trainers) * layout.file_size

    def _merge_contributions(self, lineage: int, entries: Sequence[_Contribution]) -> None:
        codec, parent, expert = self._codec, self._heads[lineage], entries[0].expert
        inputs = [
            MergeInput(
                entry.clinic,
                entry.example_count,
                codec.measure_norm(entry.blob, expert),
                self.round_number - entry.round_number,
            )
            for entry in entries
        ]
        network_history = summarise_histories(head.norm_history for head in self._heads.values())
        context = NormContext(
            parent.norm_history, network_history, codec.layout.element_count, True, len(self.trainers)
        )
        values = []
        for entry, coefficient in zip(entries, self.settings.merge_rule(inputs, context), strict=True):
            values.append(coefficient.value)
            self.clip_counts[entry.clinic] += coefficient.clip_factor < 1
        if self._is_masked:
            # All contributions form one batch, and each has the smallest unit that holds its norm.
            norms = [item.norm for item in inputs]
            units = [max(norm / MAX_INTEGER_NORM, MIN_UNIT) for norm in norms]
            values = limit_coefficients([item.clinic for item in inputs], values, units, norms)
        terms = [(entry.blob, value) for entry, value in zip(entries, values, strict=True)]
        codec.add_contributions(total := codec.create_sum(), terms)
        fold_interval = choose_fold_interval(self.model.spec) if codec.has_coordinates else 0
        folds = bool(fold_interval) and (parent.merge_count + 1) % fold_interval == 0
        merged = self._packages.advance_version(expert, parent.package, total, parent.remainders, folds)
        self._heads[lineage] = _Version(
            merged.package,
            VersionTensors(codec.layout.view_tensors(merged.weights), read_generation(merged.package)),
            (merged.remainder,) if merged.remainder else (),
            parent.merge_count + 1,
            advance_history(inputs, context),
        )

    def _create_report(self, clinic: str, request: MatchRequest) -> MatchReport:
        trainer = self.trainers[clinic]
        loader = self._create_loader(clinic)
        report = MatchReport()
        if request.signature_request:
            signatures = trainer.compute_signatures(self.shared, loader)
            report = create_signature_report(signatures, request.signature_request, self.model.spec)
        scores: dict[int, dict[int, HeldOutScore]] = defaultdict(dict)
        for expert, lineages in (request.candidates or {}).items():
            for lineage in lineages:
                head = self._heads[lineage]
                scores[expert][lineage] = trainer.score_expert(expert, self.shared, head.tensors)
                if head is not self._served[clinic].get(expert):
                    self.peer_bytes += len(head.package)
        # A clinic scores in the background, so the scores arrive with its next report.
        report = msgspec.structs.replace(report, scores=self._unreported_scores.get(clinic, {}))
        self._unreported_scores[clinic] = dict(scores)
        return report

    def _apply_change(self, change: Split | Move) -> None:
        """Raises ValueError on a change that the ledger would refuse."""
        expert, lineages = change.expert, self.lineages[change.expert]
        sources = {self.cohorts.get_lineage(clinic, expert) for clinic in change.clinics}
        if isinstance(change, Split):
            if sources != {change.source}:
                raise ValueError(f"{change} names clinics on lineages {sources}")
            destination = len(self._heads)
            lineages[destination] = self.round_number
            self._heads[destination] = self._heads[change.source]
        elif (destination := change.destination) not in lineages or not sources or destination in sources:
            raise ValueError(f"{change} names a closed lineage, no clinic, or a clinic that is already on it")
        for clinic in change.clinics:
            self.assignments[clinic][expert] = destination
            if destination == expert:
                del self.assignments[clinic][expert]
            if expert in self._served[clinic]:
                self._served[clinic][expert] = self._heads[destination]
                self.peer_bytes += len(self._heads[destination].package)
        for source in sources - {expert}:
            if not any(assignments.get(expert) == source for assignments in self.assignments.values()):
                del lineages[source]
                self._late.pop(source, None)
