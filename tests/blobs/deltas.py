"""Codecs, deltas and merges for tests."""

import numpy as np

from peermoe.blobs.package import PackageCodec, read_generation
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.migrations.released_encoding.package import ReleasedEncoding
from peermoe.model.factors import Coordinates
from peermoe.model.protocol import ModelSpec, Rank

# Both axes, an odd length, more than two dimensions, an omitted tensor, and boundaries inside blocks.
SHAPES = {
    "bias": (37,),
    "input": (97, 1501),
    "kernel": (96, 8, 10, 10),
    "omitted": (3, 50),
    "output": (1501, 77),
    "variance": (9,),
}
RANKS = {"input": Rank(1, 16), "kernel": Rank(1, 8), "omitted": Rank(1, 0), "output": Rank(0, 20)}
# Without folds, only the rounding of API deltas' remainders to int16 and of the weights to float32 remains.
MAX_LOST_SHARE = 1e-4


def create_codec(shapes, encoding_name="lowrank", **fields):
    spec = ModelSpec(
        name="test", labels=("1",), expert_count=1, expert_shapes=shapes, shared_shapes={}, **fields
    )
    return UpdateCodec(spec, encoding_name, ReleasedEncoding(spec))


CODEC = create_codec(SHAPES, exact_tensors=("variance",), ranks=(RANKS,))


def create_delta(shapes, seed, rank=12):
    """Tensors of at most `rank` directions, with elements below 1. The bits are the same on every machine."""
    generator, delta = np.random.default_rng(seed), {}
    for name, shape in shapes.items():
        left = generator.integers(-9, 10, (shape[0], rank))
        right = generator.integers(-9, 10, (rank, int(np.prod(shape[1:]))))
        delta[name] = (left @ right / (81 * rank)).astype(np.float32).reshape(shape)
    return delta


def create_coordinates(seed, scale=0.01, codec=CODEC):
    generator = np.random.default_rng(seed)
    delta = {
        name: Coordinates((scale * generator.integers(-99, 100, shape) / 99).astype(np.float32))
        for name, shape in codec.get_layout(0).shapes.items()
    }
    buffer_shapes = codec.exact_layout.shapes.items()
    return delta | {
        name: generator.integers(-99, 100, shape).astype("f") / 4096 for name, shape in buffer_shapes
    }


def create_sparse_delta(start):
    vector = np.zeros(CODEC.layout.element_count, np.float32)
    vector[start : start + 200] = np.random.default_rng(start).uniform(-1, 1, 200)
    return CODEC.layout.split_vector(vector)


def measure_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


class Lineage:
    """Merges as roots do. `expected` is the initial weights plus every contribution."""

    def __init__(self, codec=CODEC, is_seeded=True):
        self.codec = codec
        count = codec.layout.element_count
        self.initial = (np.random.default_rng(0).integers(-999, 1000, count) / 1024).astype(np.float32)
        file = codec.layout.build_file(codec.layout.split_vector(self.initial))
        seeded = {0: codec.layout.view_tensors(file)} if is_seeded else {}
        self.packages = PackageCodec(codec, dict.fromkeys(seeded, compute_digest(file)), seeded.get)
        self.package, self.weights, self.expected = file, self.initial, self.initial.astype(np.float64)
        self.remainders = []

    def sum_terms(self, terms, group_size):
        total = self.codec.create_sum()
        if not group_size:
            self.codec.add_contributions(total, terms)
        for start in range(0, len(terms), group_size) if group_size else ():
            partial_sum = self.sum_terms(terms[start : start + group_size], 0)
            self.codec.add_sum(total, self.codec.encode_sum(partial_sum))
        return total

    def merge_blobs(self, blobs, group_size=0, folds=False):
        terms = [(blob, 1 / len(blobs)) for blob in blobs]
        total = self.sum_terms(terms, group_size)
        merged = self.packages.advance_version(0, self.package, total, self.remainders, folds)
        self.package, self.remainders = merged.package, [merged.remainder] if merged.remainder else []
        self.weights = self.codec.layout.view_vector(merged.weights)
        self.expected += sum(coefficient * self.codec.decode_update(blob) for blob, coefficient in terms)
        return merged

    def encode_delta(self, delta, is_external=False):
        return self.codec.encode_delta(delta, 0, read_generation(self.package), is_dense=is_external)

    def merge_deltas(self, deltas, is_external=False, folds=False):
        return self.merge_blobs([self.encode_delta(delta, is_external) for delta in deltas], folds=folds)

    def measure_error(self):
        return measure_error(self.weights - self.initial, self.expected - self.initial)

    def measure_lost_share(self):
        """Of the contributions' norm, what is in neither the weights nor the remainder."""
        held = sum(map(self.codec.decode_sum, self.remainders))
        return measure_error(self.weights - self.initial + held, self.expected - self.initial)
