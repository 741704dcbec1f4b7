"""An `ApprovedChannel` with a real store and no background tasks, whose releases all have equal weights."""

from functools import partial
from unittest.mock import AsyncMock, Mock, patch

import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.clinic.approval import ApprovedChannel
from peermoe.ledger.promotions import Adoption, Promotion
from peermoe.protocol.control import Approval, ReleaseBlob
from peermoe.serving.bundle import Bundle
from peermoe.serving.release_store import MANIFEST_FORMAT_VERSION, Manifest, ReleaseStore
from peermoe.storage.cache import CacheDirectory

BLOBS = {0: ReleaseBlob(0, compute_digest(b""), None, 0)}


class ApprovalHarness:
    """A fit's personal parts are the bytes in `train_notes`. `adoption` is the ledger's record.

    `creation_times` has the coordinator's releases.
    """

    def __init__(self, directory, train_notes, adoption=None, creation_times=()):
        self.adoption = adoption
        self.train_notes = train_notes
        self.creation_times = dict(creation_times)
        self.ingestion = Mock(read_exports=AsyncMock(), train_notes=Mock(texts=train_notes))
        self.ingestion.test_notes.texts = ["note"] * 5
        self._context = Mock(environment=Mock(file_check_period_s=0))
        self._context.tasks.start_service = lambda coroutine: coroutine.close()
        self._context.tasks.start_task = lambda coroutine: coroutine.close()
        loader = AsyncMock(store=ReleaseStore(directory, CacheDirectory(directory)))
        loader.creation_times = self.creation_times
        loader.query_creation_times.side_effect = lambda _: self.creation_times
        loader.worker.run_function.side_effect = lambda function, *arguments: function(*arguments)
        loader.fetch_release.return_value = loader.fetch_promotion.return_value = BLOBS
        loader.fit_manifest.side_effect = self._fit_manifest
        loader.refit_manifest.side_effect = self._refit_manifest
        loader.approve_manifest.side_effect = partial(msgspec.structs.replace, is_approved=True)
        loader.predict_with_manifest.side_effect = lambda manifest, *_: manifest.personal
        loader.open_bundle.return_value = Bundle(Mock(), {}, None, {}, ())
        loader.filter_comparable = Mock()
        self.training = training = Mock(ingestion=self.ingestion, is_personalised=True)
        bounds = Mock(wait_for_write=AsyncMock())
        self.channel = ApprovedChannel(self._context, loader, training, bounds)

    async def join_network(self):
        """Handle a `Welcome` without a promotion, and run the tasks that it starts."""
        coroutines = []
        with patch.object(self._context.tasks, "start_task", coroutines.append):
            self.channel.handle_approval(None)
        for coroutine in coroutines:
            await coroutine

    async def evaluate_release(self, release):
        """Return the personal parts that were scored."""
        return await self.channel._predict_with_release(release, await self.channel._read_test_notes())

    async def apply_approval(self, promotion, approved_digest=None):
        self.channel.handle_approval(Approval(promotion, self.adoption, approved_digest))
        await self.channel._update_channel()

    async def promote_release(self, release, approved_digest=None):
        """Return the personal parts that are served."""
        promotion = Promotion(release, self.adoption.promotion.version + 1 if self.adoption else 1)
        await self.apply_approval(promotion, approved_digest)
        self.adoption = Adoption(promotion, self._context.link.send_message.call_args.args[0].model_digest)
        await self.apply_approval(promotion)
        return self.channel.served_manifest.personal

    def _refit_manifest(self, release, blobs, digest):
        manifest = self._fit_manifest(release, blobs)
        return manifest if manifest.compute_digest() == digest else None

    def _fit_manifest(self, _, blobs):
        notes = self.train_notes
        return Manifest(blobs, notes or b"", has_notes=bool(notes), format_version=MANIFEST_FORMAT_VERSION)
