"""Entry point of the coordinator process."""

import asyncio
import gc
from pathlib import Path

from peermoe.config import CoordinatorConfig, load_config
from peermoe.coordinator.api import CoordinatorApi
from peermoe.coordinator.enrolment import EnrolmentListener
from peermoe.coordinator.promotion_policy import PromotionPolicy
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import POLL_S
from peermoe.enrolment.authority import verify_certificate
from peermoe.ledger.records import load_genesis
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.migrations.startup import migrate_coordinator_state
from peermoe.runtime.process import run_node
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.front_end import FrontEndPool

# A round allocates many objects without cycles, and frees them at its close. Scanning them earlier stalls it.
_MIN_YOUNG_COUNT, _MAX_YOUNG_COUNT = 20_000, 1_000_000
_COLLECTIONS_PER_FULL = 10
# With more new connections in a poll, the fleet is reconnecting, which a collection would only delay.
_MIN_RECONNECTION_COUNT = 50


async def _collect_between_rounds(service: CoordinatorService) -> None:
    while True:
        connection_count = len(service.endpoint.connections)
        await asyncio.sleep(POLL_S)
        if len(service.endpoint.connections) > connection_count + _MIN_RECONNECTION_COUNT:
            continue
        young_count, _, collection_count = gc.get_count()
        if young_count > _MIN_YOUNG_COUNT and not service.progress.is_round_unserved:
            gc.collect(2 if collection_count >= _COLLECTIONS_PER_FULL else 1)


def run_coordinator(config_path: Path) -> None:
    """Run until SIGTERM or SIGINT. Raises InputError."""
    config = load_config(config_path, CoordinatorConfig)
    verify_certificate(config.credentials.certificate_file, config.credentials.ca_file)
    gc.set_threshold(_MAX_YOUNG_COUNT)

    async def start_node(tasks: TaskOwner) -> None:
        genesis = load_genesis(config.genesis_file)
        migrate_coordinator_state(config, genesis)
        matcher = create_matcher(config.rounds.matching or DEFAULT_STRATEGY, genesis.model)
        service = CoordinatorService(config, genesis, matcher, tasks)
        service.endpoint.front_ends = FrontEndPool(config.credentials)
        tasks.start_service(service.archive.flush_on_shutdown())
        api = CoordinatorApi(service)
        if config.enrolment:
            await EnrolmentListener(service).start_serving(tasks)
        await api.server.start_serving(tasks)
        tasks.start_service(api.tokens.keep_file_imported())
        tasks.start_service(api.recorder.record_history())
        tasks.start_service(_collect_between_rounds(service))
        if config.promotion:
            tasks.start_service(PromotionPolicy(service, config.promotion).run_schedule())

    run_node(config, start_node)
