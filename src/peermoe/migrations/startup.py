"""The migrations of each kind of node, oldest first."""

import shutil
from collections.abc import Callable

from peermoe.config import ClinicConfig, CoordinatorConfig
from peermoe.ledger.records import NetworkCreated
from peermoe.migrations.enrolment_files import migrate_enrolment_files
from peermoe.migrations.served_bundle import migrate_served_files
from peermoe.migrations.unowned_state import mark_unowned_state


def _delete_dial_counts(config: ClinicConfig | CoordinatorConfig, _: NetworkCreated) -> None:
    shutil.rmtree(config.state_directory / "reconnects", ignore_errors=True)
    for path in config.state_directory.glob("dials.sqlite*"):
        path.unlink()


_CLINIC_MIGRATIONS: list[Callable[[ClinicConfig, NetworkCreated], None]] = [
    mark_unowned_state,
    _delete_dial_counts,
    migrate_served_files,
]

_COORDINATOR_MIGRATIONS: list[Callable[[CoordinatorConfig, NetworkCreated], None]] = [
    migrate_enrolment_files,
    _delete_dial_counts,
]


def migrate_clinic_state(config: ClinicConfig, genesis: NetworkCreated) -> None:
    for migrate_state in _CLINIC_MIGRATIONS:
        migrate_state(config, genesis)


def migrate_coordinator_state(config: CoordinatorConfig, genesis: NetworkCreated) -> None:
    for migrate_state in _COORDINATOR_MIGRATIONS:
        migrate_state(config, genesis)
