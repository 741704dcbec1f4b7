"""The machines of a simulated network. Each keeps a disk, and runs one real node process at a time."""

import shutil
from pathlib import Path

from peermoe.clinic.node import ClinicNode
from peermoe.config import ApiConfig, ClinicConfig, CoordinatorConfig, Credentials, LinkConfig
from peermoe.coordinator.service import CoordinatorService
from peermoe.ledger.witness import Promise, Witness
from peermoe.model.layout import ModelLayout
from peermoe.runtime.tasks import TaskOwner
from tests.deterministic.durability import StatefulAggregator
from tests.deterministic.observer import ObservedClinicNode, open_blob_files
from tests.deterministic.runtime import Process
from tests.deterministic.substitutes import Disk, SimulatedEnvironment

COORDINATOR_NAMES = ("primary", "standby")


def create_credentials(role, name):
    return Credentials(ca_file=Path(), certificate_file=Path(role, name), key_file=Path())


def _create_common_fields(role, name, directory):
    return {
        "state_directory": directory,
        "genesis_file": Path(),
        "credentials": create_credentials(role, name),
        "api": ApiConfig(port=1, token_file=Path()),
    }


class _ObservedProcess(Process):
    def run_ready(self):
        super().run_ready()
        if self.is_alive:
            self.on_step()


class Node:
    def __init__(self, world, name, config, genesis):
        self.name = name
        # Set by the schedule before the first start.
        self.observer = None
        self.genesis = genesis
        self.config = config
        self.process = self.service = self.tasks = None
        # Copies of the disk that a rollback may restore; the first is empty.
        self.old_images = [{}]
        self._world = world

    @property
    def is_running(self):
        return bool(self.process) and self.process.is_alive and self.process.paused_until <= self._world.now

    def copy_disk(self):
        return self.process.disk.copy_images() if self.process else {}

    def stop_process(self, notice_s=0.0):
        """Return the disk as it was at the crash."""
        images = self.copy_disk()
        if self.process:
            self.process.kill(notice_s)
            self.process.disk.close()
            self.process.disk = Disk(images)
        return images

    def start_process(self, images, downtime_s=0.0):
        self.process = _ObservedProcess(self._world, self.name)
        self.process.on_step = self._handle_step
        self.process.disk = Disk(images)
        self.process.pause(downtime_s)
        self.tasks = self.process.run_function(TaskOwner)
        self.tasks.stopped.add_done_callback(self._handle_stop)
        self.service = self.process.run_function(self._create_service)

    def _handle_step(self):
        """Called whenever the process has nothing left to run at the current time."""

    def _handle_stop(self, stopped):
        if not stopped.cancelled():
            stopped.get_loop().report_error(stopped.exception())


class Coordinator(Node):
    def __init__(self, world, name, directory, genesis, rounds, matcher):
        fields = _create_common_fields("coordinator", "coordinator", directory)
        super().__init__(
            world, name, CoordinatorConfig(**fields, listen_address=f"{name}:1", rounds=rounds), genesis
        )
        self._matcher = matcher

    def _create_service(self):
        service = CoordinatorService(
            self.config,
            self.genesis,
            self._matcher,
            self.tasks,
            SimulatedEnvironment(self.process, self.observer),
            min_tail_bytes=0,
            create_aggregator=StatefulAggregator,
        )
        add_batch = service.archive.add_batch

        def add_checked_batch(batch, records, starts_at_snapshot=False):
            self.observer.check_batch(batch)
            add_batch(batch, records, starts_at_snapshot)

        service.archive.add_batch = add_checked_batch
        return service


class Clinic(Node):
    def __init__(self, world, name, directory, genesis, is_inbound, witness):
        # Blobs above the inline size are real files.
        self._blob_directory = directory / name / "blobs"
        self._blob_directory.mkdir(parents=True)
        self._release_directory = directory / name / "releases"
        expert_mb = ModelLayout(genesis.model).expert.file_size / 1e6
        config = ClinicConfig(
            **_create_common_fields("clinic", name, directory / name),
            coordinator_addresses=[f"{coordinator}:1" for coordinator in COORDINATOR_NAMES],
            listen_address=f"{name}:1" if is_inbound else None,
            link=LinkConfig(uplink_mbps=world.random.choice((10, 100, 1000))),
            # Every expert in memory, one of them, or none.
            expert_memory_mb=world.random.choice((3000, 1.4, 0.3)) * expert_mb,
            prediction_process=False,
            witness=witness and create_credentials("witness", witness),
        )
        super().__init__(world, name, config, genesis)
        # True from a disk loss or a revocation until everything that the clinic held has two holders again.
        self.is_unrepaired = False
        # True from the request for a revocation or for `leave` until a new enrolment.
        self.is_departing = False
        self.enrolled_at = 0.0

    @property
    def pins(self):
        return self.service.context.store.pins

    def copy_disk(self):
        """A restored blob is one file, without separate parts or packs."""
        names = sorted(
            name for name in open_blob_files(self._blob_directory).list_digests() if "." not in name
        )
        releases = {path.name: path.read_bytes() for path in self._release_directory.glob("*")}
        return super().copy_disk() | {"blob_files": names, "release_files": releases}

    def start_process(self, images, downtime_s=0.0):
        for directory in (self._blob_directory, self._release_directory):
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
        for name, content in images.get("release_files", {}).items():
            (self._release_directory / name).write_bytes(content)
        for digest in images.get("blob_files", ()):
            (self._blob_directory / digest).write_bytes(self.observer.get_blob(digest))
        super().start_process(images, downtime_s)

    def _handle_step(self):
        self.observer.check_versions(self.name, self.service.latest)

    def get_witness_reply(self):
        return Witness(self.process.disk.open_database("witness.sqlite")).handle_request(Promise(0, ""))

    def _create_service(self):
        arguments = (self.config, self.genesis, self.tasks, SimulatedEnvironment(self.process, self.observer))
        return (
            ObservedClinicNode(self.observer, *arguments)
            if self.observer.checks_promises
            else ClinicNode(*arguments, enrolled_at=self.enrolled_at)
        )
