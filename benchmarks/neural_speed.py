"""CPU time of one clinic's round with the neural model, on one core. See docs/neural.md.

Usage: OPENBLAS_NUM_THREADS=1 python -m benchmarks.neural_speed [--expert-size 20MB]
"""

import argparse
import math
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator

from peermoe.blobs.codec import DEFAULT_ENCODING
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.cli.options import parse_size
from peermoe.data.generate import LABELS, GeneratedClinic, generate_clinics
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.protocol import Tensors
from peermoe.runtime.process import configure_allocator
from peermoe.serving.factored import create_factored_reader
from peermoe.simulation.network import SimulatedNetwork

WARM_UP_CLINIC_COUNT, WARM_UP_ROUND_COUNT, REPEAT_COUNT = 12, 5, 5
ARRIVAL_FRACTION = 0.01


def index_labels(clinic: GeneratedClinic) -> list[int]:
    return [LABELS.index(label) for label in clinic.train_labels]


def view_experts(network: SimulatedNetwork) -> dict[int, Tensors]:
    """Return new objects, in the form in which a node serves them."""
    read_factored = create_factored_reader(network.model, network._packages)
    return {
        expert: (read_factored and read_factored(expert, network._heads[expert].package))
        or {name: tensor.view() for name, tensor in network._heads[expert].tensors.items()}
        for expert in network.lineages
    }


def time_round(network: SimulatedNetwork, clinic: GeneratedClinic) -> Iterator[tuple[str, float]]:
    """Yield milliseconds, or kilobytes. Every expert has changed before each personalisation."""
    codec, shared = UpdateCodec(network.model.spec, DEFAULT_ENCODING), network.shared
    trainer, started_at = network.model.create_trainer(clinic.name), time.process_time()

    def read_elapsed_ms() -> float:
        nonlocal started_at
        previous, started_at = started_at, time.process_time()
        return 1000 * (started_at - previous)

    texts, labels = clinic.train_texts, index_labels(clinic)
    arrival_count = math.ceil(ARRIVAL_FRACTION * len(texts))
    note_count = len(texts) - REPEAT_COUNT * arrival_count
    trainer.set_notes(texts[:note_count], labels[:note_count])
    yield "read and embed the notes, once", read_elapsed_ms()
    for round_number in range(100, 100 + REPEAT_COUNT):
        experts = view_experts(network)
        read_elapsed_ms()
        trainer.personalise_model(round_number, shared, experts.__getitem__)
        yield "personalise", read_elapsed_ms()
        trainer.personalise_model(round_number, shared, experts.__getitem__)
        yield "personalise again", read_elapsed_ms()
        trainer.compute_signatures(shared, experts.__getitem__)
        yield "signatures", read_elapsed_ms()
        trainer.predict_batch(trainer.route_texts(clinic.test_texts, shared), shared, experts)
        yield "evaluate test.csv", read_elapsed_ms()
        note_count += arrival_count
        prepared = trainer.prepare_notes(texts[:note_count], labels[:note_count])
        yield "between rounds: 1% new notes", read_elapsed_ms()
        list(prepared.precompute_round(round_number, shared, experts.__getitem__))
        prepared.adopt_notes()
        yield "between rounds: precompute", read_elapsed_ms()
        selected = sorted(trainer.select_experts(round_number, shared))
        updates = trainer.train_experts(round_number, shared, selected, experts.__getitem__)
        sizes, durations_ms = zip(
            *[(len(codec.encode_delta(u.delta, u.expert)), read_elapsed_ms()) for u in updates], strict=True
        )
        yield from (
            ("first update", durations_ms[0]),
            ("all updates", sum(durations_ms)),
            ("updates, kB", sum(sizes) / 1000),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--expert-size", default="20MB")
    spec = registry.create_spec("neural", LABELS, parse_size(parser.parse_args().expert_size))
    configure_allocator()
    matcher = create_matcher(DEFAULT_STRATEGY, spec)
    network = SimulatedNetwork(registry.load_model(spec), registry.create_aggregator(spec), matcher)
    clinics = sorted(generate_clinics("skew", 1000, seed=0), key=lambda clinic: len(clinic.train_texts))
    for clinic in clinics[400 : 400 + WARM_UP_CLINIC_COUNT]:
        network.add_clinic(clinic.name, clinic.train_texts, index_labels(clinic))
    for _ in range(WARM_UP_ROUND_COUNT):
        network.run_round()
    for clinic in (clinics[500], clinics[900], clinics[990], clinics[-1]):
        values = defaultdict(list)
        for name, value in time_round(network, clinic):
            values[name].append(value)
        print(f"{len(clinic.train_texts)} notes (ms):")
        for name, samples in values.items():
            print(f"  {name}: {statistics.median(samples):.0f}")


if __name__ == "__main__":
    main()
