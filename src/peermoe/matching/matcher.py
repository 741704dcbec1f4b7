"""The matching strategies: signatures propose cohorts, and held-out notes confirm them."""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.errors import InputError
from peermoe.matching.confirmation import SplitConfirmation
from peermoe.matching.mixture import Mixture, partition_groups
from peermoe.matching.profiles import encode_profiles, stack_group_scores
from peermoe.matching.protocol import (
    Cohorts,
    Matcher,
    MatchReport,
    MatchRequest,
    Move,
    SignatureField,
    SignatureRequest,
    Split,
)
from peermoe.matching.reconcile import reconcile_partition
from peermoe.matching.signatures import SignatureTable, stack_signatures
from peermoe.model.protocol import ModelSpec, Vector

_FIRST_SIGNATURE_ROUND: Final = 6
_INTERVAL: Final = 4
_ESTABLISHED_AGE: Final = 40
# In standard deviations of the chi-square statistic. Separating two groups takes more evidence than
# keeping them separate.
_SPLIT_THRESHOLD: Final = 5.0
_JOIN_THRESHOLD: Final = 2.0
# With fewer of the live clinics reporting, a fit could dissolve a group whose members are absent.
_MIN_REPORTING_FRACTION: Final = 0.5


@dataclass(frozen=True)
class _Strategy:
    field: SignatureField | None
    confirms_splits: bool = True
    shuffles_clinics: bool = False


# journal/matching.md has the measurements behind the comments.
_STRATEGIES: Final = {
    "residual": _Strategy("residual"),
    # Saves the downloads of scored heads, but cannot undo a split without a gain. For very slow links.
    "residual-unconfirmed": _Strategy("residual", confirms_splits=False),
    # Never splits, and sends no signature. As accurate only if all clinics label alike.
    "usage": _Strategy(None, confirms_splits=False),
    # FedMoE-DA's signal. It sees different notes but not different labelling, so it is for sites that differ
    # in language or note format.
    "proxy": _Strategy("proxy"),
    # The control for benchmarks: the cohort sizes of "residual", with arbitrary members.
    "random": _Strategy("residual", confirms_splits=False, shuffles_clinics=True),
}
STRATEGIES: Final = tuple(_STRATEGIES)
DEFAULT_STRATEGY: Final = "residual"


