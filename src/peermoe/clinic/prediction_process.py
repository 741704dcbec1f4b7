"""Moves a clinic's predictions to a process that shares no GIL with training and merges, and supervises it.

The clinic answers itself until that process is ready, and whenever it has ended.
"""

import asyncio
import contextlib
import logging
import os
import socket
from functools import partial

from peermoe.clinic import prediction_server
from peermoe.clinic.model_mirror import ModelPublisher, Slot
from peermoe.clinic.model_storage import ModelStorage, is_small_builtin_model
from peermoe.clinic.node import ClinicNode
from peermoe.clinic.prediction_server import (
    ENCODER_MODELS,
    INSTALLATION_ID,
    READY_MESSAGE,
    SWITCH_MESSAGE,
    Settings,
)
from peermoe.config import ClinicConfig
from peermoe.durations import HTTP_TIMEOUT_S, MAX_SLEEP_S, POLL_S
from peermoe.http_api.server import HttpServer
from peermoe.ledger.records import NetworkCreated
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import SHARED, Model, ModelSpec
from peermoe.runtime.child import Child, fork_child, spawn_child, wait_for_message
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.process import configure_allocator
from peermoe.runtime.shared_slots import SharedSlots
from peermoe.serving.prediction import NODE_NICENESS

logger = logging.getLogger(__name__)


def has_prediction_process(config: ClinicConfig, spec: ModelSpec) -> bool:
    is_default = spec.name in ENCODER_MODELS or is_small_builtin_model(config, spec)
    return config.role != "storage" and (
        is_default if config.prediction_process is None else config.prediction_process
    )


def choose_node_niceness(spec: ModelSpec) -> int:
    """An encoder needs most of a note's latency limit, so it gets 86% of a contended core instead of 75%."""
    return NODE_NICENESS + 3 * (spec.name in ENCODER_MODELS)


def fork_prediction_process(
    config: ClinicConfig, genesis: NetworkCreated
) -> tuple[Child | None, ModelStorage | None]:
    """Call this before the clinic has a thread, a lock or a port. The child sleeps until it is needed.

    A model with an encoder is loaded first, and returned, so that both processes share its memory.
    """
    if not has_prediction_process(config, genesis.model):
        return None, None
    configure_allocator()
    if storage := ModelStorage(config, genesis) if genesis.model.name in ENCODER_MODELS else None:
        _preload_model(storage.definition)
    return fork_child(partial(prediction_server.run_server, storage=storage)), storage


def _preload_model(model: Model) -> None:
    """One prediction loads the encoder and the initial codes, and its misspelt word the spelling index."""
    trainer = model.create_trainer("")
    shared, general = model.create_initial_weights(SHARED) or {}, model.create_initial_weights(GENERAL_EXPERT)
    batch = trainer.route_texts(["headahce"], shared)
    trainer.predict_batch(batch, shared, dict.fromkeys(batch.experts[0], general or {}))


async def _spawn_server() -> Child:
    return spawn_child(prediction_server.__name__)


class PredictionProcess:
    def __init__(self, node: ClinicNode, server: HttpServer, child: Child | None) -> None:
        """Its process ends with the node's model. Without `child`, a new interpreter starts."""
        self._node = node
        self._server = server
        self._slots: SharedSlots | None = None
        self._counts = 0, 0
        self._ready_child: Child | None = None
        self._loop = asyncio.get_running_loop()
        self._is_needed = asyncio.Event()
        node.context.tasks.start_task(self._supervise_child(child))

    def request_start(self) -> None:
        """Any thread may call it."""
        if (
            not self._is_needed.is_set()
            and self._node.latest.is_caught_up
            and self._node.approved.is_default_determined
        ):
            self._loop.call_soon_threadsafe(self._is_needed.set)

    def read_counts(self) -> tuple[int, int]:
        """Return the notes and the bytes of the requests that only the prediction process has seen."""
        self._counts = (self._slots and self._slots.read_value(Slot.COUNTS)[1]) or self._counts
        return self._counts

    def _announce_switch(self) -> None:
        """A child that misses it loads the bundle at its next request."""
        if self._ready_child and self._node.spec.name in ENCODER_MODELS:
            with contextlib.suppress(OSError):
                self._ready_child.control.send(SWITCH_MESSAGE, socket.MSG_DONTWAIT)

    async def _supervise_child(self, child: Child | None) -> None:
        try:
            await self._is_needed.wait()
        except asyncio.CancelledError:
            if child:
                child.kill_process()
            raise
        config, context, delay_s = self._node.config, self._node.context, POLL_S
        publisher = ModelPublisher(self._node, self._announce_switch)
        self._slots = slots = publisher.slots
        if bundle := self._node.latest.bundle:
            await publisher.stage_bundle(bundle)
        settings = Settings(config, context.genesis, context.name, os.getpid(), INSTALLATION_ID)
        slots.write_value(Slot.SETTINGS, settings)
        while True:
            started_at = self._loop.time()
            try:
                # The child inherits the niceness of the thread that spawns it.
                child = child or await run_on_loop(self._server.loop, _spawn_server())
                exit_code = await self._run_child(child, slots)
                logger.error("the prediction process has ended with exit code %d", exit_code)
            except OSError as error:
                logger.error("the prediction process cannot start: %s", error)
            await self._server.set_accepting(True)
            child = None
            delay_s = POLL_S if self._loop.time() - started_at > HTTP_TIMEOUT_S else delay_s
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_SLEEP_S)

    async def _run_child(self, child: Child, slots: SharedSlots) -> int:
        descriptors = [slots.descriptor, *(listener.fileno() for listener in self._server.listeners)]
        try:
            with contextlib.suppress(ConnectionError):
                socket.send_fds(child.control, [message := b"%d" % slots.slot_count], descriptors)
                while message:
                    message, descriptors = await wait_for_message(child.control)
                    if message == READY_MESSAGE:
                        self._ready_child = child
                        await self._server.set_accepting(False)
                        logger.info("the prediction process %d answers the API", child.pid)
                    for descriptor in descriptors:
                        await self._server.serve_connection(socket.socket(fileno=descriptor))
        finally:
            self._ready_child = None
            exit_code = child.kill_process()
        return exit_code
