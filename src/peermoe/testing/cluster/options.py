"""What the launcher is asked to run."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import cycle
from pathlib import Path
from typing import Any

from peermoe.config import NoteFormat, RoundConfig
from peermoe.coordinator.core.scheduler import MIN_INBOUND_CLINICS
from peermoe.data.exports import check_exports
from peermoe.data.links import FAULT_TOLERANT_INBOUND_COUNT, Link, read_links
from peermoe.data.schema import bind_columns
from peermoe.enrolment.authority import COORDINATOR_NAME, check_clinic_name
from peermoe.errors import InputError
from peermoe.model.protocol import ModelSpec
from peermoe.testing.cluster.report import LinkMode
from peermoe.testing.cluster.schedule import Fault

# Without links.csv all clinics are equal, so the rates only have to be plausible.
_DEFAULT_LINK = Link(100, 100, inbound=True)
_MIN_CLINIC_COUNT = 3


@dataclass(frozen=True)
class ClinicInput:
    name: str
    link: Link
    data_directory: Path | None = None


@dataclass(frozen=True, kw_only=True)
class Machines:
    """Spreads a cluster on emulated links over several machines, each of which runs its own launcher."""

    # Runs the coordinator and its standbys.
    server_host: str
    clinic_hosts: Mapping[str, str]
    local_host: str | None
    # The emulators' UDP port, and the first of the nodes' API ports.
    first_port: int


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    state_directory: Path
    clinics: Sequence[ClinicInput]
    # The fields of ModelSettings that the user gave. The others keep their default, or their stored value.
    model_overrides: Mapping[str, Any] = field(default_factory=dict)
    note_format: NoteFormat = field(default_factory=NoteFormat)
    # The options `--text-column` and `--column`.
    text_columns: Sequence[str] = ()
    declarations: Sequence[str] = ()
    rounds: RoundConfig = field(default_factory=lambda: RoundConfig(interval_s=0))
    train: bool = True
    standby_count: int = 0
    emulate_links: bool = False
    link_scale: float = 1.0
    server_mbps: float = 2000.0
    round_trip_range_ms: tuple[float, float] = (0.0, 0.0)
    disk_limit_mb: float | None = None
    coordinator_api_port: int | None = None
    paused_fraction: float = 0.0
    faults: Sequence[Fault] = ()
    keep_running: bool = False
    # For runs that no outside tool supervises: a node that exits by itself ends the run with an error.
    fail_on_node_exit: bool = False
    report_file: Path | None = None
    report_details: bool = False
    machines: Machines | None = None
    # Each node runs its `command`, as deployed. A fork instead shares memory and starts sooner.
    execute_commands: bool = False
    # Restricts each clinic to one core, if its machine has as many.
    pin_clinics: bool = False

    @property
    def clinic_count(self) -> int:
        """Without the storage peers."""
        return sum(clinic.link.role == "clinic" for clinic in self.clinics)

    @property
    def link_mode(self) -> LinkMode:
        return "emulated" if self.emulate_links else "unshaped"

    @property
    def standby_names(self) -> list[str]:
        return [f"standby-{number}" for number in range(1, self.standby_count + 1)]

    def map_domains(self) -> dict[str, str | None]:
        """A coordinator with standbys is in the clinics' first domain, and they are in the next ones."""
        domains = {clinic.name: clinic.link.domain for clinic in self.clinics}
        declared = sorted(set(filter(None, domains.values()))) if self.standby_count else []
        return domains | dict(zip((COORDINATOR_NAME, *self.standby_names), cycle(declared)))

    def get_host(self, name: str) -> str:
        return (
            self.machines.clinic_hosts.get(name, self.machines.server_host) if self.machines else "127.0.0.1"
        )

    def is_local(self, name: str) -> bool:
        return not self.machines or self.get_host(name) == self.machines.local_host

    def scale_link(self, link: Link) -> Link:
        scale = self.link_scale
        return replace(link, uplink_mbps=link.uplink_mbps * scale, downlink_mbps=link.downlink_mbps * scale)


def list_clinics(data_directory: Path, *, require_links: bool) -> list[ClinicInput]:
    try:
        paths = sorted(data_directory.absolute().iterdir())
    except OSError as error:
        raise InputError(f"cannot read data directory {data_directory}: {error.strerror}") from error
    directories = [path for path in paths if path.is_dir() and not path.name.startswith(".")]
    if not directories:
        raise InputError(f"data directory {data_directory} has no subdirectories; expected one per clinic")
    links_file = next((path for path in paths if path.name.lower() == "links.csv"), None)
    if links_file is None:
        if require_links:
            raise InputError(f"the link rates must be in {data_directory / 'links.csv'}: no such file")
        return [ClinicInput(path.name, _DEFAULT_LINK, path) for path in directories]
    links = read_links(links_file)
    if missing_names := [path.name for path in directories if path.name not in links]:
        raise InputError(
            f"{links_file} has no row for the clinic {missing_names[0]!r} ({len(missing_names)} are missing)"
        )
    # A storage peer has a row, but needs no directory.
    storage_peers = [ClinicInput(name, link) for name, link in links.items() if link.role == "storage"]
    clinics = [ClinicInput(path.name, links[path.name], path) for path in directories]
    return [clinic for clinic in clinics if clinic.link.role == "clinic"] + storage_peers


def check_clinics(options: ClusterOptions, spec: ModelSpec) -> None:
    inbound_count = sum(clinic.link.inbound for clinic in options.clinics)
    if inbound_count < MIN_INBOUND_CLINICS:
        raise InputError(
            f"{inbound_count} of the {len(options.clinics)} clinics are inbound; a network needs "
            f"{MIN_INBOUND_CLINICS} inbound clinics to start, and {FAULT_TOLERANT_INBOUND_COUNT} to make "
            "progress through a failure"
        )
    if options.clinic_count < _MIN_CLINIC_COUNT:
        raise InputError(
            f"there are {options.clinic_count} clinics besides the storage peers; a network needs "
            f"{_MIN_CLINIC_COUNT}"
        )
    note_format = bind_columns(options.note_format, spec.get_columns())
    for clinic in options.clinics:
        check_clinic_name(clinic.name)
        if clinic.name in options.standby_names:
            raise InputError(f"the clinic name {clinic.name!r} is that of a standby; choose another")
        if clinic.data_directory:
            check_exports(clinic.data_directory, spec.labels, note_format)
