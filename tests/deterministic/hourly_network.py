"""Any number of real nodes with hourly rounds and wide-area latencies, on the virtual clock.

Bandwidth and CPU are unlimited, so a round's time consists of training, round trips and timers.
"""

import contextlib
import math
import random
import tempfile
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

from msgspec.structs import replace

from peermoe.config import LinkConfig, RoundConfig
from peermoe.coordinator.core.events import RoundRequested
from peermoe.data.links import assign_links, spread_domains
from peermoe.enrolment.genesis import ModelSettings, compute_initial_digests, count_witnesses, create_genesis
from peermoe.model.layout import ModelLayout
from peermoe.protocol.reports import ClinicResult
from tests.deterministic.failover import find_active
from tests.deterministic.nodes import COORDINATOR_NAMES, Clinic, Coordinator
from tests.deterministic.observer import open_blob_files
from tests.deterministic.runtime import World
from tests.deterministic.substitutes import RandomMatcher

TRAINER_JOB_S, WRITE_S = 0.18, 0.01
# That of 64 experts of 20 MB.
_ALLOWANCE_BYTES_PER_CLINIC = 256e6


class RoundTimes(NamedTuple):
    """Of the clinics that no fault has hit in the round."""

    p99_s: float
    closed_s: float
    inclusion: float


class HourlyNetwork:
    def __init__(
        self,
        seed,
        directory,
        clinic_count,
        expert_count,
        interval_s,
        clinic_allowance_bytes,
        matcher,
        shared_length,
        links=None,
        settings=None,
    ):
        self.world = world = World(seed)
        random.seed(seed)
        links = {
            f"clinic-{i}": link
            for i, link in enumerate(links or assign_links("reference", clinic_count, seed))
        }
        witness_count = 5 if clinic_count >= 5 else 3
        witnesses = {name: f"witness-{name}" for name in world.random.sample(list(links), witness_count)}
        if any(link.domain for link in links.values()):
            hosts = spread_domains(links, lambda name: links[name].domain)
            hosts = hosts[: count_witnesses([links[name].domain for name in hosts])]
            witnesses = {name: f"witness-{name}" for name in hosts}
        settings = settings or ModelSettings(
            model="synthetic", expert_bytes=280, options={"expert_count": expert_count}
        )
        genesis = create_genesis("simulation", settings, {name: f"key-{name}" for name in witnesses.values()})
        if shared_length:
            shapes = dict.fromkeys(genesis.model.shared_shapes, (shared_length,))
            spec = replace(genesis.model, shared_shapes=shapes)
            genesis = replace(genesis, model=spec, initial_digests=compute_initial_digests(spec, None))
        share = clinic_allowance_bytes / (2 * ModelLayout(genesis.model).model_bytes)
        genesis = replace(genesis, allowance_share=share)
        self.clinics = {}
        for name, link in links.items():
            node = self.clinics[name] = Clinic(
                world, name, directory, genesis, link.inbound, witnesses.get(name)
            )
            rates = LinkConfig(uplink_mbps=link.uplink_mbps, downlink_mbps=link.downlink_mbps)
            node.config = replace(node.config, link=rates, expert_memory_mb=100, round_interval_s=interval_s)
            node.config = replace(node.config, domain=link.domain, role=link.role)
            world.latencies_s[name] = world.random.uniform(0.005, 0.02)
            world.job_times_s[name, "trainer"] = TRAINER_JOB_S * world.random.uniform(0.6, 1.3)
            world.job_times_s[name, "blob-writer"] = WRITE_S
        rounds = RoundConfig(interval_s=interval_s, minimum_clinics=clinic_count)
        matcher = matcher or RandomMatcher(world.random, list(links), 0.0)
        self.coordinators = [
            Coordinator(world, name, directory, genesis, rounds, matcher) for name in COORDINATOR_NAMES
        ]
        world.latencies_s.update(dict.fromkeys(COORDINATOR_NAMES, 0.0125))
        observer = SimpleNamespace(checks_promises=False, last_steps={})
        observer.check_batch = observer.check_versions = lambda *_: None
        blob_files = {}

        def record_blob(blob_directory, digest, size, content):
            """A disk's image has only the names of its blob files, such as large shared parts."""
            if content is None and digest not in blob_files:
                blob_files[digest] = open_blob_files(blob_directory).read_blob(digest, size)

        observer.record_blob, observer.get_blob = record_blob, blob_files.__getitem__
        for node in self.list_nodes():
            node.observer = observer
            node.start_process({})
        # The rounds of a tiny model wait for tokens.
        self.round_timeout_s = 200 if clinic_allowance_bytes >= 200e3 else max(2 * interval_s, 200)
        # Called every 10 ms of a round, and every 100 ms between rounds.
        self.inject_faults = lambda: None

    def list_nodes(self):
        return [*self.coordinators, *self.clinics.values()]

    def get_context(self):
        return find_active(self).service.get_core().view._context

    def advance_time(self, duration_s):
        for _ in range(round(duration_s / 0.1)):
            self.inject_faults()
            self.world.run_until(self.world.now + 0.1)

    def run_until(self, predicate, timeout_s=200):
        deadline = self.world.now + timeout_s
        while not (result := predicate()):
            assert self.world.now < deadline
            self.inject_faults()
            self.world.run_until(self.world.now + 0.01)
        return result

    def find_result(self, number):
        results = (result for node in self.coordinators for result in node.service.results)
        return next((result for result in results if result.round == number), None)

    def run_round(self, inject_fault=lambda _: (), fault_delay_s=0.0):
        """`inject_fault(network)` returns the names of the clinics that it has hit.

        With a `fault_delay_s` of None, it is called when the last lineage has sealed.
        """
        node, opened_at = find_active(self), self.world.now
        core = node.service.get_core()
        number = core.view.state.next_round_number
        node.process.run_function(core.send_event, RoundRequested(number))
        if fault_delay_s is None:
            self.run_until(lambda: core.view.get_progress().phase == "merging")
        else:
            self.run_until(lambda: self.world.now >= opened_at + fault_delay_s)
        faulty_names = inject_fault(self)
        result = self.run_until(lambda: self.find_result(number), self.round_timeout_s)
        entries = [
            result.clinics.get(name, ClinicResult())
            for name, clinic in self.clinics.items()
            if name not in faulty_names
            and clinic.config.role == "clinic"
            and clinic.process.is_alive
            and clinic.process.paused_until <= opened_at
        ]
        times_s = sorted(entry.done_s or result.duration_s for entry in entries)
        spec = core.view.state.genesis.model
        # A clinic that is recruited for leftover work trains more experts.
        selected_count = min(spec.experts_per_round, spec.expert_count)
        expected_count = sum(max(entry.contribution_count, selected_count) for entry in entries)
        return RoundTimes(
            times_s[math.ceil(0.99 * len(times_s)) - 1],
            result.duration_s,
            sum(entry.included_count for entry in entries) / expected_count,
        )

    def pause_clinics(self, names, duration_s=20):
        for name in names:
            self.clinics[name].process.pause(duration_s)
        return names

    def throttle_node(self, name, factor, workers=("trainer", "blob-writer")):
        for worker in workers:
            self.world.job_times_s[name, worker] *= factor
        return [name]

    def list_roots(self, expert=0):
        """Expert 0 is the most used one."""
        return list(self.get_context().placement.list_first_holders(expert))

    def list_plain_clinics(self):
        """Return the outbound-only clinics without a witness."""
        return [
            name
            for name, node in self.clinics.items()
            if not (node.config.listen_address or node.config.witness)
        ]


