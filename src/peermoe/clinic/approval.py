"""Keeps the channel `approved` at the release that the ledger has promoted for this clinic.

The clinic stores the whole model, has its digest recorded in the ledger, and only then answers with it. So
no disk, whether old, damaged or empty, can make it answer differently under the same version.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress

import msgspec

from peermoe.clinic.context import ClinicContext
from peermoe.clinic.release_loader import ReleaseLoader
from peermoe.clinic.training import Training
from peermoe.data.notes import Notes
from peermoe.durations import HTTP_TIMEOUT_S, POLL_S
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.promotions import Adoption, Promotion
from peermoe.model.evaluation import OutcomeCounts, PairedCounts, count_differences, count_outcomes
from peermoe.model.prediction import Predictions
from peermoe.protocol.answers import Channel
from peermoe.protocol.control import (
    AdoptPromotion,
    Approval,
    ApprovedServed,
    CompareRelease,
    EvaluateRelease,
    ReleaseBlob,
)
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.tasks import Signal
from peermoe.serving.bundle import Bundle
from peermoe.serving.release_store import Manifest, compute_manifest_key, compute_release_key
from peermoe.serving.version_bounds import BoundsRecorder

logger = logging.getLogger(__name__)

# The counts of fewer test notes would reveal single notes' labels.
_MIN_TEST_NOTE_COUNT = 5
# In periods of `file_check_period_s`. Each check reads the personal parts and one expert.
_SCRUB_PERIOD_COUNT = 5


class ApprovedChannel:
    """Only `select_bundle` and `get_default_channel` may be called from another thread."""

    def __init__(
        self, context: ClinicContext, loader: ReleaseLoader, training: Training, bounds: BoundsRecorder
    ) -> None:
        self.served: Bundle | None = None
        self._clinic = context.name
        self._bounds = bounds
        self._loop = asyncio.get_running_loop()
        self._has_joined = False
        # Whether this channel is the default from the start. Only a clinic that answered from `latest` before
        # its first promotion goes on doing so until it has the release.
        self._was_default = False
        self._approval: Approval | None = None
        self.served_manifest: Manifest | None = None
        # The promotion that is ready for its adoption, and the blobs of the last evaluated release.
        self._prepared: tuple[Promotion, Manifest] | None = None
        self._evaluated_blobs: Mapping[int, ReleaseBlob] = {}
        # An adoption, and the notes that have failed to reproduce its personal parts.
        self._failed_refit: tuple[Adoption, Notes | None] | None = None
        self._migration: asyncio.Task[None] | None = None
        self._is_damaged = self._is_update_due = False
        # Serialises the writers of the store.
        self._lock = asyncio.Lock()
        self._changed = Signal()
        self.attach_parts(context, loader, training)

    def attach_parts(self, context: ClinicContext, loader: ReleaseLoader, training: Training) -> None:
        """The channel outlives a replacement of the model, which ends these parts and their tasks."""
        # Encloses each change of `served`.
        self.guard_switch: Callable[[Promotion, Manifest], AbstractContextManager[None]] = lambda *_: (
            nullcontext()
        )
        self._link = context.link
        self._tasks = context.tasks
        self._loader = loader
        self._store = loader.store
        self._run_function = loader.worker.run_function
        self._training = training
        training.scorer.approved = loader.filter_comparable(self.served)
        context.tasks.start_service(self._follow_approvals())
        if period_s := context.environment.file_check_period_s:
            context.tasks.start_service(self._scrub_served_release(_SCRUB_PERIOD_COUNT * period_s))

    @property
    def served_promotion(self) -> Promotion | None:
        return self.served.promotion if self.served else None

    @property
    def is_default_determined(self) -> bool:
        """Whether, from now on, this is the default channel exactly if `served` is set."""
        return self._has_joined and (self.served is not None or not self._was_default)

    def get_default_channel(self) -> Channel | None:
        """Return None until the clinic has joined."""
        if not self._has_joined:
            return None
        return "approved" if self.served or self._was_default else "latest"

    def handle_approval(self, approval: Approval | None) -> None:
        if not self._has_joined:
            previous = self._bounds.previous
            has_served_latest = previous is not None and previous.approved_version is None
            self._was_default = bool(approval and (approval.adoption or not has_served_latest))
            if self._was_default:
                self._bounds.record_approval(0)
        self._approval, self._has_joined = approval, True
        self._report_version()
        self._request_update()
        if self._store.has_undated_manifests and (self._migration is None or self._migration.done()):
            self._migration = self._tasks.start_task(self._migrate_manifests())

    async def select_bundle(self, channel: Channel | None) -> Bundle | None:
        """Return None if the latest model is to answer. Raises RefusalError."""
        if channel == "latest":
            return None
        if self.served:
            return self.served
        if not self._has_joined:
            raise RefusalError(
                "catching_up", f"this clinic has not joined yet ({self._link.describe_wait()})"
            )
        approval = self._approval
        if channel is None and not self._was_default:
            return None
        if approval is None:
            raise RefusalError(
                "not_promoted", "no release is promoted for this clinic; see `peermoe promote`"
            )
        await run_on_loop(self._loop, self._changed.wait_until(lambda: self.served, POLL_S))
        if self.served is None:
            raise self._create_unavailable_error(approval)
        return self.served

    def check_ready(self) -> bool:
        """Return whether this is the default channel. Raises RefusalError if it is, and cannot answer."""
        if self._approval and self._was_default and not self.served:
            raise self._create_unavailable_error(self._approval)
        return self.served is not None

    async def evaluate_release(self, request: EvaluateRelease) -> OutcomeCounts:
        """Score the model that a promotion of the release would serve."""
        notes = await self._read_test_notes()
        predictions = await self._predict_with_release(request.release, notes)
        return count_outcomes(predictions, notes.label_indices, request.urgent_indices)

    async def compare_release(self, request: CompareRelease) -> PairedCounts:
        notes = await self._read_test_notes()
        if (approved := self.served) is None:
            raise RefusalError("not_serving", "this clinic does not serve an approved release yet")
        candidate = await self._predict_with_release(request.release, notes)
        baseline = await self._loader.predict_with_bundle(approved, notes)
        return count_differences(candidate, baseline, notes.label_indices, request.urgent_indices)

    async def _read_test_notes(self) -> Notes:
        await self._training.ingestion.read_exports()
        notes = self._training.ingestion.test_notes
        if notes is None or len(notes.texts) < _MIN_TEST_NOTE_COUNT:
            raise RefusalError("no_test_notes", f"test.csv has fewer than {_MIN_TEST_NOTE_COUNT} notes")
        return notes

    async def _predict_with_release(self, release: str, notes: Notes) -> Predictions:
        async with self._lock:
            self._evaluated_blobs = blobs = await self._loader.fetch_release(release)
            manifest = await self._find_manifest(release, blobs)
            if not (manifest and self._is_approved(release, manifest)):
                manifest = await self._fit_manifest(release, blobs)
            await self._run_function(self._store.write_manifest, manifest, release)
            await self._delete_unused_files()
            return await self._loader.predict_with_manifest(manifest, notes)

    def _create_unavailable_error(self, approval: Approval) -> RefusalError:
        name = approval.promotion.release
        if self._failed_refit and self._failed_refit[0].promotion == approval.promotion:
            return self._create_lost_error(name)
        return RefusalError("catching_up", f"this clinic is still fetching release {name}")

    def _report_version(self) -> None:
        if self.served_promotion:
            self._link.send_message(ApprovedServed(self.served_promotion))

    def _request_update(self, is_damaged: bool = False) -> None:
        self._is_update_due, self._is_damaged = True, self._is_damaged or is_damaged
        self._changed.notify_waiters()

    def _list_open_manifests(self) -> list[Manifest]:
        return list(filter(None, (self.served_manifest, self._prepared[1] if self._prepared else None)))

    def _list_release_manifests(self, release: str) -> list[Manifest]:
        """Return the open manifests of the releases that have or had this name."""
        pairs = [self._prepared] if self._prepared else []
        if self.served_promotion and self.served_manifest:
            pairs.insert(0, (self.served_promotion, self.served_manifest))
        return [manifest for promotion, manifest in pairs if promotion.release == release]

    def _is_approved(self, release: str, manifest: Manifest) -> bool:
        digests = [item.compute_digest() for item in self._list_release_manifests(release)]
        adoption = self._approval.adoption if self._approval else None
        if adoption and adoption.promotion.release == release:
            digests.append(adoption.model_digest)
        # A manifest of format 1 does not record whether it was served.
        return manifest.is_approved or manifest.format_version == 1 or manifest.compute_digest() in digests

    async def _find_manifest(self, release: str, blobs: dict[int, ReleaseBlob]) -> Manifest | None:
        """Call this after the release has been fetched, which updates the loader's `creation_times`."""
        if creation_times := self._loader.creation_times:
            await self._assign_creation_times(creation_times)
        key, created_at = compute_manifest_key(release, blobs), creation_times.get(release)
        candidates = [
            manifest
            for manifest in self._list_release_manifests(release)
            if compute_manifest_key(release, manifest.blobs) == key
            and manifest.matches_creation_time(created_at)
        ]
        stored = await self._run_function(lambda: self._store.find_manifest(key=key, created_at=created_at))
        for manifest in filter(None, (*candidates[:1], stored)):
            if manifest.has_notes or not self._training.is_personalised:
                # Equal weights may be stored as different blobs.
                return msgspec.structs.replace(manifest, blobs=blobs)
        return None

    async def _fit_manifest(self, release: str, blobs: dict[int, ReleaseBlob]) -> Manifest:
        """An approved fit never changes, so only a clinic that does not train makes one without notes."""
        manifest = await self._loader.fit_manifest(release, blobs)
        if self._training.is_personalised and not manifest.has_notes:
            raise RefusalError(
                "bad_export",
                "a release cannot be fitted while the exports have no training notes; add or restore them, "
                "or set `train = false` to serve it without personal parts",
            )
        return msgspec.structs.replace(manifest, created_at=self._loader.creation_times.get(release))

    async def _migrate_manifests(self) -> None:
        """Query the creation times at once, because a name may be reused before the next evaluation."""
        while self._store.has_undated_manifests:
            with suppress(RefusalError):
                async with self._lock:
                    names = [self._approval.promotion.release] if self._approval else []
                    names += await self._run_function(self._store.list_pinned_releases)
                    await self._assign_creation_times(await self._loader.query_creation_times(names))
                return
            await asyncio.sleep(HTTP_TIMEOUT_S)

    async def _assign_creation_times(self, creation_times: Mapping[str, float]) -> None:
        if self._store.has_undated_manifests:
            await self._run_function(self._store.assign_creation_times, creation_times)
        if self.served_promotion and self.served_manifest:
            created_at = creation_times.get(self.served_promotion.release)
            self.served_manifest = self.served_manifest.assign_creation_time(created_at)
        if self._prepared:
            promotion, manifest = self._prepared
            self._prepared = promotion, manifest.assign_creation_time(creation_times.get(promotion.release))

    async def _follow_approvals(self) -> None:
        retry_delay_s = POLL_S
        while True:
            await self._changed.wait_until(lambda: self._is_update_due and self._approval)
            self._is_update_due = False
            try:
                async with self._lock:
                    await self._update_channel()
            except RefusalError as error:
                if retry_delay_s == POLL_S or error.code == "approval_lost":
                    self._link.report_problem(error.code, str(error))
                await self._wait_for_new_approval(retry_delay_s)
                self._is_update_due, retry_delay_s = True, min(2 * retry_delay_s, HTTP_TIMEOUT_S)
                continue
            retry_delay_s = POLL_S
            # Requests that began before a switch still read the previous release.
            if not await self._changed.wait_until(lambda: self._is_update_due, HTTP_TIMEOUT_S):
                async with self._lock:
                    await self._delete_unused_files()

    async def _scrub_served_release(self, period_s: float) -> None:
        """Requests read the memory, so only a restart or an offline export would find the files damaged."""
        for index in itertools.count():
            await asyncio.sleep(period_s)
            async with self._lock:
                manifest, promotion = self.served_manifest, self.served_promotion
                # A write would create a state directory in the place of one that is only unmounted.
                has_directory = await self._run_function(self._store.has_parent_directory)
                if not (manifest and promotion and has_directory):
                    continue
                adoption = Adoption(promotion, manifest.compute_digest())
                with suppress(RefusalError):
                    await self._run_function(self._store.write_manifest, manifest, promotion.release)
                    await self._run_function(self._store.write_adoption, adoption)
                blob = list(manifest.blobs.values())[index % len(manifest.blobs)]
                if await self._run_function(self._store.read_blob, blob.blob_digest) is None:
                    self._request_update(is_damaged=True)

    async def _wait_for_new_approval(self, timeout_s: float) -> None:
        approval = self._approval
        await self._changed.wait_until(lambda: self._approval is not approval, timeout_s)

    async def _update_channel(self) -> None:
        assert self._approval
        promotion, adoption = self._approval.promotion, self._approval.adoption
        approved_digest = self._approval.approved_digest
        if adoption and (self._is_damaged or self.served_promotion != adoption.promotion):
            try:
                await self._serve_adoption(adoption, is_promoted=adoption.promotion == promotion)
            except RefusalError as error:
                if adoption.promotion == promotion:
                    raise
                logger.warning("the replaced release %s cannot be served: %s", adoption.promotion, error)
        if adoption is None or adoption.promotion != promotion:
            await self._prepare_promotion(promotion, approved_digest)

    async def _prepare_promotion(self, promotion: Promotion, approved_digest: str | None) -> None:
        if self._prepared is None or self._prepared[0] != promotion:
            blobs = await self._loader.fetch_promotion(promotion)
            await self._training.ingestion.read_exports()
            manifest = await self._find_manifest(promotion.release, blobs)
            if approved_digest and not (manifest and manifest.compute_digest() == approved_digest):
                manifest = await self._find_adopted_manifest(approved_digest)
                manifest = await self._repair_manifest(Adoption(promotion, approved_digest), manifest)
                created_at = self._loader.creation_times.get(promotion.release)
                manifest = msgspec.structs.replace(manifest, created_at=created_at)
            manifest = manifest or await self._fit_manifest(promotion.release, blobs)
            await self._run_function(self._store.write_manifest, manifest, promotion.release)
            self._prepared = promotion, manifest
        self._link.send_message(AdoptPromotion(promotion.version, self._prepared[1].compute_digest()))

    async def _find_adopted_manifest(self, digest: str) -> Manifest | None:
        manifest = next((m for m in self._list_open_manifests() if m.compute_digest() == digest), None)
        return manifest or await self._run_function(lambda: self._store.find_manifest(digest=digest))

    async def _serve_adoption(self, adoption: Adoption, *, is_promoted: bool) -> None:
        """A release that is no longer promoted may have been deleted, so it is not repaired."""

        def handle_damage() -> None:
            self._loop.call_soon_threadsafe(self._request_update, True)

        digest = adoption.model_digest
        manifest = await self._find_adopted_manifest(digest)
        bundle = manifest and await self._loader.open_bundle(manifest, handle_damage)
        if not bundle and is_promoted:
            manifest = await self._repair_manifest(adoption, manifest)
            if not (bundle := await self._loader.open_bundle(manifest, handle_damage)):
                raise RefusalError("corrupt_blob", "the disk has damaged a release that was just fetched")
        if manifest and bundle:
            manifest = await self._loader.approve_manifest(manifest)
            # Another release's manifest can have the same digest, but has another creation time.
            key = compute_manifest_key(adoption.promotion.release, manifest.blobs)
            stored = await self._run_function(lambda: self._store.find_manifest(key=key, digest=digest))
            created_at = self._loader.creation_times.get(adoption.promotion.release) if is_promoted else None
            manifest = msgspec.structs.replace(
                manifest, created_at=stored.created_at if stored else created_at
            )
            await self._run_function(self._store.write_manifest, manifest, adoption.promotion.release)
            await self._store_adoption(adoption)
            self._bounds.record_approval(adoption.promotion.version)
            await self._bounds.wait_for_write()
            with self.guard_switch(adoption.promotion, manifest):
                self.served, self.served_manifest = bundle._replace(promotion=adoption.promotion), manifest
            self._training.scorer.approved = self._loader.filter_comparable(self.served)
            self._is_damaged = False
            logger.info("the channel `approved` serves %s", adoption.promotion)
            self._report_version()
            self._changed.notify_waiters()

    async def _store_adoption(self, adoption: Adoption) -> None:
        """Raises RefusalError, unless that would keep the stored adoption's model from being served."""
        try:
            await self._run_function(self._store.write_adoption, adoption)
        except RefusalError:
            with suppress(InputError):
                stored = await self._run_function(self._store.read_adoption)
                if not self.served and stored and stored.model_digest == adoption.model_digest:
                    # The scrub repeats the write.
                    return
            raise

    async def _repair_manifest(self, adoption: Adoption, manifest: Manifest | None) -> Manifest:
        """Fetch the blobs again, and without `manifest` repeat the fit of the personal parts."""
        promotion = adoption.promotion
        if manifest:
            return msgspec.structs.replace(manifest, blobs=await self._loader.fetch_promotion(promotion))
        await self._training.ingestion.read_exports()
        if (attempt := (adoption, self._training.ingestion.train_notes)) != self._failed_refit:
            blobs = await self._loader.fetch_promotion(promotion)
            digest = adoption.model_digest
            if manifest := await self._loader.refit_manifest(promotion.release, blobs, digest):
                return manifest
            self._failed_refit = attempt
        raise self._create_lost_error(promotion.release)

    async def _delete_unused_files(self) -> None:
        # Until the promoted release is served, its blobs are not all known.
        if self._approval is None or self.served_promotion == self._approval.promotion:
            releases = [self._evaluated_blobs, *(manifest.blobs for manifest in self._list_open_manifests())]
            kept_digests = {blob.blob_digest for blobs in releases for blob in blobs.values()}
            await self._run_function(self._store.delete_other_blobs, kept_digests)
            await self._run_function(
                self._store.delete_old_manifests, set(map(compute_release_key, releases))
            )

    def _create_lost_error(self, release: str) -> RefusalError:
        notes = self._training.ingestion.train_notes
        if self._training.is_personalised and not (notes and notes.texts):
            remedy = "the exports have no training notes; restore the exports or the directory `releases`"
        else:
            remedy = (
                "the current notes and settings do not reproduce them; restore the directory `releases`, "
                f"or approve a new fit with `peermoe promote {release} --clinic {self._clinic}` on the "
                "coordinator"
            )
        return RefusalError(
            "approval_lost", f"the personal parts of release {release} were lost with the disk, and {remedy}"
        )
