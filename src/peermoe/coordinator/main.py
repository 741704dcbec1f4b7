"""Entry point of the coordinator process."""

import gc
from pathlib import Path

from peermoe.config import CoordinatorConfig, load_config
from peermoe.coordinator.api import CoordinatorApi
from peermoe.coordinator.enrolment import EnrolmentListener
from peermoe.coordinator.promotion_policy import PromotionPolicy
from peermoe.coordinator.service import CoordinatorService
from peermoe.enrolment.authority import verify_certificate
from peermoe.ledger.records import load_genesis
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.migrations.startup import migrate_coordinator_state
from peermoe.runtime.process import run_node
from peermoe.runtime.tasks import TaskOwner


def run_coordinator(config_path: Path) -> None:
    """Run until SIGTERM or SIGINT. Raises InputError."""
    config = load_config(config_path, CoordinatorConfig)
    verify_certificate(config.credentials.certificate_file, config.credentials.ca_file)
    # A round allocates many small objects without cycles; the default threshold would rescan them often.
    gc.set_threshold(100_000)

    async def start_node(tasks: TaskOwner) -> None:
        genesis = load_genesis(config.genesis_file)
        migrate_coordinator_state(config, genesis)
        matcher = create_matcher(config.rounds.matching or DEFAULT_STRATEGY, genesis.model)
        service = CoordinatorService(config, genesis, matcher, tasks)
        tasks.start_service(service.archive.flush_on_shutdown())
        api = CoordinatorApi(service)
        if config.enrolment:
            await EnrolmentListener(service).start_serving(tasks)
        await api.server.start_serving(tasks)
        tasks.start_service(api.tokens.keep_file_imported())
        tasks.start_service(api.recorder.record_history())
        if config.promotion:
            tasks.start_service(PromotionPolicy(service, config.promotion).run_schedule())

    run_node(config, start_node)
