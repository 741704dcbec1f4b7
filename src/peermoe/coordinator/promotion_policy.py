"""Creates a release on a schedule, and promotes it if it passes the comparison: first to a few clinics.

A trial follows from the ledger's releases and promotions, so a standby continues it.
"""

import asyncio
import logging
import time
from collections.abc import Sequence
from typing import Final

from peermoe.config import PromotionConfig
from peermoe.coordinator.core import events
from peermoe.coordinator.fleet_evaluation import compare_releases
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.ledger.models import find_model
from peermoe.ledger.promotions import POLICY_ACTOR, format_scheduled_name
from peermoe.ledger.state import LedgerState

logger = logging.getLogger(__name__)

# Of its releases, besides the promoted ones. An operator can return to them.
_KEPT_COUNT: Final = 4
_COMPARISON_TIMEOUT_S: Final = 600.0


class PromotionPolicy:
    def __init__(self, service: CoordinatorService, config: PromotionConfig) -> None:
        self._service = service
        self._config = config
        # Created by this process, and not compared yet. An older one may precede an operator's decision.
        self._candidate = ""
        # When this process last promoted a release to the first clinics.
        self._trial_started_at = 0.0

    async def run_schedule(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            try:
                await self.advance_schedule(time.time())
            except RefusalError as error:
                logger.debug("the promotion policy waits: %s", error)

    async def advance_schedule(self, now: float) -> None:
        """Take at most one step. Raises RefusalError."""
        state, config = self._service.get_view().state, self._config
        index, releases = state.promotions, state.releases.by_name
        names = [name for name, release in releases.items() if name == format_scheduled_name(release.round)]
        # The first promotion is an operator's, and so is the end of a promotion for single clinics.
        if state.is_paused or not index.default:
            return
        is_trial = bool(trial_names := index.list_releases() - {index.default.release})
        if is_trial and not index.is_last_scheduled:
            return
        name = min(trial_names) if is_trial else [index.default.release, *names][-1]
        due_at = releases[name].created_at + max(config.interval_s, 2 * config.trial_s * is_trial)
        is_withdrawn = releases[name].round <= index.rollback_round
        has_new_round = state.round_number > max(releases[name].round, index.rollback_round)
        if is_trial and is_withdrawn:
            self._end_trial(state, f"a rollback has withdrawn {name}")
        elif is_trial and self._has_trial_ended(state, name, now):
            await self._promote_release(name, (), now)
        elif now >= due_at and has_new_round and not is_trial:
            self._candidate = format_scheduled_name(state.round_number)
            self._send_event(events.ReleaseRequested(self._candidate), "the schedule")
            for old_name in sorted(set(names[:-_KEPT_COUNT]) - index.list_releases()):
                self._send_event(events.ReleaseDeletionRequested(old_name), "it has expired")
        elif now >= due_at and is_trial:
            self._end_trial(state, f"a first clinic has not adopted {name}")
        elif name == self._candidate and not is_withdrawn:
            self._candidate = ""
            await self._promote_release(name, config.first_clinics, now)

    def _has_trial_ended(self, state: LedgerState, name: str, now: float) -> bool:
        started_at = max(state.releases.by_name[name].created_at, self._trial_started_at)
        adoptions = map(state.promotions.adoptions.get, self._config.first_clinics)
        is_adopted = all(adoption and adoption.promotion.release == name for adoption in adoptions)
        return is_adopted and now >= started_at + self._config.trial_s

    async def _promote_release(self, name: str, clinics: Sequence[str], now: float) -> None:
        """Every clinic compares it, before the trial and again after it. Empty `clinics` means all."""
        view = self._service.get_view()
        index = view.state.promotions
        decisions = index.default, dict(index.by_clinic), index.rollback_round
        try:
            _check_inputs(view.state, name)
            absences = await compare_releases(self._service, name, None, _COMPARISON_TIMEOUT_S)
            _check_absences(view.state, name, absences, clinics)
            refusal = None
        except RefusalError as error:
            refusal = error
        core = self._service.get_core()
        if core.view is not view or decisions != (index.default, index.by_clinic, index.rollback_round):
            return
        if view.state.is_paused:
            # It is compared again after the pause.
            self._candidate = name if clinics else ""
            return
        if refusal:
            logger.warning("the policy does not promote %s: %s", name, refusal)
            core.send_event(events.ProblemFound("scheduled_release_refused"))
            if not clinics:
                self._end_trial(view.state, str(refusal))
        else:
            stage = "before" if clinics else "after"
            self._send_event(events.PromotionRequested(name, clinics), f"it is no worse {stage} the trial")
            self._trial_started_at = now

    def _end_trial(self, state: LedgerState, reason: str) -> None:
        index = state.promotions
        assert index.default
        clinics = [name for name, item in index.by_clinic.items() if item.release != index.default.release]
        self._send_event(events.PromotionRequested(index.default.release, clinics), reason[:500])

    def _send_event(self, event: events.OperatorEvent, reason: str) -> None:
        self._service.get_core().send_event(events.Attributed(event, POLICY_ACTOR, reason))


def _check_inputs(state: LedgerState, name: str) -> None:
    """Other labels or columns concern every client, so an operator decides when they go live."""
    assert state.promotions.default
    releases = (state.releases.by_name[key] for key in (name, state.promotions.default.release))
    models = (find_model(state.genesis, release.model_id) for release in releases)
    if len({model and (model.spec.labels, model.spec.get_columns()) for model in models}) > 1:
        raise RefusalError("release_worse", "its labels or columns differ from the approved release's")


def _check_absences(state: LedgerState, name: str, absences: dict[str, str], clinics: Sequence[str]) -> None:
    """Without an operator, a comparison that few clinics have made shows nothing."""
    asked = {c for c in state.list_clinics() if state.promotions.needs_comparison(c, name)}
    missing = [clinic for clinic in clinics if clinic in absences or clinic not in state.list_clinics()]
    if missing or 2 * len(absences) > len(asked):
        subject = f"the first clinic {missing[0]}" if missing else f"{len(absences)} of {len(asked)} clinics"
        raise RefusalError("not_evaluated", f"{subject} did not compare it with the approved release")
