"""One seeded fault schedule against real coordinators, clinics and witnesses on a virtual clock."""

import asyncio
import contextlib
import logging
import random
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from peermoe.blobs.store import compute_digest
from peermoe.clinic.core.author import RecordedRefusalError
from peermoe.config import RoundConfig
from peermoe.coordinator.core.events import RevocationRequested, RollbackRequested
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.errors import RefusalError
from peermoe.model.layout import ModelLayout
from peermoe.model.registry import load_model
from peermoe.protocol.control import Declaration
from tests.deterministic import durability, failover, server_bytes, witness_faults
from tests.deterministic.nodes import COORDINATOR_NAMES, Clinic, Coordinator
from tests.deterministic.observer import LogChecker, Observer
from tests.deterministic.oracle import Oracle
from tests.deterministic.runtime import World
from tests.deterministic.substitutes import RandomMatcher

EXPERT_COUNT = 2
FAULT_NAMES = (
    "pause_node",
    "crash_clinic",
    "crash_coordinator",
    "lose_disk",
    "start_other_coordinator",
    "reset_connections",
    "partition_nodes",
    "submit_contribution",
    "roll_back_model",
    "revoke_clinic",
    "read_replica_count",
    "control_releases",
    "wipe_witnesses",
    "wipe_clinics_in_turn",
)
# These have rules that other faults would break, so no seed draws them by itself.
EXCLUSIVE_ACTIONS = server_bytes.ACTIONS | failover.ACTIONS
# A message that a clinic receives, or the start of a write to its blob store.
STEP_NAMES = (None, None, "put_blobs", "put_blobs", "Merge", "Merge", "Assignment", "Heads", "RoundClosing")
# Virtual seconds in which the network must settle after the last fault. A refused node redials within 45 s.
CONVERGENCE_TIMEOUT_S = 120.0


async def _follow_refusal(author, declaration, data):
    try:
        await author.request_save(declaration, data)
    except RecordedRefusalError as error:
        await author.request_save(declaration, data, error.sequence)


class Variant(NamedTuple):
    # The default encoding, with the smallest matrix that travels as factors. Otherwise an expert is a short
    # vector in `int4` or `float32`.
    is_low_rank: bool = False
    # A read applies the pending steps, so only a variant without this covers steps that stay unapplied.
    reads_every_version: bool = False
    is_masked: bool = False
    clinic_counts: tuple[int, ...] = ()


VARIANTS = {
    "dense": Variant(),
    "dense-read": Variant(reads_every_version=True),
    "lowrank": Variant(is_low_rank=True),
    "lowrank-read": Variant(is_low_rank=True, reads_every_version=True),
    "masked": Variant(is_masked=True),
    "masked-lowrank": Variant(is_low_rank=True, is_masked=True),
    "masked-small": Variant(is_masked=True, clinic_counts=(3, 4)),
}
_MATRIX_ROW_COUNT = 256


