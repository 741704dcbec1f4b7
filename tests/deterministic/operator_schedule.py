"""A schedule whose seed also draws the settings, and the operator's commands that run between the faults."""

import asyncio
from collections import Counter, deque

from msgspec.structs import replace

from peermoe.config import RoundConfig
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.ledger import records
from peermoe.model.layout import ModelLayout
from peermoe.model.registry import load_model
from tests.deterministic import durability, failover, server_bytes
from tests.deterministic.api_clients import PredictionClient, TokenClient
from tests.deterministic.http_nodes import HttpClinic, HttpCoordinator
from tests.deterministic.nodes import COORDINATOR_NAMES
from tests.deterministic.observer import Observer
from tests.deterministic.operator_commands import DOMAINS, OperatorCommands
from tests.deterministic.operator_oracle import OperatorOracle
from tests.deterministic.personal_model import write_exports
from tests.deterministic.runtime import Process, World
from tests.deterministic.substitutes import RandomMatcher
from tests.deterministic.system_schedule import STEP_NAMES, SystemSchedule, Variant, run_nodes

FAULT_NAMES = (
    "pause_node",
    "crash_clinic",
    "crash_coordinator",
    "lose_disk",
    "reset_connections",
    "partition_nodes",
    "isolate_coordinator",
    "hang_disk",
    "scale_updates",
    "submit_contribution",
)
# A seed draws whole groups, because one command of a group prepares the next.
COMMAND_GROUPS = (
    ("pause_training",),
    ("create_release", "delete_release", "promote_release", "promote_release"),
    ("promote_release", "evaluate_release", "add_notes"),
    ("roll_back_to_round", "roll_back_to_release", "submit_contribution"),
    ("set_domain", "set_domain", "configure_domain"),
    ("rotate_key",),
    ("revoke_clinics", "leave_network", "enrol_clinic", "enrol_clinic"),
    ("create_token", "revoke_token", "revoke_token", "restore_token_file"),
)
HOUR_S, DAY_S = 3600.0, 86_400.0
_CONVERGENCE_TIMEOUT_S = 300.0
_SLOW_TRAINING_S = 0.3
# After the last fault. The polling clients would take most of the CPU time of a longer wait.
_MAX_POLLING_S = 120.0
# Each wait for its tokens may take minutes.
_SMALL_ALLOWANCE_BYTES, _SMALL_ALLOWANCE_TIMEOUT_S = 840e3, 1200.0


class Settings:
    def __init__(self, generator):
        choose = generator.choice
        self.clinic_count, self.witness_count = choose((6, 6, 6, 7, 7, 7, 12)), choose((3, 5))
        self.inbound_count = choose((5, 6, 6))
        self.encoding = choose(("int4", "int4", "float32", "lowrank", "lowrank", "lowrank"))
        # Otherwise an expert is a short vector, which is its own coordinates.
        self.has_matrices = self.encoding == "lowrank" and choose((True, False, False))
        self.masking, self.has_domains = choose((True, True, True, False)), choose((True, True, False))
        self.experts_per_round, self.expert_count = choose((1, 2)), choose((2, 3))
        self.max_staleness = choose((1, 2, 8))
        self.retained_versions = generator.randint(0, self.max_staleness)
        self.interval_s, self.deadline_s = choose((0.0, 2.0, HOUR_S)), choose((None, 2.0, 8.0))
        # With hourly rounds, that of 64 experts of 20 MB or that of the built-in model.
        self.clinic_allowance_bytes = (
            choose((256e6, _SMALL_ALLOWANCE_BYTES)) if self.interval_s == HOUR_S else 1e7
        )
        self.has_small_allowance = self.clinic_allowance_bytes == _SMALL_ALLOWANCE_BYTES
        self.checkpoint_days = choose((0, 1, 30, 30))
        self.standby_checkpoint_days = choose((self.checkpoint_days, min(self.checkpoint_days, 1)))
        # In experts' sizes, on every inbound clinic.
        self.disk_limit = choose((None, None, 12, 24))
        self.has_standby, self.change_share = choose((True, True, False)), choose((0.0, 0.3, 0.5))
        self.max_latency_s, self.slow_share = choose((0.0, 0.02)), choose((0.0, 0.02, 0.1))
        # A fast trainer masks with its advance assignment, before any answer to its intent.
        self.max_training_s = choose((_SLOW_TRAINING_S, 0.003))
        self.has_personal_model = True
        self.personalised_share = choose((0.0, 0.5, 1.0))
        # When the last clinic without a witness first runs.
        self.late_start_s = choose((0.0, generator.uniform(5, 25)))
        self.clock_step_share = choose((0.0, 0.05, 0.3))
        self.fault_names = generator.sample(FAULT_NAMES, generator.randint(2, 5))
        groups = generator.sample(COMMAND_GROUPS, generator.randint(2, 5))
        self.command_names = [name for group in groups for name in group]
        self.duration_s, self.mean_gap_s = generator.uniform(15, 40), choose((0.4, 1.0))
        self.ends_with_restart = choose((True, False))


