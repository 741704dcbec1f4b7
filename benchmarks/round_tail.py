"""Measures what timers and round trips add to hourly rounds, on a virtual clock. See docs/simulation.md.

python -m benchmarks.round_tail --clinics 100 pauses slow-holder
"""

import argparse
import dataclasses
import logging
import multiprocessing
import random
import statistics
from functools import partial

from peermoe.data.links import assign_links
from tests.deterministic.hourly_network import FAULTS, HourlyNetwork, RoundTimes, open_network

_MIN_PAUSE_S, _MAX_PAUSE_S, _PAUSED_SHARE = 5, 60, 0.05
_GAP_S = 10


def start_pauses(network: HourlyNetwork, seed: int) -> None:
    generator, world = random.Random(seed), network.world
    rate = _PAUSED_SHARE * len(network.clinics) / statistics.mean((_MIN_PAUSE_S, _MAX_PAUSE_S))
    next_at = world.now

    def pause_due_clinics() -> None:
        nonlocal next_at
        while next_at <= world.now:
            name = generator.choice(list(network.clinics))
            network.pause_clinics([name], generator.uniform(_MIN_PAUSE_S, _MAX_PAUSE_S))
            next_at += generator.expovariate(rate)

    network.inject_faults = pause_due_clinics


def measure_rounds(arguments: argparse.Namespace, scenario: str, seed: int) -> list[RoundTimes]:
    links = [
        dataclasses.replace(link, domain=f"domain-{index % 3}" if arguments.domains else None)
        for index, link in enumerate(assign_links("reference", arguments.clinics, seed))
    ]
    with open_network(seed, arguments.clinics, arguments.experts, links=links) as network:
        if scenario in FAULTS:
            return [network.run_round(*FAULTS[scenario])]
        start_pauses(network, seed)
        rounds = []
        for _ in range(arguments.rounds):
            network.advance_time(_GAP_S)
            rounds.append(network.run_round())
        return rounds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=["all", "pauses", *FAULTS])
    parser.add_argument("--clinics", type=int, default=100)
    parser.add_argument("--experts", type=int, default=12)
    parser.add_argument("--domains", action="store_true", help="declare three failure domains")
    parser.add_argument("--rounds", type=int, default=10, help="of each seed of the scenario 'pauses'")
    parser.add_argument("--seeds", type=int, default=3, help="each runs in a process of its own")
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    for scenario in [*FAULTS, "pauses"] if arguments.scenarios == ["all"] else arguments.scenarios:
        with multiprocessing.Pool(arguments.seeds) as pool:
            runs = pool.map(partial(measure_rounds, arguments, scenario), range(arguments.seeds))
        p99s_s, closed_s, inclusions = zip(*(times for run in runs for times in run), strict=True)
        print(
            f"{scenario}: p99 median {statistics.median(p99s_s):.2f} s, worst {max(p99s_s):.2f} s; "
            f"closed by {max(closed_s):.2f} s; least inclusion {min(inclusions):.1%}",
            flush=True,
        )


if __name__ == "__main__":
    main()