class SignatureMatcher:
    """Refits the groups from scratch and reconciles the ledger's cohorts with them, so a restart is safe."""

    def __init__(self, strategy: _Strategy, expert_count: int) -> None:
        self._strategy = strategy
        self._expert_count = expert_count
        self._confirmation = SplitConfirmation()
        self._live_clinic_count = 0
        # The last fit: the request that publishes it, and each clinic's group.
        self._request = SignatureRequest(strategy.field) if strategy.field else None
        self._groups: dict[str, int] = {}

    def create_requests(
        self, round_number: int, cohorts: Cohorts, usage: Mapping[str, Mapping[int, int]]
    ) -> dict[str, MatchRequest]:
        self._live_clinic_count = len(usage)
        if self._strategy.field is None or round_number < _FIRST_SIGNATURE_ROUND:
            return {}
        phase = (round_number - _FIRST_SIGNATURE_ROUND) % _INTERVAL
        if phase == 0:
            return dict.fromkeys(usage, MatchRequest(self._request))
        if phase == _INTERVAL - 1 and self._strategy.confirms_splits:
            candidates = self._confirmation.select_candidates(round_number, cohorts, usage)
            return {clinic: MatchRequest(candidates=values) for clinic, values in candidates.items()}
        return {}

    def decide_changes(
        self, round_number: int, cohorts: Cohorts, reports: Mapping[str, MatchReport]
    ) -> list[Split | Move]:
        if self._strategy.field is None:
            return []
        rejoins = self._confirmation.decide_rejoins(round_number, cohorts, reports)
        table = stack_signatures(reports, self._strategy.field, self._expert_count)
        if table is None or len(table.clinics) < _MIN_REPORTING_FRACTION * self._live_clinic_count:
            return list(rejoins)
        # A fit replaces earlier proposals, so it repeats the rejoins that have not committed.
        rejoins = self._confirmation.list_pending_rejoins(round_number, cohorts)
        return [*self._regroup_clinics(round_number, cohorts, table, reports), *rejoins]

    def _regroup_clinics(
        self, round_number: int, cohorts: Cohorts, table: SignatureTable, reports: Mapping[str, MatchReport]
    ) -> list[Split | Move]:
        mixture = Mixture(table)
        ages = [
            round_number - created_round
            for expert, lineages in cohorts.lineages.items()
            for lineage, created_round in lineages.items()
            if lineage != expert
        ]
        probabilities = mixture.fit_groups(is_established=max(ages, default=0) >= _ESTABLISHED_AGE)
        groups = self._assign_groups(table, probabilities, reports)
        memberships = np.eye(groups.max() + 1, dtype=np.float32)[groups]
        assert self._request
        self._request = SignatureRequest(
            self._request.field, memberships.shape[1], encode_profiles(table, memberships)
        )
        self._groups = dict(zip(table.clinics, groups.tolist(), strict=True))
        sums, totals = mixture.compute_group_sums(memberships)
        user_counts = memberships.T @ (table.weights > 0)
        clinics = table.clinics
        if self._strategy.shuffles_clinics:
            clinics = sorted(clinics, key=lambda clinic: hashlib.sha256(clinic.encode()).digest())
        changes = []
        for expert in np.flatnonzero(table.weights.any(axis=0)).tolist():
            lineages = {clinic: cohorts.get_lineage(clinic, expert) for clinic in clinics}
            thresholds = _compute_thresholds(memberships, np.array(list(lineages.values())))
            thresholds = (
                mixture.dimensions[expert] + thresholds * np.sqrt(2 * mixture.dimensions[expert]) + 1e-3
            )
            parts = partition_groups(sums[:, expert], totals[:, expert], thresholds)
            parts.sort(key=lambda part: -user_counts[part, expert].sum())
            excluded = self._confirmation.get_excluded_clinics(expert, round_number)
            members = [[clinics[row] for row in np.flatnonzero(np.isin(groups, part))] for part in parts]
            members = [[clinic for clinic in part if clinic not in excluded] for part in members]
            changes += reconcile_partition(expert, members, lineages)
        return changes

    def _assign_groups(
        self, table: SignatureTable, probabilities: Vector, reports: Mapping[str, MatchReport]
    ) -> NDArray[np.intp]:
        """Add the clinics' scores of the previous groups to the new groups that have the same members."""
        scores = np.log(probabilities + 1e-20)
        if self._request and self._request.profiles:
            previous = np.array([self._groups.get(clinic, -1) for clinic in table.clinics])
            overlaps = probabilities.T @ (previous[:, None] == np.arange(self._request.group_count))
            scores += stack_group_scores(reports, table.clinics, self._request.group_count)[
                :, overlaps.argmax(axis=1)
            ]
        # A group that lost all its members gets no number.
        return np.unique(scores.argmax(axis=1), return_inverse=True)[1]


def _compute_thresholds(memberships: NDArray[np.float32], lineages: NDArray[np.intp]) -> NDArray[np.float32]:
    """Return the threshold for each pair of groups, by whether they mostly share a lineage now."""
    main_lineages = (memberships.T @ (lineages[:, None] == np.unique(lineages))).argmax(axis=1)
    is_shared = main_lineages[:, None] == main_lineages
    return np.where(is_shared, _SPLIT_THRESHOLD, _JOIN_THRESHOLD).astype(np.float32)


def create_matcher(strategy: str, spec: ModelSpec) -> Matcher:
    if strategy not in _STRATEGIES:
        raise InputError(f"unknown matching strategy {strategy!r}; choose one of {', '.join(STRATEGIES)}")
    return SignatureMatcher(_STRATEGIES[strategy], spec.expert_count)