@contextlib.contextmanager
def open_network(
    seed,
    clinic_count,
    expert_count=64,
    interval_s=3600.0,
    clinic_allowance_bytes=_ALLOWANCE_BYTES_PER_CLINIC,
    matcher=None,
    shared_length=None,
    links=None,
    settings=None,
):
    """Yield the network 10 s after its second round."""
    with tempfile.TemporaryDirectory() as directory:
        network = HourlyNetwork(
            seed,
            Path(directory),
            clinic_count,
            expert_count,
            interval_s,
            clinic_allowance_bytes,
            matcher,
            shared_length,
            links,
            settings,
        )
        try:
            network.run_until(lambda: network.find_result(1))
            for node in network.clinics.values():
                # A new certificate would shorten the wait after a restart.
                node.enrolled_at = -86_400
            network.advance_time(3)
            network.run_round()
            network.advance_time(10)
            yield network
        finally:
            for node in network.list_nodes():
                node.stop_process()


def _kill_root(network):
    network.clinics[name := network.list_roots()[0]].stop_process()
    return [name]


def _partition_clinic(network):
    name = network.list_plain_clinics()[0]
    for other in network.clinics:
        network.world.blocked_until[name, other] = network.world.blocked_until[other, name] = (
            network.world.now + 20
        )
    return [name]


def _throttle_relay(network):
    name = min(network.get_context().heads.tree.relays)
    network.clinics[name].process.callback_time_s = 0.003
    return network.throttle_node(name, 20)


def _pause_third(network):
    names = [name for name, node in network.clinics.items() if not node.config.witness]
    return network.pause_clinics(random.Random(0).sample(names, len(network.clinics) // 3))


def _kill_domain(network):
    """The third domain has no coordinator. Without domains, this kills nothing."""
    names = [name for name, node in network.clinics.items() if node.config.domain == "domain-2"]
    for name in names:
        network.clinics[name].stop_process()
    return names


# name -> the arguments of `run_round`
FAULTS = {
    "none": (lambda _: (), 0.0),
    "idle-holder-paused": (lambda network: network.pause_clinics(network.list_roots()[:1]), 0.0),
    "holder-paused": (lambda network: network.pause_clinics(network.list_roots()[:1]), 0.6),
    "two-holders-paused": (lambda network: network.pause_clinics(network.list_roots()[:2]), 0.6),
    "two-roots-paused": (lambda network: network.pause_clinics(network.list_roots()[:2]), None),
    "root-killed": (_kill_root, None),
    "clinic-cut-off": (_partition_clinic, 0.3),
    "third-paused": (_pause_third, 0.5),
    "domain-killed": (_kill_domain, 0.55),
    "slow-holder": (lambda network: network.throttle_node(network.list_roots()[0], 20), 0.0),
    "slow-relay": (_throttle_relay, 0.65),
    "slow-trainer": (
        lambda network: network.throttle_node(network.list_plain_clinics()[0], 30, ["trainer"]),
        0.0,
    ),
}