class SystemSchedule:
    CLINIC_COUNTS, INBOUND_COUNT = (5, 6, 7), 5

    def __init__(self, seed, directory, clinic_allowance_bytes=None, checks_promises=True, variant="dense"):
        self.directory, self.variant = directory, VARIANTS[variant]
        self.world = world = World(seed)
        self.random = generator = world.random
        clinic_count = generator.choice(self.variant.clinic_counts or self.CLINIC_COUNTS)
        names = [f"clinic-{index}" for index in range(clinic_count)]
        witnesses = [f"witness-{index}" for index in range(generator.choice((3, 5)) if len(names) > 4 else 3)]
        settings = ModelSettings(
            model="synthetic",
            expert_bytes=4 * 70,
            encoding=generator.choice(("int4", "int4", "float32")),
            options={
                "expert_count": EXPERT_COUNT,
                "experts_per_round": generator.choice((1, 2)),
                "shared_sample_size": 4,
            },
            seed=seed,
        )
        if self.variant.is_low_rank:
            settings = ModelSettings(
                model="synthetic",
                expert_bytes=4 * _MATRIX_ROW_COUNT**2,
                options={**settings.options, "row_count": _MATRIX_ROW_COUNT},
                seed=seed,
            )
        encoding = "lowrank" if self.variant.is_masked else settings.encoding
        settings = msgspec.structs.replace(settings, encoding=encoding, masking=self.variant.is_masked)
        max_staleness = generator.choice((1, 2, 8))
        # By default the allowance lets a tiny model have a large one's fast probes.
        clinic_bytes = clinic_allowance_bytes or 10**7
        self.genesis = msgspec.structs.replace(
            create_genesis("simulation", settings, {name: f"key-{name}" for name in witnesses}),
            retained_versions=generator.randint(0, max_staleness),
            max_staleness=max_staleness,
            allowance_share=clinic_bytes / (2 * ModelLayout(settings.create_spec()).model_bytes),
        )
        if self.variant.is_masked and self.variant.is_low_rank:
            spec = msgspec.structs.replace(self.genesis.model, fold_interval=seed % 3)
            self.genesis = msgspec.structs.replace(self.genesis, model=spec)
        self.matcher = RandomMatcher(generator, names, generator.choice((0.0, 0.5)))
        hosts = dict(zip(generator.sample(names, len(witnesses)), witnesses, strict=True))
        self.clinics = {
            name: Clinic(world, name, directory, self.genesis, index < self.INBOUND_COUNT, hosts.get(name))
            for index, name in enumerate(names)
        }
        model, layout = load_model(self.genesis.model), ModelLayout(self.genesis.model)
        self.blobs = {
            digest: bytes(layout.get_layout(expert).build_file(model.create_initial_weights(expert)))
            for expert, digest in self.genesis.initial_digests.items()
        }
        self.oracle = Oracle(self.genesis, self.clinics, self.blobs)
        rounds = RoundConfig(
            interval_s=server_bytes.ROUND_INTERVAL_S if clinic_allowance_bytes else 1.0,
            deadline_s=generator.choice((2.0, 8.0)),
            minimum_clinics=len(names),
            start_timeout_s=10,
        )
        self.coordinators = [
            Coordinator(world, name, directory, self.genesis, rounds, self.matcher)
            for name in COORDINATOR_NAMES
        ]
        period_s = max(rounds.interval_s, rounds.deadline_s)
        for node in self.clinics.values():
            node.config = msgspec.structs.replace(
                node.config, round_interval_s=rounds.interval_s, round_deadline_s=rounds.deadline_s
            )
        world.count_bytes = server_bytes.ServerTraffic(self, clinic_bytes * len(names), period_s).count_bytes
        self.trace = []
        self._submissions = []
        self.observer = Observer(self, checks_promises)
        for node in (*self.clinics.values(), *self.coordinators):
            node.observer = self.observer
        self._active_clinic = self._active_coordinator = None
        # The clinic whose loss is not yet repaired, and a predicate that tells when the ledger knows of it.
        self._loss = None

    def read_expert(self, name, latest, expert):
        """Return the number of the version that the channel `latest` serves, or None."""
        if (served := latest.versions.get(expert)) is None:
            return None
        self.oracle.check_served(name, expert, served)
        return served.version

    def list_nodes(self):
        return [node for node in (*self.clinics.values(), *self.coordinators) if node.process]

    def run_faults(self, fault_names, started_at=0.0):
        generator, world = self.random, self.world
        # A few kinds of fault at a time reach deeper states than all kinds at once.
        fault_names = fault_names or generator.sample(FAULT_NAMES, generator.randint(2, 6))
        world.slow_share = generator.choice((0.0, 0.02, 0.1))
        mean_gap_s, duration_s = generator.choice((0.3, 0.8)), generator.uniform(6, 16)
        if generator.random() < 0.5 and set(fault_names) <= set(FAULT_NAMES):
            self.start_other_coordinator()
        self.advance_time(0.5)
        while world.now < started_at + duration_s:
            self.advance_time(generator.expovariate(1 / mean_gap_s))
            self.wait_for_step(generator.choice(STEP_NAMES))
            node = generator.choice(self.list_nodes())
            node.old_images.append(node.copy_disk())
            name = generator.choice(fault_names)
            action = EXCLUSIVE_ACTIONS.get(name) or getattr(type(self), name)
            if (detail := action(self)) is not None:
                self.oracle.counts[name] += 1
                self.trace.append(f"{world.now:.3f} s, sequence {len(self.oracle.records)}: {name} {detail}")
        world.slow_share = 0.0

    def wait_for_step(self, step_name):
        """Most of a round is idle, so a fault follows a protocol step closely, and often hits its clinic."""
        self.observer.last_steps.clear()
        deadline = self.world.now + 1.0
        while step_name and step_name not in self.observer.last_steps and self.world.now < deadline:
            self.world.run_until(self.world.now + 0.005)
        self._active_clinic = self.clinics.get(self.observer.last_steps.get(step_name))
        self.world.run_until(self.world.now + self.random.expovariate(1 / 0.02))

    def choose_node(self, nodes):
        is_active = self._active_clinic and self.random.random() < 0.6
        return self._active_clinic if is_active else self.random.choice(list(nodes))

    def advance_time(self, duration_s):
        """Also acts as the service manager, which starts a coordinator if none is left."""
        self.world.run_until(self.world.now + duration_s)
        if (active := failover.find_active(self)) and active is not self._active_coordinator:
            self.oracle.counts["takeovers"] += self._active_coordinator is not None
            self._active_coordinator = active
        if not any(node.process and node.process.is_alive for node in self.coordinators):
            self.coordinators[0].start_process(self.coordinators[0].copy_disk())
        if self._loss and self._loss[1]() and durability.is_fully_replicated(self):
            self._loss[0].is_unrepaired, self._loss = False, None

    def draw_duration(self):
        return self.random.choice((0.05, 0.5, 2.0, 6.0)) * self.random.uniform(0.5, 1.5)

    def pause_node(self):
        node = self.choose_node(self.list_nodes())
        node.process.pause(duration_s := self.draw_duration())
        return f"{node.name} for {duration_s:.2f} s"

    def crash_clinic(self):
        others = self.random.sample(
            list(self.clinics.values()), self.random.choice((0, 0, 1, len(self.clinics)))
        )
        nodes = dict.fromkeys([self.choose_node(self.clinics.values()), *others])
        for node in nodes:
            node.start_process(node.stop_process(self.random.choice((0, 3))), self.draw_duration())
        return [node.name for node in nodes]

    def crash_coordinator(self):
        """Its disk may be lost at any time, also while a clinic's loss is not yet repaired."""
        node = self.random.choice(
            [node for node in self.coordinators if node.process and node.process.is_alive]
        )
        images = node.stop_process(self.random.choice((0, 3)))
        node.start_process(
            self.random.choice((images, *node.old_images[-1:], {})), self.random.uniform(0, 0.5)
        )
        return node.name

    def start_other_coordinator(self):
        for node in self.coordinators:
            if not (node.process and node.process.is_alive):
                node.start_process(node.copy_disk())
                return node.name
        return None

    def lose_disk(self, is_empty=False):
        if self._loss:
            return None
        node = self.choose_node(self.clinics.values())
        before = node.config.witness and node.get_witness_reply()
        node.stop_process(self.random.choice((0, 3)))
        node.start_process({} if is_empty else self.random.choice(node.old_images), self.draw_duration() / 4)

        def has_rejoined():
            if before:
                after = node.get_witness_reply()
                if after.promised_epoch < before.promised_epoch or after.position.first_index > 1:
                    return False
                if (after.position.last_epoch, after.position.last_index) < (
                    before.position.last_epoch,
                    before.position.last_index,
                ):
                    return False
            return node.service.context.link.joined_sequence is not None or node.name in self.oracle.revoked

        node.is_unrepaired, self._loss = True, (node, has_rejoined)
        return node.name

    def reset_connections(self):
        node = self.choose_node(self.list_nodes())
        for stream in list(node.process.streams):
            if self.random.random() < 0.5:
                stream.reset(self.random.choice((0, 2)))
        return node.name

    def partition_nodes(self):
        names = [*self.clinics, *COORDINATOR_NAMES]
        side = self.random.sample(names, self.random.randint(1, 3))
        others = [name for name in self.random.choice((names, list(self.clinics))) if name not in side]
        pairs = [(first, second) for first in side for second in others]
        reverse_pairs = [pair[::-1] for pair in pairs]
        healed_at = self.world.now + self.draw_duration()
        for pair in self.random.choice((pairs, reverse_pairs, pairs + reverse_pairs)):
            self.world.blocked_until[pair] = healed_at
        return f"{side} from {others} until {healed_at:.2f} s"

    def submit_contribution(self):
        """As through the HTTP API: a repeat, or a delta on any version of any lineage, or on a false one."""
        generator = self.random
        if self._submissions and generator.random() < 0.5:
            node, declaration, data = generator.choice(self._submissions)
            node = generator.choice((node, generator.choice(list(self.clinics.values()))))
            declaration = generator.choice((declaration, self._renumber_base(declaration)))
        else:
            node, expert = generator.choice(list(self.clinics.values())), generator.randrange(EXPERT_COUNT)
            bases = [(0, self.genesis.initial_digests[expert])]
            for chain in self.oracle.chains.values():
                bases += [
                    (version.version, version.digest) for version in chain[-3:] if version.expert == expert
                ]
            head = self.oracle.get_head(self.oracle.assignments.get((node.name, expert), expert))
            version, digest = generator.choice((head[:2], generator.choice(bases)))
            version, digest = generator.choice(
                [(version, digest)] * 4 + [(version, "0" * 64), (1000, digest)]
            )
            codec, delta_generator = (
                node.service.context.codec,
                np.random.default_rng(generator.getrandbits(32)),
            )
            delta = delta_generator.uniform(-1e-3, 1e-3, codec.layout.element_count).astype(np.float32)
            data = codec.encode_delta(codec.layout.split_vector(delta), is_dense=True)
            declaration = Declaration(expert, version, digest, compute_digest(data), 50, is_external=True)
            self._submissions.append((node, declaration, data))
        detail = self._start_request(node, declaration, data)
        # A client that has missed the answer fails over.
        while detail and generator.random() < 0.4:
            self.advance_time(generator.expovariate(1 / 0.1))
            self._start_request(generator.choice(list(self.clinics.values())), declaration, data)
        return detail

    def replay_submissions(self):
        """Clients retry however late, also with another number of the same base weights."""
        for node, declaration, data in self._submissions:
            for repeat in dict.fromkeys(self._renumber_base(declaration) for _ in range(3)):
                self._start_request(node, repeat, data)
                self.advance_time(0.02)

    def _renumber_base(self, declaration):
        numbers = self.oracle.list_equal_versions(declaration.expert, declaration.base_digest)
        numbers = [number for number in numbers if number >= 0 and number != declaration.base_version]
        return (
            msgspec.structs.replace(declaration, base_version=self.random.choice(numbers))
            if numbers
            else declaration
        )

    def _start_request(self, node, declaration, data):
        if not node.is_running or not node.service.model.has_joined:
            return None
        self.oracle.record_submission(node.name, declaration)
        node.process.run_function(node.service.rounds.follow_expert, declaration.expert)
        node.process.run_function(node.tasks.start_task, self._send_request(node.service, declaration, data))
        return f"{node.name} {declaration}"

    async def _send_request(self, service, declaration, data):
        self.oracle.record_request(declaration, 1)
        try:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(
                    _follow_refusal(service.author, declaration, data), self.draw_duration()
                )
        except RefusalError as error:
            if error.code == "conflicting_contribution":
                self.oracle.check_conflict(service.context.name, declaration)
        finally:
            self.oracle.record_request(declaration, -1)

    def call_coordinator(self, event):
        """Return whether a running coordinator has recorded the operator's `event`."""
        for node in self.coordinators:
            if node.is_running:
                with contextlib.suppress(RefusalError):
                    return bool(node.process.run_function(node.service.get_core().send_event, event))
        return None

    def roll_back_model(self):
        round_number = max(0, self.oracle.round - self.random.randrange(3))
        records = self.call_coordinator(RollbackRequested(round_number))
        return f"to round {round_number}" if records else None

    def wipe_witnesses(self):
        return witness_faults.wipe_witnesses(self)

    def wipe_clinics_in_turn(self):
        return durability.wipe_clinics_in_turn(self)

    def read_replica_count(self):
        return durability.read_replica_count(self)

    def control_releases(self):
        return durability.control_releases(self)

    def revoke_clinic(self):
        """A revocation takes a holder away, so it counts as the one loss. Four inbound clinics remain."""
        node = self.choose_node(self.clinics.values())
        if self._loss or self.oracle.counts["revoke_clinic"] or len(self.clinics) < 5:
            return None
        if not self.call_coordinator(RevocationRequested(node.name, discards_copies=True)):
            return None
        node.is_unrepaired = node.is_departing = True
        self._loss = node, lambda: node.name in self.oracle.revoked
        return node.name

    def explain_unsettled(self, min_round):
        members = [node for node in self.clinics.values() if node.name not in self.oracle.revoked]
        if self.oracle.round < min_round:
            return f"round {self.oracle.round + 1} does not close"
        if self.oracle.pending:
            return f"{list(self.oracle.pending)} are not merged"
        if not durability.is_fully_replicated(self):
            return "a version lacks two holders"
        for node in members:
            # Unless the other inbound members span two domains, its work has to wait.
            holders = [other.name for other in members if other is not node and other.config.listen_address]
            if (
                node.service.author.core.submissions
                and self.oracle.privacy.domains.count_domains(holders) >= 2
            ):
                return f"{node.service.author.core.submissions[0].declaration} of {node.name} has no answer"
            for expert in self.genesis.initial_digests:
                head = self.oracle.get_head(self.oracle.assignments.get((node.name, expert), expert))
                if self.read_expert(node.name, node.service.latest, expert) != head[0]:
                    return f"{node.name} does not serve version {head[0]} of expert {expert}"
        return None

    def check_liveness(self):
        """Once the faults stop, a whole round runs and every contribution is merged and served."""
        min_round, deadline = self.oracle.round + 2, self.world.now + CONVERGENCE_TIMEOUT_S
        while reason := self.explain_unsettled(min_round):
            assert self.world.now < deadline, f"liveness: {reason}"
            self.advance_time(0.1)


