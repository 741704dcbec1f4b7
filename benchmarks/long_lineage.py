"""Measures what a merge costs a root and a clinic after 20 merges of one expert, and after 1,000.

python -m benchmarks.long_lineage neural
python -m benchmarks.long_lineage full-rank --merges 200
"""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from peermoe.blobs.codec import Buffer
from peermoe.blobs.merge import compute_version
from peermoe.blobs.package import PackageCodec, list_stable_ranges, read_generation
from peermoe.blobs.store import BlobStore, Entry, Pin, compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.model.factors import Coordinates
from peermoe.model.ranks import choose_fold_interval
from peermoe.model.registry import load_model
from peermoe.protocol.control import Head
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.factored import create_factored_reader
from peermoe.serving.updates import plan_update
from peermoe.serving.weights import WeightStore
from peermoe.storage.cache import CacheDirectory

MODELS = {
    "builtin": "builtin",
    "neural": "neural",
    "transformer": "transformer",
    "full-rank": f"{Path(__file__).with_name('full_rank_model.py')}:create_model",
}
AUTHOR_COUNT, WINDOW_LENGTH, RETAINED_COUNT = 8, 20, 8
MEMORY_BYTES = 170e6


def count_written_bytes() -> int:
    return int(dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())["wchar"])


def create_contribution(codec: UpdateCodec, expert: int, generation: int, seed: int) -> Buffer:
    generator = np.random.default_rng(seed)
    delta = {
        name: Coordinates(generator.standard_normal(shape, np.float32) / 1000)
        for name, shape in codec.get_layout(expert).shapes.items()
    }
    return codec.encode_delta(delta, expert, generation)


async def measure_lineage(model_name: str, expert: int, merge_count: int, directory: Path) -> None:
    genesis = create_genesis("benchmark", ModelSettings(model=MODELS[model_name]), {})
    model, codec = load_model(genesis.model, MODELS[model_name]), UpdateCodec(genesis.model, genesis.encoding)
    initial = codec.layout.build_file(model.create_initial_weights(expert) or {})
    seeded = genesis.initial_digests if genesis.model.seeded else {}
    packages = PackageCodec(codec, seeded, lambda _: codec.layout.view_tensors(initial))
    reader, tasks = create_factored_reader(model, packages), TaskOwner()
    files = CacheDirectory(directory / "checkpoints")
    clinic = WeightStore(genesis, files, MEMORY_BYTES, False, packages, lambda _: initial, reader)
    holder, fold_interval = BlobStore(directory, None, tasks), choose_fold_interval(genesis.model)
    package: Buffer = initial
    digest, remainders, samples = compute_digest(initial), list[Buffer](), defaultdict(list)
    for version in range(1, merge_count + 1):
        blob = create_contribution(codec, expert, read_generation(package), version)
        started_at, written_bytes = time.process_time(), count_written_bytes()
        codec.add_contributions(total := codec.create_sum(), AUTHOR_COUNT * [(blob, 1 / AUTHOR_COUNT)])
        folds = bool(fold_interval) and version % fold_interval == 0
        merged = compute_version(packages, expert, package, total, remainders, folds)
        package, remainders = merged.package, list(filter(None, [merged.remainder]))
        parts = [package, merged.step, *remainders]
        blobs = {compute_digest(part): part for part in parts}
        holder.release_pins([pin for pin in holder.pins if pin.base_version <= version - RETAINED_COUNT])
        await holder.put_blobs(
            [
                Entry(Pin(expert, version, key), part, b"", list_stable_ranges(part))
                for key, part in blobs.items()
            ]
        )
        samples["root_ms"].append(1000 * (time.process_time() - started_at))
        samples["root_written_kb"].append((count_written_bytes() - written_bytes) / 1000)

        step = compute_digest(merged.step), len(merged.step)
        head = Head(
            expert,
            expert,
            version,
            merged.digest,
            (),
            digest,
            *step,
            package_digest=compute_digest(package),
            package_size=len(package),
        )
        started_at, written_bytes, digest = time.process_time(), count_written_bytes(), merged.digest
        update = plan_update(head, head.list_steps(), clinic.list_packages(expert), len(initial))
        clinic.install_update(update, [blobs[key] for key, _ in update.list_blobs()])
        clinic.load_tensors(expert)
        clinic.evict_other_versions(clinic.list_versions())
        clinic.save_expert(expert)
        samples["clinic_ms"].append(1000 * (time.process_time() - started_at))
        samples["clinic_written_kb"].append((count_written_bytes() - written_bytes) / 1000)
        samples["upload_kb"].append(len(blob) / 1000)
        samples["download_kb"].append(update.size / 1000)
        samples["package_kb"].append(len(package) / 1000)
        if version in (WINDOW_LENGTH + 1, merge_count):
            means = {
                key: round(statistics.mean(values[-WINDOW_LENGTH:]), 1) for key, values in samples.items()
            }
            print(json.dumps({"expert": expert, "merges": version, **means}))
    await tasks.cancel_tasks()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", choices=MODELS)
    parser.add_argument("--merges", type=int, default=1000)
    options = parser.parse_args()
    # The general expert, and a routed one.
    for expert in range(2):
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(measure_lineage(options.model, expert, options.merges, Path(directory)))


if __name__ == "__main__":
    main()
