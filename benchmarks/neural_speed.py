"""CPU time of one clinic's round with the neural model, on one core. See docs/neural.md.

Usage: OPENBLAS_NUM_THREADS=1 python -m benchmarks.neural_speed [--expert-size 20MB]
"""

import argparse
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
from peermoe.simulation.network import SimulatedNetwork

WARM_UP_CLINIC_COUNT, WARM_UP_ROUND_COUNT, REPEAT_COUNT = 12, 5, 5


def index_labels(clinic: GeneratedClinic) -> list[int]:
    return [LABELS.index(label) for label in clinic.train_labels]


def time_round(network: SimulatedNetwork, clinic: GeneratedClinic) -> Iterator[tuple[str, float]]:
    """Yield milliseconds, or kilobytes. Every expert has changed before each personalisation."""
    codec, shared = UpdateCodec(network.model.spec, DEFAULT_ENCODING), network.shared
    trainer, started_at = network.model.create_trainer(clinic.name), time.process_time()

    def read_lap_ms() -> float:
        nonlocal started_at
        previous, started_at = started_at, time.process_time()
        return 1000 * (started_at - previous)

    trainer.set_notes(clinic.train_texts, index_labels(clinic))
    yield "read and embed the notes, once", read_lap_ms()
    for round_number in range(100, 100 + REPEAT_COUNT):
        experts = {e: {n: t.view() for n, t in ts.items()} for e, ts in network.export_experts().items()}
        read_lap_ms()
        trainer.personalise_model(round_number, shared, experts.__getitem__)
        trainer.compute_signatures(shared, experts.__getitem__)
        yield "personalise, and signatures", read_lap_ms()
        trainer.predict_batch(trainer.route_texts(clinic.test_texts, shared), shared, experts)
        yield "evaluate test.csv", read_lap_ms()
        selected = sorted(trainer.select_experts(round_number, shared))
        updates = trainer.train_experts(round_number, shared, selected, experts.__getitem__)
        sizes, laps = zip(*[(len(codec.encode_delta(u.delta)), read_lap_ms()) for u in updates], strict=True)
        yield from (("first update", laps[0]), ("all updates", sum(laps)), ("updates, kB", sum(sizes) / 1000))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--expert-size", default="20MB")
    spec = registry.create_spec("neural", LABELS, parse_size(parser.parse_args().expert_size))
    matcher = create_matcher(DEFAULT_STRATEGY, spec)
    network = SimulatedNetwork(registry.load_model(spec), registry.create_aggregator(spec), matcher)
    clinics = sorted(generate_clinics("skew", 1000, seed=0), key=lambda clinic: len(clinic.train_texts))
    for clinic in clinics[400 : 400 + WARM_UP_CLINIC_COUNT]:
        network.add_clinic(clinic.name, clinic.train_texts, index_labels(clinic))
    for _ in range(WARM_UP_ROUND_COUNT):
        network.run_round()
    for clinic in (clinics[500], clinics[900], clinics[-1]):
        values = defaultdict(list)
        for name, value in time_round(network, clinic):
            values[name].append(value)
        print(f"{len(clinic.train_texts)} notes (ms):")
        for name, samples in values.items():
            print(f"  {name}: {statistics.median(samples):.0f}")


if __name__ == "__main__":
    main()
