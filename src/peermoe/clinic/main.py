"""Entry point of a clinic process."""

from pathlib import Path

from peermoe.clinic.api import ClinicApi
from peermoe.clinic.node import ClinicNode
from peermoe.config import ClinicConfig, load_config
from peermoe.ledger.records import load_genesis
from peermoe.runtime.process import run_node
from peermoe.runtime.tasks import TaskOwner


def run_clinic(config_path: Path) -> None:
    """Run until SIGTERM or SIGINT. Raises InputError."""
    config = load_config(config_path, ClinicConfig)

    async def start_node(tasks: TaskOwner) -> None:
        await ClinicApi(ClinicNode(config, load_genesis(config.genesis_file), tasks)).server.start_serving(
            tasks, has_own_thread=True
        )

    run_node(config, start_node)
