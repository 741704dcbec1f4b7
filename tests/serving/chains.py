"""A synthetic network's versions, as the coordinator would announce them."""

from functools import partial

import numpy as np

from peermoe.blobs.step import apply_steps
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.model.layout import ModelLayout
from peermoe.model.registry import load_model
from peermoe.protocol.control import Head
from peermoe.serving.versions import VersionId
from peermoe.serving.weights import WeightStore
from peermoe.storage.cache import CacheDirectory

EXPERT_COUNT = 4


class Chains:
    def __init__(self, expert_bytes=512 << 10):
        settings = ModelSettings(
            model="synthetic",
            expert_bytes=expert_bytes,
            encoding="int2",
            options={"expert_count": EXPERT_COUNT},
        )
        self.genesis = create_genesis("test", settings, {})
        self.layout, self._model = ModelLayout(self.genesis.model), load_model(self.genesis.model)
        self._codec = UpdateCodec(self.genesis.model, "int2")
        digests = self.genesis.initial_digests
        self.blobs = {digest: self.create_initial_weights(expert) for expert, digest in digests.items()}
        self.heads = {e: Head(e, e, 0, digest, (), None, None, 0) for e, digest in digests.items()}

    def create_initial_weights(self, expert):
        return self.layout.get_layout(expert).build_file(self._model.create_initial_weights(expert))

    def commit_version(self, expert):
        parent, generator = self.heads[expert], np.random.default_rng(len(self.blobs))
        step = self._codec.encode_delta(
            {"weight": generator.random(self.layout.expert.element_count, np.float32)}
        )
        weights = apply_steps(self._codec, self.blobs[parent.digest], [step])
        digest, step_digest = compute_digest(weights), compute_digest(step)
        self.blobs |= {digest: weights, step_digest: step}
        head = Head(expert, expert, parent.version + 1, digest, (), parent.digest, step_digest, len(step))
        self.heads[expert] = head
        return head

    def open_store(self, directory, resident_count=1, keeps_steps=False):
        """Return a restored store with memory for `resident_count` experts."""
        store = WeightStore(
            self.genesis,
            CacheDirectory(directory),
            resident_count * self.layout.expert.file_size,
            keeps_steps,
            self.create_initial_weights,
            partial(apply_steps, self._codec),
        )
        store.problems = []
        store.on_problem = lambda expert, error: store.problems.append((expert, error.code))
        for expert in self.heads:
            store.restore_expert(expert)
        return store

    def advance_expert(self, store, expert, is_urgent=False):
        head = self.commit_version(expert)
        store.install_steps(
            expert, get_version_id(head), head.list_steps(), [self.blobs[head.step_digest]], is_urgent
        )
        return head


def get_version_id(head):
    return VersionId(head.lineage, head.version, head.digest)
