"""A synthetic network's versions, as the coordinator would announce them."""

import itertools

import numpy as np
from msgspec.structs import replace

from peermoe.blobs.package import PackageCodec, read_generation
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.model.factors import Factors
from peermoe.model.layout import ModelLayout
from peermoe.model.registry import load_model
from peermoe.protocol.control import Head
from peermoe.serving.factored import create_factored_reader
from peermoe.serving.updates import plan_update
from peermoe.serving.weights import WeightStore
from peermoe.storage.cache import CacheDirectory

EXPERT_COUNT = 4


class Chains:
    def __init__(
        self, expert_bytes=512 << 10, encoding="int2", model="synthetic", definition=None, ranks=None
    ):
        """`definition` is a model that replaces the one of `model`, and has as many experts."""
        options = {"expert_count": EXPERT_COUNT} if model == "synthetic" else {}
        settings = ModelSettings(model=model, expert_bytes=expert_bytes, encoding=encoding, options=options)
        self.genesis = create_genesis("test", settings, {})
        if ranks:
            self.genesis = replace(self.genesis, model=replace(self.genesis.model, ranks=ranks))
        self._model = definition or load_model(self.genesis.model)
        self.layout = ModelLayout(definition.spec if definition else self.genesis.model)
        if definition:
            digests = {
                e: compute_digest(self.create_initial_weights(e)) for e in self.genesis.initial_digests
            }
            self.genesis = replace(self.genesis, model=definition.spec, initial_digests=digests)
        digests, self._codec = self.genesis.initial_digests, UpdateCodec(self.genesis.model, encoding)
        self.packages = PackageCodec(
            self._codec,
            digests,
            lambda expert: self._codec.layout.view_tensors(self.create_initial_weights(expert)),
        )
        self.blobs = {digest: self.create_initial_weights(expert) for expert, digest in digests.items()}
        self.heads = {e: Head(e, e, 0, digest, (), None, None, 0) for e, digest in digests.items()}
        self._numbers = {expert: itertools.count(1) for expert in digests}

    def create_initial_weights(self, expert):
        return self.layout.get_layout(expert).build_file(self._model.create_initial_weights(expert))

    def commit_version(self, expert, parent=None, folds=False):
        """With `parent`, the version belongs to its lineage and is not the clinic's head."""
        base, generator = parent or self.heads[expert], np.random.default_rng(len(self.blobs))
        total = self._codec.create_sum()
        blob = self._codec.encode_delta(
            self._create_delta(generator), expert, read_generation(self.blobs[base.blob_digest])
        )
        self._codec.add_contributions(total, [(blob, 1.0)])
        merged = self.packages.advance_version(expert, self.blobs[base.blob_digest], total, [], folds)
        package_digest, step_digest = compute_digest(merged.package), compute_digest(merged.step)
        self.blobs |= {
            merged.digest: merged.weights,
            package_digest: merged.package,
            step_digest: merged.step,
        }
        number = next(self._numbers[expert])
        head = Head(
            expert, base.lineage, number, merged.digest, (), base.digest, step_digest, len(merged.step)
        )
        if package_digest != merged.digest:
            head = replace(head, package_digest=package_digest, package_size=len(merged.package))
        if parent is None:
            self.heads[expert] = head
        return head

    def commit_weights(self, expert, tensors):
        """Return a head that has no step."""
        weights = self.layout.get_layout(expert).build_file(tensors)
        self.blobs[digest := compute_digest(weights)] = weights
        self.heads[expert] = Head(expert, expert, next(self._numbers[expert]), digest, (), None, None, 0)
        return self.heads[expert]

    def repeat_version(self, head):
        """Return the new head after a move or a rollback to `head`."""
        number = next(self._numbers[head.expert])
        self.heads[head.expert] = replace(head, version=number, parent_digest=None, step_digest=None)
        return self.heads[head.expert]

    def open_store(self, directory, resident_count=1, keeps_steps=False):
        """Return a store with memory for `resident_count` dense experts."""
        store = WeightStore(
            self.genesis,
            CacheDirectory(directory),
            resident_count * self.layout.expert.file_size,
            keeps_steps,
            self.packages,
            self.create_initial_weights,
            create_factored_reader(self._model, self.packages),
        )
        store.problems = []
        store.on_problem = lambda expert, error: store.problems.append((expert, error.code))
        return store

    def install_head(self, store, head, is_prefetch=False):
        """Return the downloaded bytes."""
        file_size = self.layout.get_layout(head.expert).file_size
        update = plan_update(head, head.list_steps(), store.list_packages(head.expert), file_size)
        blobs = [self.blobs[digest] for digest, _ in update.list_blobs()]
        store.install_update(update._replace(is_prefetch=is_prefetch), blobs)
        return update.size

    def advance_expert(self, store, expert):
        self.install_head(store, head := self.commit_version(expert))
        return head

    def _create_delta(self, generator):
        def draw_values(*shape):
            return generator.normal(0, 0.1, shape).astype(np.float32)

        return {
            name: Factors(draw_values(shape[0], 1), draw_values(1, shape[1]))
            if name == "hidden"
            else draw_values(*shape)
            for name, shape in self.layout.expert.shapes.items()
        }
