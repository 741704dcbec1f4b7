"""Keeps the channel `latest` at the installed versions: builds each bundle, and then swaps one reference.

Training and relays read the installed versions. Clients and the coordinator learn only of the bundle's.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Protocol

from peermoe.clinic.context import ClinicContext, report_refusal
from peermoe.clinic.local_spec import list_equivalent_model_ids
from peermoe.clinic.personal_parts import Fit, PersonalParts
from peermoe.clinic.training import Training
from peermoe.durations import DEFERRAL_S, HTTP_TIMEOUT_S, OPERATION_TIMEOUT_S, POLL_S
from peermoe.errors import RefusalError
from peermoe.ledger.models import compute_model_id
from peermoe.ledger.records import format_expert
from peermoe.model.personalisation import encode_personal_parts
from peermoe.model.protocol import FROZEN
from peermoe.model.registry import BUILTIN_MODEL
from peermoe.protocol.control import Head, Served
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.timeouts import Timer
from peermoe.serving.bundle import Bundle, find_initial_experts
from peermoe.serving.local_model import LocalModel
from peermoe.serving.stored_bundle import BUNDLE_FILE_NAME, StoredBundle, read_stored_bundle
from peermoe.serving.version_bounds import BoundsRecorder
from peermoe.serving.versions import ServedVersion, StoredVersion, Versions
from peermoe.serving.weights import WeightStore
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.cached_record import encode_record

# In periods of DEFERRAL_S. It bounds the age of the bundle that a crash leaves for `export --offline`.
_MAX_STORED_AGE = 12
# Quick rounds shorten that, because a restart downloads every version since the stored ones before it trains.
_MAX_STORED_ROUND_COUNT, _MIN_STORED_AGE = 4, 3
_MAX_RETRY_DELAY_S = 60.0
_STORE_NICENESS = 10
# A fit that takes over POLL_S starts once no version has arrived for this share of its duration. See
# journal/served-bundle.md.
_QUIET_SHARE = 0.2
# A small network's heads arrive one by one, and those within this time share a fit.
_BATCH_DELAY_S = 0.1


class BundleMirror(Protocol):
    async def stage_bundle(self, bundle: Bundle) -> None: ...

    def guard_switch(self, bundle: Bundle | None) -> contextlib.AbstractContextManager[None]: ...


class LatestChannel:
    """Only `select_bundle` may be called from another thread."""

    def __init__(
        self,
        context: ClinicContext,
        model: LocalModel,
        weights: WeightStore,
        training: Training,
        bounds: BoundsRecorder,
        directory: CacheDirectory,
    ) -> None:
        # None until every expert is installed and fitted, and again during a rollback.
        self.bundle: Bundle | None = None
        # The bundle's. Without one, they follow the installed versions, for reads of single experts.
        self.versions: Versions = {}
        # Whether this process has served a bundle.
        self.is_caught_up = False
        # The last closed round whose heads are all served.
        self.current_round = 0
        self.mirror: BundleMirror | None = None
        self._context = context
        self._model = model
        self._weights = weights
        self._training = training
        self._bounds = bounds
        self._directory = directory
        self._loop = asyncio.get_running_loop()
        self._changed = model.changed
        self._worker = context.environment.create_worker("bundle-store", 1, _STORE_NICENESS)
        self._parts = PersonalParts(context, training)
        # That of `bundle`, or before the first one that of the previous process.
        self._fit: Fit | None = None
        self._model_id = compute_model_id(context.genesis)
        self._stored = read_stored_bundle(
            directory, context.genesis.network, list_equivalent_model_ids(context.genesis)
        )
        self._saved_bundle: Bundle | None = None
        # Of the last build.
        self._error: RefusalError | None = None
        self._started_count = self._finished_count = self._waiter_count = 0
        self._are_merges_pending = False
        weights.pin_versions(self._stored.versions if self._stored else {})
        context.tasks.start_service(self._follow_versions())
        context.tasks.start_service(self._save_bundles())

    async def restore_fit(self) -> None:
        """Call this before the notes are read."""
        if self._stored and self._stored.fitted_digests:
            with report_refusal(self._context.link):
                self._fit = await self._parts.restore_fit(self._stored)

    def expire_provisional_fit(self) -> None:
        """Call this once the trainer's caches are filled, with which it fits exactly."""
        if self._fit and self._fit.is_provisional:
            self._fit = self._fit._replace(is_expired=True)
            self._changed.notify_waiters()

    def handle_heads(self, heads: Iterable[Head]) -> None:
        model, rollback_count = self._model, self._model.get_rollback_count()
        model.handle_heads(heads)
        # A new process learns of a rollback by comparing the heads with its disk.
        is_disk_withdrawn = self._stored is not None and model.is_rolled_back(self._stored.versions)
        if is_disk_withdrawn or rollback_count != model.get_rollback_count():
            self._stored = self._fit = None
            self._switch_bundle(None, self.versions)
            self._context.tasks.start_task(
                self._worker.run_function(self._directory.delete_file, BUNDLE_FILE_NAME)
            )

    def set_merges_pending(self, is_pending: bool) -> None:
        self._are_merges_pending = is_pending
        self._changed.notify_waiters()

    # Readers

    @property
    def has_stored_bundle(self) -> bool:
        """False once a rollback has withdrawn it."""
        return self._stored is not None

    def get_bundle(self) -> Bundle:
        """Raises RefusalError."""
        if bundle := self.bundle:
            return bundle
        self._model.check_readable()
        cause = f": {self._error}" if self._error else ""
        raise RefusalError("catching_up", f"this clinic has not fitted its personal parts yet{cause}")

    async def select_bundle(self, min_versions: Mapping[int, int]) -> Bundle:
        """For a prediction, which waits only if the served bundle cannot answer it. Raises RefusalError."""
        if (bundle := self.bundle) and bundle.has_versions(min_versions):
            return bundle
        is_rolling_back = self.is_caught_up and bundle is None
        timeout_s = OPERATION_TIMEOUT_S if is_rolling_back else POLL_S
        return await run_on_loop(self._loop, self.wait_for_bundle(min_versions, timeout_s))

    async def wait_for_bundle(self, min_versions: Mapping[int, int], timeout_s: float) -> Bundle:
        """`timeout_s` limits the wait for the fit. Raises RefusalError."""
        await self._model.wait_until_readable(min_versions)
        await self._wait_for_build(lambda: self.bundle and self.bundle.has_versions(min_versions), timeout_s)
        bundle = self.get_bundle()
        for expert, min_version in min_versions.items():
            self._check_version(expert, min_version)
        return bundle

    async def read_version(self, expert: int, min_version: int) -> ServedVersion:
        """Wait for the download of `min_version`, and for its fit. Raises RefusalError."""
        await self._model.wait_for_versions({expert: max(min_version, 0)})
        await self._wait_for_build(lambda: self._has_version(expert, min_version), OPERATION_TIMEOUT_S)
        self._check_version(expert, min_version)
        return self.versions[expert]

    async def refresh_bundle(self) -> Bundle | None:
        """Return the bundle once it has the versions and the notes of this moment, or a build has failed."""
        started_count = self._started_count
        await self._wait_for_build(lambda: self._finished_count > started_count or not self._is_outdated())
        return self.bundle

    async def _wait_for_build(self, is_built: Callable[[], object], timeout_s: float | None = None) -> None:
        if is_built():
            return
        self._waiter_count += 1
        self._changed.notify_waiters()
        try:
            await self._changed.wait_until(lambda: is_built() or self._error, timeout_s)
        finally:
            self._waiter_count -= 1

    def _has_version(self, expert: int, min_version: int) -> bool:
        return expert in self.versions and self.versions[expert].version >= min_version

    def _check_version(self, expert: int, min_version: int) -> None:
        if not self._has_version(expert, min_version):
            subject = f"version {min_version} of expert {format_expert(expert)}"
            cause = f": {self._error}" if self._error else ""
            raise RefusalError("catching_up", f"the personal parts are not fitted to {subject} yet{cause}")

    # The builder

    def _list_next_versions(self) -> Versions:
        """Any thread may call it. An expert that is being downloaded again keeps its last version."""
        return {**self.versions, **self._weights.list_versions()}

    def _is_complete(self, versions: Versions) -> bool:
        return self._model.is_readable and len(versions) == len(self._model.experts)

    def _is_outdated(self) -> bool:
        if not _are_equal(self._list_next_versions(), self.versions):
            return True
        return self._is_complete(self.versions) and not (
            self.bundle and self._parts.find_fit(self._fit, self.versions)
        )

    def _is_urgent(self) -> bool:
        """A fit that nobody waits for would be outdated by the next download, and would delay its fit."""
        return self._model.has_urgent_report or not self._may_postpone()

    def _has_all_merges(self) -> bool:
        return not (self._are_merges_pending or self._model.has_stale_round_experts)

    def _has_most_changed(self) -> bool:
        """Few heads can then be left to share the fit."""
        versions = self._list_next_versions()
        return 2 * sum(item is not self.versions.get(e) for e, item in versions.items()) > len(versions)

    def _may_postpone(self) -> bool:
        """Whether the next bundle needs a fit, for which no request waits."""
        is_awaited = self._waiter_count or self.bundle is None
        return not (is_awaited or self._parts.find_fit(self._fit, self._list_next_versions()))

    async def _wait_for_further_versions(self) -> None:
        """A version that arrives just after the start of a slow fit would cost a whole further one."""

        def is_interrupted() -> bool:
            return self._have_inputs_changed(*inputs) or self._waiter_count > 0

        duration_s = self._parts.fit_duration_s
        deadline = self._loop.time() + duration_s
        while duration_s > POLL_S and self._loop.time() < deadline and self._may_postpone():
            self._model.start_deferred_downloads()
            inputs = self._list_next_versions(), self._training.adopted
            if not await self._changed.wait_until(is_interrupted, _QUIET_SHARE * duration_s):
                return

    async def _follow_versions(self) -> None:
        model, delay_s = self._model, POLL_S
        while True:
            await self._changed.wait_until(lambda: model.report or self._is_outdated())
            if self._are_merges_pending:
                await self._changed.wait_until(
                    lambda: self._has_all_merges() or not self._may_postpone(), POLL_S
                )
            await self._changed.wait_until(lambda: self._is_urgent() or not model.has_stale_experts, POLL_S)
            await self._changed.wait_until(
                lambda: self._is_urgent() or self._has_most_changed(), _BATCH_DELAY_S
            )
            await self._wait_for_further_versions()
            inputs, previous_error = (self._list_next_versions(), self._training.adopted), self._error
            self._error, self._started_count = None, self._started_count + 1
            timer = Timer(HTTP_TIMEOUT_S, self._report_late_fit)
            try:
                await self._build_bundle()
                delay_s = POLL_S
            except RefusalError as error:
                self._error = error
                # The round must not wait for versions that this clinic cannot serve.
                for expert in model.round_experts[:1] if model.has_urgent_report else ():
                    model.on_failure(expert)
                # A fit that waits for the exports fails after every download.
                if not (previous_error and previous_error.code == error.code == "bad_export"):
                    self._context.link.report_problem(error.code, str(error))
            finally:
                timer.cancel()
            self._finished_count += 1
            self._changed.notify_waiters()
            if self._error:
                await self._changed.wait_until(partial(self._have_inputs_changed, *inputs), delay_s)
                delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)

    def _report_late_fit(self) -> None:
        """The watchdog has no deadline until a round opens, and a paused network opens none."""
        if self._training.watchdog.deadline_s is None:
            message = f"the personal parts are not fitted after {HTTP_TIMEOUT_S:g} s"
            self._context.link.report_problem("trainer_overdue", message)

    def _have_inputs_changed(self, versions: Versions, notes: object) -> bool:
        return notes is not self._training.adopted or not _are_equal(self._list_next_versions(), versions)

    async def _build_bundle(self) -> None:
        model = self._model
        report, rollback_count = model.report, model.get_rollback_count()
        is_complete = self._is_complete(versions := self._list_next_versions())
        if self.bundle is None:
            await self._bounds.record_versions(versions)
            self._switch_bundle(None, versions)
        if is_complete:
            versions, fit = await self._fit_versions(versions)
            if not (self.bundle and fit is self._fit and _are_equal(versions, self.versions)):
                spec = self._context.genesis.model
                initial_experts = find_initial_experts(versions, self._context.genesis.initial_digests)
                is_inline = spec.name == BUILTIN_MODEL and self._weights.has_small_experts
                bundle = Bundle(spec, versions, fit.predictor, fit.personal, initial_experts, None, is_inline)
                await self._bounds.record_versions(versions)
                if self.mirror:
                    await self.mirror.stage_bundle(bundle)
                if rollback_count != model.get_rollback_count():
                    return
                if self.bundle is None:
                    # After a rollback, `export --offline` waits for the restored weights.
                    self._context.tasks.start_task(self._save_in_background())
                self._fit, self.is_caught_up = fit, True
                self._switch_bundle(bundle, versions)
        self._send_report(report)

    async def _fit_versions(self, versions: Versions) -> tuple[Versions, Fit]:
        """A new fit takes the versions that are installed when it starts. Raises RefusalError."""
        model = self._model
        if FROZEN in versions:
            versions = await self._context.worker.run_function(model.add_frozen_tensors, versions)
        # After a restart, the stored fit answers while it is repeated on the current notes.
        if fit := self._parts.find_fit(self._fit, versions, checks_notes=self.bundle is not None):
            return versions, fit
        had_notes = bool(self._fit and self._fit.has_notes)
        return await self._parts.fit_versions(
            lambda: model.add_frozen_tensors(self._list_next_versions()),
            model.current_round if had_notes else None,
            requires_notes=had_notes and self.bundle is not None,
        )

    def _switch_bundle(self, bundle: Bundle | None, versions: Versions) -> None:
        with self.mirror.guard_switch(bundle) if self.mirror else contextlib.nullcontext():
            self.bundle, self.versions = bundle, versions
        self._weights.evict_other_versions(versions)
        self._changed.notify_waiters()

    def _send_report(self, report: Served | None) -> None:
        """`report` was due before the served versions were listed, so they include all that it names."""
        model = self._model
        if _are_equal(self._list_next_versions(), self.versions) and (self.bundle or not model.is_readable):
            report = model.report
        if report:
            self.current_round = report.current_round or self.current_round
            model.send_report(report)

    # The stored bundle

    async def _save_bundles(self) -> None:
        """Write once the bundle has stopped changing between rounds, otherwise periodically, and at exit."""
        try:
            age = stored_round = 0
            while True:
                bundle = self.bundle
                await asyncio.sleep(DEFERRAL_S)
                age = age + 1 if self._weights.unsaved_experts or self.bundle is not self._saved_bundle else 0
                # The files of a whole model would delay the fsyncs of the round's contributions.
                is_settled = bundle is self.bundle and not self._model.is_round_open
                is_behind = self._model.closed_round_count - stored_round >= _MAX_STORED_ROUND_COUNT
                if age and (is_settled or age >= (_MIN_STORED_AGE if is_behind else _MAX_STORED_AGE)):
                    age, stored_round = 0, self._model.closed_round_count
                    await self._save_in_background()
        except asyncio.CancelledError:
            self._save_bundle(self.bundle, self._describe_bundle())
            raise

    async def _save_in_background(self) -> None:
        await self._worker.run_function(self._save_bundle, self.bundle, self._describe_bundle())

    def _describe_bundle(self) -> StoredBundle | None:
        if not (self.bundle and self._fit):
            return None
        fit, ingestion = self._fit, self._training.ingestion
        self._stored = StoredBundle(
            self._context.genesis.network,
            {e: StoredVersion(*served[:3], served.blob_digest) for e, served in self.versions.items()},
            dict(fit.digests),
            encode_personal_parts(fit.personal),
            fit.has_notes,
            ingestion.directory_inode,
            ingestion.link_inodes,
            self._model_id,
        )
        return self._stored

    def _save_bundle(self, bundle: Bundle | None, stored: StoredBundle | None) -> None:
        """A full disk leaves the previous bundle."""
        for expert in list(self._weights.unsaved_experts):
            self._weights.save_expert(expert)
        if bundle and stored:
            with contextlib.suppress(OSError, RefusalError), self._weights.save_versions(bundle.versions):
                self._directory.write_file(BUNDLE_FILE_NAME, encode_record(stored))
                self._saved_bundle = bundle


def _are_equal(first: Versions, second: Versions) -> bool:
    """A package that was downloaded again has another loader. Frozen tensors make no difference."""
    return len(first) == len(second) and all(item[:4] == second.get(e, ())[:4] for e, item in first.items())
