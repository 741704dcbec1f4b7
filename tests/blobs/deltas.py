"""Codecs, deltas and merges for tests."""

import numpy as np

from peermoe.blobs.merge import compute_deferred_remainder, compute_version
from peermoe.blobs.package import PackageCodec
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.model.protocol import ModelSpec

# The bound in docs/protocol.md.
MAX_LOST_SHARE = 1e-3


def create_codec(shapes, encoding_name="lowrank", **fields):
    spec = ModelSpec(
        name="test", labels=("1",), expert_count=1, expert_shapes=shapes, shared_shapes={}, **fields
    )
    return UpdateCodec(spec, encoding_name)


def create_delta(shapes, seed, rank=12):
    """Tensors of at most `rank` directions, with elements below 1. The bits are the same on every machine."""
    generator, delta = np.random.default_rng(seed), {}
    for name, shape in shapes.items():
        left = generator.integers(-9, 10, (shape[0], rank))
        right = generator.integers(-9, 10, (rank, int(np.prod(shape[1:]))))
        delta[name] = (left @ right / (81 * rank)).astype(np.float32).reshape(shape)
    return delta


def measure_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


def encode_step(codec, total, remainder, version=0):
    step = codec.extract_step(total, [remainder] if remainder else [], str(version).encode())
    return step, codec.encode_remainder(total)


class Lineage:
    """Merges as roots do. `expected` is the initial weights plus every contribution."""

    def __init__(self, codec, is_seeded=True):
        self.codec = codec
        count = codec.layout.element_count
        self.initial = (np.random.default_rng(0).integers(-999, 1000, count) / 1024).astype(np.float32)
        file = codec.layout.build_file(codec.layout.split_vector(self.initial))
        seeded = {0: codec.layout.view_tensors(file)} if is_seeded else {}
        self.packages = PackageCodec(codec, dict.fromkeys(seeded, compute_digest(file)), seeded.get)
        self.package, self.weights, self.expected = file, self.initial, self.initial.astype(np.float64)
        self.version, self.remainders, self.leads, self.tails = 0, [], [], []

    def sum_terms(self, terms, group_size, is_exact):
        total = self.codec.create_sum()
        if not group_size:
            self.codec.add_contributions(total, terms)
        for start in range(0, len(terms), group_size) if group_size else ():
            partial_sum = self.sum_terms(terms[start : start + group_size], 0, is_exact)
            self.codec.add_sum(total, self.codec.encode_sum(partial_sum, is_exact))
        return total

    def merge_blobs(self, blobs, defers_remainder=True, group_size=0):
        terms, parent = [(blob, 1 / len(blobs)) for blob in blobs], self.package
        added = self.remainders + self.leads if defers_remainder else self.remainders
        total = self.sum_terms(terms, group_size, not defers_remainder)
        merged = compute_version(self.packages, 0, self.version, parent, total, added, defers_remainder)
        if defers_remainder:
            total = self.sum_terms(terms, group_size, True)
            lead, tail = compute_deferred_remainder(
                self.packages, 0, parent, total, added + self.tails, merged.package, merged.remainder
            )
            self.leads, self.tails = [lead], [tail]
        self.version, self.package, self.remainders = self.version + 1, merged.package, [merged.remainder]
        self.weights = self.codec.layout.view_vector(merged.weights)
        self.expected += sum(coefficient * self.codec.decode_update(blob) for blob, coefficient in terms)
        return merged

    def merge_deltas(self, deltas, is_external=False):
        return self.merge_blobs(
            [self.codec.encode_delta(delta, is_dense=is_external) for delta in deltas], not is_external
        )

    def measure_lost_share(self):
        """Of the contributions' norm, what is in neither the weights nor a remainder."""
        held = sum(map(self.codec.decode_sum, self.remainders + self.leads + self.tails))
        return measure_error(self.weights - self.initial + held, self.expected - self.initial)
