"""Replaces the product's threads, sockets, certificates and files. Everything else runs as it is."""

import asyncio
import contextlib
import logging
import random
import sqlite3
from types import SimpleNamespace
from unittest import mock

from peermoe.clinic.training import Training
from peermoe.config import split_address
from peermoe.matching.protocol import Move, Split
from peermoe.transport.tls import Identity
from tests.deterministic.runtime import Stream, get_serial_hash

_connect_database = sqlite3.connect
_encode_next_updates = Training.encode_next_updates
_SOCKET_MODULE = SimpleNamespace(
    socket=lambda **_: Stream(asyncio.get_running_loop()), SOCK_STREAM=0, SOCK_NONBLOCK=0
)


class Disk:
    """A node's SQLite databases. A transaction is on the disk exactly when it has been committed."""

    def __init__(self, images=None):
        self._images = images or {}
        self._databases = {}

    def open_database(self, name):
        if name not in self._databases:
            self._databases[name] = _connect_database(":memory:")
            if name in self._images:
                self._databases[name].deserialize(self._images[name])
        return self._databases[name]

    def copy_images(self):
        return self._images | {name: database.serialize() for name, database in self._databases.items()}

    def close(self):
        for database in self._databases.values():
            database.close()


class RandomMatcher:
    def __init__(self, generator, clinics, change_share):
        self._random, self._clinics, self._change_share = generator, clinics, change_share

    def create_requests(self, round_number, cohorts, usage):
        return {}

    def decide_changes(self, round_number, cohorts, reports):
        changes = []
        while self._random.random() < self._change_share:
            expert = self._random.choice(sorted(cohorts.lineages))
            lineage = self._random.choice(sorted(cohorts.lineages[expert]))
            change_type = self._random.choice((Split, Move, Move))
            clinics = self._random.sample(self._clinics, self._random.randint(1, len(self._clinics)))
            changes.append(change_type(expert, lineage, clinics))
        return changes


class _ErrorCollector(logging.Handler):
    """A logged traceback is a failure, although the product carries on."""

    def emit(self, record):
        if record.exc_info:
            asyncio.get_running_loop().report_error(record.exc_info[1])


def _get_identity(certificate_file):
    role, name = certificate_file.parts
    return Identity(name, role, f"key-{name}")


def _wrap_stream(stream, identity, meter=None):
    """The substitute for a TLS context is the node's identity."""
    stream.identity = identity
    return stream


def _start_listening(endpoint, address, meter=None):
    process = asyncio.get_running_loop()
    process.accept_stream = lambda stream: endpoint._tasks.start_task(endpoint._serve_socket(stream, None))
    # A restarted process exists at once, so that its disk can be inspected, but it listens only once it runs.
    process.call_soon(process.world.listeners.__setitem__, split_address(address), process)


async def _run_function(worker, function, *arguments, **keywords):
    """A crash during the first delay loses the write; during the second, only its acknowledgement."""
    world = asyncio.get_running_loop().world
    await asyncio.sleep(world.draw_delay(0.002))
    result = function(*arguments, **keywords)
    await asyncio.sleep(world.draw_delay(0.001))
    return result


async def _load_bases_and_encode(training, updates, bases):
    """The trainer has no thread that could block on a download, so its bases are loaded first."""
    for expert in list(training._model.priorities):
        await training._model.load_head(expert)
    return await _encode_next_updates(training, updates, bases)


@contextlib.contextmanager
def substitute_environment(world, genesis, matcher, max_staleness):
    replacements = {
        "sqlite3.connect": lambda path, **_: asyncio.get_running_loop().disk.open_database(path.name),
        "time.monotonic": lambda: world.now,
        "time.thread_time": lambda: 0.0,
        "time.time": lambda: world.now,
        "peermoe.storage.database.sync_directory": lambda _: None,
        "peermoe.runtime.tasks.Worker.__init__": lambda *_, **__: None,
        "peermoe.runtime.tasks.Worker.run_function": _run_function,
        "peermoe.transport.tls.load_identity": _get_identity,
        "peermoe.transport.tls.create_context": lambda _, certificate, *__, **___: _get_identity(certificate),
        "peermoe.transport.endpoint.socket": _SOCKET_MODULE,
        "peermoe.transport.endpoint.TlsStream": _wrap_stream,
        "peermoe.transport.endpoint.Endpoint.start_listening": _start_listening,
        "peermoe.transport.connection.Connection.__hash__": get_serial_hash,
        "peermoe.clinic.node.load_genesis": lambda _: genesis,
        "peermoe.clinic.training.Training.encode_next_updates": _load_bases_and_encode,
        "peermoe.clinic.training.Training._wait_for_head": lambda self, expert: self._model.versions[expert],
        "peermoe.coordinator.service.load_genesis": lambda _: genesis,
        "peermoe.coordinator.service.create_matcher": lambda *_: matcher,
        # The next three let a tiny model and a short run reach fast probes, snapshots and pruned versions.
        "peermoe.coordinator.budget.ALLOWANCE_SHARE": 10_000,
        "peermoe.coordinator.ledger_driver._MIN_TAIL_BYTES": 0,
        "peermoe.ledger.state.MAX_STALENESS": max_staleness,
    }
    logger = logging.getLogger("peermoe")
    random.seed(world.random.random())
    with contextlib.ExitStack() as stack:
        for target, replacement in replacements.items():
            stack.enter_context(mock.patch(target, replacement))
        stack.enter_context(mock.patch.multiple(logger, handlers=[_ErrorCollector()], propagate=False))
        yield