def open_schedule(seed, clinic_allowance_bytes=None, checks_promises=True, variant="dense"):
    return run_nodes(
        f"{seed} ({variant})",
        lambda directory: SystemSchedule(seed, directory, clinic_allowance_bytes, checks_promises, variant),
    )


@contextlib.contextmanager
def run_nodes(seed, create_schedule):
    """Start the nodes of `seed`. An exception gets the faults so far as a note."""
    with tempfile.TemporaryDirectory() as directory:
        schedule = create_schedule(Path(directory))
        # The product draws its jitter from this generator.
        random.seed(schedule.random.random())
        logger, log_checker = logging.getLogger("peermoe"), LogChecker(schedule.observer)
        logger.addHandler(log_checker)
        try:
            with schedule.oracle.privacy.observe_nodes():
                for node in (schedule.coordinators[0], *schedule.clinics.values()):
                    node.start_process({})
                yield schedule
            schedule.oracle.privacy.check_histories()
        except Exception as error:
            error.add_note("\n".join([f"seed {seed} failed at {schedule.world.now:.3f} s", *schedule.trace]))
            raise
        finally:
            for node in schedule.list_nodes():
                node.stop_process()
            logger.removeHandler(log_checker)


def run_system_schedule(seed: int, fault_names: tuple[str, ...] = (), variant: str = "dense") -> Counter[str]:
    """Return event counts. Any exception is a violation."""
    has_real_allowance = not server_bytes.ACTIONS.keys().isdisjoint(fault_names)
    allowance_bytes = server_bytes.ALLOWANCE_BYTES_PER_CLINIC if has_real_allowance else None
    with open_schedule(seed, allowance_bytes, variant=variant) as schedule:
        schedule.run_faults(fault_names)
        schedule.check_liveness()
    return schedule.oracle.counts + Counter(virtual_ms=round(1000 * schedule.world.now))