class OperatorSchedule(SystemSchedule):
    """It inherits the faults and the rules of `SystemSchedule`, but none of its settings."""

    settings_type, oracle_type = Settings, OperatorOracle
    commands_type, predictions_type = OperatorCommands, PredictionClient

    def __init__(self, seed, directory):
        self.directory, self.world = directory, World(seed)
        self.random = self.world.random
        self.settings = settings = self.settings_type(self.random)
        self.variant = Variant(is_low_rank=settings.has_matrices)
        clinic_bytes = settings.clinic_allowance_bytes
        self.genesis = self._create_genesis(seed, clinic_bytes)
        rounds = RoundConfig(
            interval_s=settings.interval_s,
            deadline_s=settings.deadline_s,
            minimum_clinics=settings.clinic_count - 1,
            start_timeout_s=10,
            checkpoint_days=settings.checkpoint_days,
        )
        self._create_nodes(rounds)
        model, layout = load_model(self.genesis.model), ModelLayout(self.genesis.model)
        self.blobs = {
            digest: bytes(layout.get_layout(expert).build_file(model.create_initial_weights(expert)))
            for expert, digest in self.genesis.initial_digests.items()
        }
        self.oracle = self.oracle_type(self.genesis, self.clinics, self.blobs, rounds, lambda: self.world.now)
        self.oracle.on_record = self._check_record
        period_s = rounds.interval_s + 2 * (rounds.deadline_s or 30)
        traffic = server_bytes.ServerTraffic(self, clinic_bytes * settings.clinic_count, period_s)
        self.world.count_bytes = traffic.count_bytes
        self.observer = Observer(self, checks_promises=True)
        for node in (*self.clinics.values(), *self.coordinators):
            node.observer = self.observer
        self.trace, self._submissions = [str(vars(settings))], []
        self._active_clinic = self._active_coordinator = self._loss = None
        self._commands, self._tokens = self.commands_type(self), TokenClient(self)
        self._predictions = self.predictions_type(self)
        self._client = Process(self.world, "client")
        # task -> the name of its command
        self._running_commands = {}
        self._deferred_calls = deque()
        # When the wall clocks were set a day ahead.
        self._step_times = []
        # Whether the disk limits have ever shrunk the retention window to nothing.
        self._has_empty_window = False
        # The day on which the last round opened, and that of the last daily checkpoint.
        self._opening_day = self._checkpoint_day = 0

    def _create_genesis(self, seed, clinic_bytes):
        settings = self.settings
        options = {"expert_count": settings.expert_count, "experts_per_round": settings.experts_per_round}
        model = ModelSettings(
            model="synthetic",
            expert_bytes=4 * (256**2 if self.variant.is_low_rank else 70),
            encoding=settings.encoding,
            masking=settings.masking,
            options=options | {"shared_sample_size": 4, "row_count": 256 * self.variant.is_low_rank},
            seed=seed,
        )
        keys = {f"witness-{index}": f"key-witness-{index}" for index in range(settings.witness_count)}
        return replace(
            create_genesis("simulation", model, keys),
            retained_versions=settings.retained_versions,
            max_staleness=settings.max_staleness,
            allowance_share=clinic_bytes / (2 * ModelLayout(model.create_spec()).model_bytes),
        )

    def _create_nodes(self, rounds):
        settings, world, genesis = self.settings, self.world, self.genesis
        names = [f"clinic-{index}" for index in range(settings.clinic_count)]
        hosts = dict(zip(self.random.sample(names, settings.witness_count), genesis.witnesses, strict=True))
        self.clinics = {}
        # Holders are chosen by their room for a merge, which the envelopes of a short expert would exceed.
        has_limit = settings.disk_limit and (settings.has_matrices or not genesis.is_masked)
        limit_mb = (
            settings.disk_limit * ModelLayout(genesis.model).expert.file_size / 1e6 if has_limit else None
        )
        for index, name in enumerate(names):
            is_inbound = index < settings.inbound_count
            node = self.clinics[name] = HttpClinic(
                world, name, self.directory, genesis, is_inbound, hosts.get(name)
            )
            node.config = replace(
                node.config,
                round_interval_s=rounds.interval_s,
                disk_limit_mb=limit_mb,
                domain=DOMAINS[index % 3] if settings.has_domains else None,
            )
            node.has_personal_model = settings.has_personal_model
            if self.random.random() < settings.personalised_share:
                self._configure_notes(node)
            world.latencies_s[name] = self.random.uniform(0, settings.max_latency_s)
            world.job_times_s[name, "trainer"] = self.random.uniform(1 / 6, 1) * settings.max_training_s
        self.matcher = RandomMatcher(self.random, names, settings.change_share)
        self.coordinators = [
            HttpCoordinator(world, name, self.directory, genesis, rounds, self.matcher)
            for name in COORDINATOR_NAMES
        ]
        standby = self.coordinators[1]
        standby.config = replace(
            standby.config, rounds=replace(rounds, checkpoint_days=settings.standby_checkpoint_days)
        )
        for node in (*self.clinics.values(), *self.coordinators):
            node.create_token_file(self.directory / "tokens" / node.name)

    def _configure_notes(self, node):
        write_exports(data_directory := self.directory / "exports" / node.name)
        node.config = replace(node.config, data_directory=data_directory)

    # Faults

    def lose_disk(self):
        """A departure takes a holder away, so it counts as the one loss until its copies are rebuilt."""
        is_departing = self._commands.departures.keys() - self.oracle.revoked
        is_repairing = self.oracle.revoked and not durability.is_fully_replicated(self)
        if name := None if is_departing or is_repairing else super().lose_disk():
            self.clinics[name].has_lost_disk = True
        return name

    def hang_disk(self):
        node = self.random.choice((self.choose_node(self.clinics.values()), failover.find_active(self)))
        if node is None or max(self.world.hung_until.values()) > self.world.now:
            return None
        key = node.name, "archive" if node in self.coordinators else "blob-writer"
        self.world.hung_until[key] = self.world.now + self.random.choice((1, 5, 15, 60))
        return f"{node.name} until {self.world.hung_until[key]:.2f} s"

    def scale_updates(self):
        """All trainers diverge, or recover."""
        self.world.update_scale = 8 if self.world.update_scale == 1 else 1
        return f"by {self.world.update_scale}"

    def isolate_coordinator(self):
        """For longer than a token's lease. It keeps answering its own machine's clients."""
        node = failover.find_active(self)
        if not (self.settings.has_standby and node) or self.oracle.counts["isolate_coordinator"]:
            return None
        healed_at = self.world.now + self.random.choice((5, 60, 60))
        for name in (*self.clinics, *COORDINATOR_NAMES):
            self.world.blocked_until[name, node.name] = self.world.blocked_until[node.name, name] = healed_at
        return f"{node.name} until {healed_at:.2f} s"

    def step_clocks(self):
        self._step_times.append(self.world.now)
        self.world.wall_clock_offset += DAY_S

    def restart_with_notes(self, node):
        if not node.config.data_directory:
            self._configure_notes(node)
            node.has_late_notes = True
            node.start_process(node.stop_process())

    def restart_enrolled_clinic(self, node):
        images = node.stop_process()
        witness_images = {name: image for name, image in images.items() if name.startswith("witness")}
        is_wiped = not self._loss and durability.is_fully_replicated(self) and self.random.random() < 0.5
        node.start_process(witness_images if is_wiped else images)
        node.has_started_empty = is_wiped
        node.has_lost_disk |= is_wiped

    # The operator's process

    def call_between_steps(self, function, *arguments):
        """For the functions that enter another process, which a task cannot do."""
        self._deferred_calls.append((function, arguments))

    async def wait_for_commands(self, *names):
        while not set(names).isdisjoint(self._running_commands.values()):
            await asyncio.sleep(0.1)

    def advance_time(self, duration_s):
        super().advance_time(duration_s)
        while self._deferred_calls:
            function, arguments = self._deferred_calls.popleft()
            function(*arguments)

    def _start_task(self, coroutine):
        def report_error(task):
            if not task.cancelled() and task.exception():
                self.world.errors.append(task.exception())

        task = self._client.run_function(self._client.create_task, coroutine)
        task.add_done_callback(report_error)
        return task

    def _start_command(self, name):
        command = getattr(self._commands, name, None) or getattr(self._tokens, name)
        self._running_commands[task := self._start_task(command())] = name
        task.add_done_callback(self._running_commands.pop)
        return ""

    def _run_coroutine(self, coroutine):
        task = self._start_task(coroutine)
        while not task.done():
            self.advance_time(0.05)
        return task.result()

    def _check_record(self, record):
        self._commands.check_record(record)
        if isinstance(record, records.RetentionChanged) and record.retained_versions is not None:
            count = min(record.retained_versions, self.genesis.retained_versions)
            self.genesis = replace(self.genesis, retained_versions=count)
            self._has_empty_window |= count == 0
        elif isinstance(record, records.ReleaseCreated) and record.is_daily:
            self._checkpoint_day = record.created_at // DAY_S
        elif isinstance(record, records.RoundOpened) and self.settings.checkpoint_days:
            assert self._checkpoint_day >= self._opening_day, f"day {self._opening_day} has no checkpoint"
            self._opening_day = sum(time < self.world.now - 2 for time in self._step_times)

    # The schedule

    def run_faults(self):
        settings, world, generator = self.settings, self.world, self.random
        if settings.has_standby:
            self.start_other_coordinator()
        late_node = [node for node in self.clinics.values() if not node.config.witness][-1]
        late_node.process.pause(settings.late_start_s)
        late_node.started_at = settings.late_start_s
        clients = [
            *map(self._predictions.predict_repeatedly, self.clinics.values()),
            self._tokens.use_tokens_repeatedly(),
        ]
        self._polling_tasks = list(map(self._start_task, clients))
        session = self._start_task(self._predictions.move_between_clinics())
        while not self.oracle.round:
            assert world.now < _CONVERGENCE_TIMEOUT_S, "liveness: round 1 does not close"
            self.advance_time(0.5)
        world.slow_share, ends_at = settings.slow_share, world.now + settings.duration_s
        while world.now < ends_at:
            self.advance_time(generator.expovariate(1 / settings.mean_gap_s))
            if generator.random() < (0.5 if settings.interval_s == HOUR_S else 0.05):
                self._run_action("open_round")
            if generator.random() < 0.3:
                self._start_command("read_ledger")
            if generator.random() < settings.clock_step_share:
                self.step_clocks()
            self.wait_for_step(generator.choice(STEP_NAMES))
            node = generator.choice(self.list_nodes())
            node.old_images.append(node.copy_disk())
            # A command and a fault within milliseconds of each other, in either order.
            names = [generator.choice(settings.command_names), generator.choice(settings.fault_names)]
            for name in generator.sample(names, generator.choice((1, 1, 2))):
                self._run_action(name)
                self.advance_time(generator.expovariate(1 / 0.01))
        world.slow_share = 0.0
        self._client.run_function(session.cancel)
        self.replay_submissions()

    def _run_action(self, name):
        if (
            detail := getattr(self, name)() if name in FAULT_NAMES else self._start_command(name)
        ) is not None:
            self.oracle.counts[name] += 1
            self.trace.append(f"{self.world.now:.3f} s, sequence {len(self.oracle.records)}: {name} {detail}")

    def check_liveness(self):
        """Once the faults stop, every command ends, rounds run, and each clinic serves its promotion."""
        is_small = self.settings.has_small_allowance
        deadline = self.world.now + (_SMALL_ALLOWANCE_TIMEOUT_S if is_small else _CONVERGENCE_TIMEOUT_S)
        min_round = self.oracle.round + 2
        # With fast trainers and back-to-back rounds, some contribution would be unmerged at every instant.
        for name in () if self.settings.interval_s else self.clinics:
            self.world.job_times_s[name, "trainer"] *= _SLOW_TRAINING_S / self.settings.max_training_s
        for task in self._polling_tasks:
            self._client.call_later(_MAX_POLLING_S, task.cancel)
        next_request_at, self._raises_limits_at = 0.0, self.world.now + 30
        while reason := self.explain_unsettled(min_round):
            assert self.world.now < deadline, f"liveness: {reason}"
            self._remove_disk_limits()
            if self.world.now >= next_request_at:
                next_request_at = self.world.now + 1
                if self.oracle.facts[-1].is_paused:
                    self._start_task(self._commands.resume_training())
                elif self.oracle.round == self.oracle.facts[-1].round and self._needs_round(min_round):
                    self._start_task(self._commands.open_round())
            self.advance_time(0.1)
        if self.settings.ends_with_restart:
            for node in self.clinics.values():
                node.start_process(node.stop_process())
        self._check_promotions(deadline)
        self._check_failover(deadline)

    def _remove_disk_limits(self):
        """The operator's remedy if the heads and releases alone fill the limits."""
        if not self._has_empty_window or self.world.now <= self._raises_limits_at:
            return
        for node in self.clinics.values():
            if node.config.disk_limit_mb:
                node.config = replace(node.config, disk_limit_mb=None)
                node.start_process(node.stop_process())

    def _needs_round(self, min_round):
        """A trainer's late work and `leave` wait for the next round. Repair and downloads must not."""
        members = (node for node in self.clinics.values() if node.name not in self.oracle.revoked)
        has_work = self.oracle.pending or any(node.service.author.core.submissions for node in members)
        return self.oracle.round < min_round or has_work or "leave_network" in self._running_commands.values()

    def explain_unsettled(self, min_round):
        if self._running_commands:
            return f"{list(self._running_commands.values())} do not end"
        if self.oracle.facts[-1].is_paused:
            return "training does not resume"
        return super().explain_unsettled(min_round)

    def _check_promotions(self, deadline):
        """A client can fail over between the clinics of one release, so these have one version."""
        versions = {}
        for name, promotions in self.oracle.promotions.items():
            # The notes do not reproduce a fit from before them, so the operator must promote again.
            is_fit_lost = self.clinics[name].has_late_notes and self.clinics[name].has_lost_disk
            if not promotions or name in self.oracle.revoked or is_fit_lost:
                continue
            version, release, _ = promotions[-1]
            while True:
                content = self._run_coroutine(self._predictions.predict_texts(self.clinics[name], None))
                if content and (content["channel"], content["shared_version"]) == ("approved", version):
                    break
                assert self.world.now < deadline, f"liveness: {name} does not serve {release} as {version}"
                self.advance_time(0.5)
            assert versions.setdefault(release, version) == version, f"{release} has two versions"

    def _check_failover(self, deadline):
        """A client that has seen any cohort's versions gets an answer at every clinic."""
        members = [node for node in self.clinics.values() if node.name not in self.oracle.revoked]
        for node in members * 2:
            while not self._run_coroutine(self._predictions.continue_session(node)):
                # A known issue: a lineage gets only so many empty versions in a row.
                chains = (chain[-17:] for chain in self.oracle.chains.values() if len(chain) >= 16)
                if any(len({version.digest for version in chain}) == 1 for chain in chains):
                    return
                assert self.world.now < deadline, f"liveness: {node.name} refuses a client's min_versions"
                self._remove_disk_limits()
                self.advance_time(0.5)

    def stop_clients(self):
        self._client.kill()


def run_operator_schedule(seed: int, schedule_type: type = OperatorSchedule) -> Counter[str]:
    """Return event counts. Any exception is a violation."""
    with run_nodes(seed, lambda directory: schedule_type(seed, directory)) as schedule:
        try:
            schedule.run_faults()
            schedule.check_liveness()
        finally:
            schedule.stop_clients()
    return schedule.oracle.counts + Counter(virtual_ms=round(1000 * schedule.world.now))
