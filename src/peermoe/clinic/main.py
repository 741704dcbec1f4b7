"""Entry point of a clinic process."""

import asyncio
import contextlib
import gc
import os
import sys
from functools import partial
from pathlib import Path

import msgspec

from peermoe.clinic.api import ClinicApi
from peermoe.clinic.key_rotation import KeyRotation, install_rotated_key, read_earlier_share_secrets
from peermoe.clinic.model_storage import is_small_builtin_model
from peermoe.clinic.node import ClinicNode
from peermoe.clinic.prediction_process import choose_node_niceness, fork_prediction_process
from peermoe.clinic.state_owner import (
    StateOwner,
    check_pin_owner,
    create_foreign_state_error,
    create_owner,
    record_state_owner,
    verify_state_owner,
)
from peermoe.clinic.storage_api import StorageApi
from peermoe.config import ClinicConfig, load_config
from peermoe.enrolment.authority import get_issue_time, load_certificate, verify_certificate
from peermoe.enrolment.former_witness import record_revocation, remove_revoked_witness
from peermoe.enrolment.storage_address import check_storage_peer
from peermoe.enrolment.stored_model import load_current_genesis, store_current_genesis
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import RefusalError
from peermoe.migrations.startup import migrate_clinic_state
from peermoe.migrations.unowned_state import is_unowned_state
from peermoe.runtime.loops import start_loop_thread
from peermoe.runtime.process import run_node
from peermoe.runtime.tasks import TaskOwner


def _adopt_legacy_state(node: ClinicNode, owner: StateOwner, is_foreign: bool) -> None:
    directory, context = node.config.state_directory, node.context
    if is_foreign:
        raise create_foreign_state_error(directory, owner)
    # Nothing shows for which of two identical networks a delta was made. A saved one has two other copies.
    context.store.release_pins([pin for pin in context.store.pins if pin.clinic == context.name])

    async def record_owner() -> None:
        with contextlib.suppress(RefusalError):
            # This commits the releases, so that no later start resumes those deltas.
            await context.store.put_blobs([])
            record_state_owner(directory, owner)

    context.tasks.start_task(record_owner())


def _free_previous_model() -> None:
    """Its parts form reference cycles, which hold their threads and weights, and which the start froze."""
    gc.unfreeze()
    gc.collect()
    gc.freeze()


def run_clinic(config_path: Path, api_port: int | None = None) -> None:
    """Run until SIGTERM or SIGINT. Raises InputError."""
    config = remove_revoked_witness(load_config(config_path, ClinicConfig))
    check_storage_peer(config)
    if api_port:
        api = msgspec.structs.replace(config.api, port=api_port, tls=None)
        config = msgspec.structs.replace(config, api=api)
    for credentials in filter(None, (config.credentials, config.witness)):
        install_rotated_key(credentials)
        verify_certificate(credentials.certificate_file, credentials.ca_file)
    enrolled_at = get_issue_time(load_certificate(config.credentials.certificate_file))
    genesis = load_current_genesis(config)
    owner = create_owner(genesis, HOST_ENVIRONMENT.network.load_identity(config.credentials).name)
    has_owner = verify_state_owner(config.state_directory, owner)
    child, storage = fork_prediction_process(config, genesis)

    async def start_node(tasks: TaskOwner) -> None:
        if child and is_small_builtin_model(config, genesis.model):
            # No prediction waits for this GIL, and a waiting thread wakes once in every switch interval.
            sys.setswitchinterval(0.002)
            # Reference cycles can hold only small blobs.
            gc.set_threshold(10_000)
        # A thread inherits the niceness of its creator, so the API's threads keep the process's.
        api_loop = start_loop_thread("api")
        os.nice(choose_node_niceness(genesis.model))
        migrate_clinic_state(config, genesis)
        is_legacy = not has_owner and is_unowned_state(config.state_directory)
        secrets = read_earlier_share_secrets(config.credentials)
        node = ClinicNode(config, genesis, tasks, HOST_ENVIRONMENT, enrolled_at, storage, secrets)
        # None of the node's tasks has run yet.
        if node.witness:
            node.witness.require_owner(owner)
        check_pin_owner(config.state_directory, node.context.store.pins, owner.clinic)
        # A clinic that 0.1.0 started, but that never joined, has stored nothing.
        if is_legacy and (node.context.store.pins or any(node.weights.get_stored_versions().values())):
            node.adopt_state = partial(_adopt_legacy_state, node, owner)
        elif not has_owner:
            record_state_owner(config.state_directory, owner)
        if config.witness:
            tasks.start_service(record_revocation(config.witness, lambda: node.endpoint.revoked_keys))
        node.on_model_change.append(
            lambda: tasks.start_task(
                node.context.worker.run_function(store_current_genesis, config, node.context.genesis)
            )
        )
        node.on_model_change.append(partial(asyncio.get_running_loop().call_soon, _free_previous_model))
        api = StorageApi(node) if config.role == "storage" else ClinicApi(node, child)
        rotation = KeyRotation(config, node.endpoint, tasks, node.share_secrets[0])
        api.server.application.router.add_post("/v1/key-rotations", rotation.rotate_keys)
        await api.server.start_serving(tasks, api_loop)

    run_node(config, start_node)
