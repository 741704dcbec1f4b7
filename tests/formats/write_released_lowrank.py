"""Writes `released_lowrank.msgpack`. It needs the source and the tests of release 0.2.0 on its path."""

import sys
from pathlib import Path

import msgspec
import numpy as np

from peermoe.blobs.store import compute_digest
from tests.blobs.deltas import Lineage, create_codec, create_delta

SHAPES = {"bias": (37,), "variance": (9,), "weight": (513, 128)}
SAMPLE_STRIDE = 97


def describe_blob(blob, vector):
    return {
        "blob": bytes(blob),
        "sample": vector[::SAMPLE_STRIDE].tobytes(),
        "norm": float(np.linalg.norm(vector)),
    }


def write_fixture(path):
    codec = create_codec(SHAPES, exact_tensors=("variance",))
    api_delta = {name: tensor * (name == "bias") for name, tensor in create_delta(SHAPES, 50).items()}
    blobs = [codec.encode_delta(create_delta(SHAPES, seed, 1)) for seed in range(9)]
    dense_blob, lineages = codec.encode_delta(create_delta(SHAPES, 0, 500)), []
    for is_seeded in (True, False):
        lineage, versions = Lineage(codec, is_seeded), []
        for blob in (*blobs, None, *([] if is_seeded else [dense_blob])):
            merged = lineage.merge_blobs([blob]) if blob else lineage.merge_deltas([api_delta], True)
            versions.append([bytes(merged.step), merged.digest, compute_digest(merged.package)])
        lineages.append(versions)
        if is_seeded:
            sums = (*lineage.remainders, *lineage.leads, *lineage.tails)
    sparse_codec = create_codec({"linear": (5, 40_000)})
    sparse = sparse_codec.encode_delta({"linear": np.eye(5, 40_000, dtype=np.float32)})
    content = {
        "lineages": lineages,
        "contributions": [describe_blob(blob, codec.decode_update(blob)) for blob in (blobs[0], dense_blob)],
        "remainders": [describe_blob(blob, codec.decode_sum(blob)) for blob in sums],
        "sparse": bytes(sparse),
    }
    path.write_bytes(msgspec.msgpack.encode(content))


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
