"""Simulated nodes with their real HTTP APIs, and the requests of clients to them."""

import asyncio
import json
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

from msgspec.structs import replace

from peermoe.clinic.api import ClinicApi
from peermoe.clinic.model_storage import ModelStorage
from peermoe.config import ApiConfig
from peermoe.coordinator.api import CoordinatorApi
from peermoe.http_api.server import create_runner
from peermoe.model.filtering import FilteredModel
from tests.deterministic.nodes import Clinic, Coordinator
from tests.deterministic.observer import ObservedClinicNode
from tests.deterministic.personal_model import PersonalModel
from tests.deterministic.substitutes import SimulatedEnvironment

ADMIN_SECRET = "admin-secret"
_POLL_INTERVAL_S = 0.02


class Response(NamedTuple):
    """`status` is 0 if the connection ended without a response."""

    status: int = 0
    content: dict | None = None

    @property
    def error(self):
        return (self.content or {}).get("error")


class _Connection(asyncio.Transport):
    """The server's end of one request."""

    def __init__(self):
        super().__init__({"peername": ("127.0.0.1", 1)})
        self.received = b""
        self.is_closed = False
        self._handler = None

    async def serve_request(self, runner_task, request):
        self._handler = (await runner_task).server()
        self._handler.connection_made(self)
        self._handler.data_received(request)

    def write(self, data):
        self.received += data

    def is_closing(self):
        return self.is_closed

    def close(self):
        if self._handler and not self.is_closed:
            asyncio.get_running_loop().call_soon(self._handler.connection_lost, None)
        self.is_closed = True


class _HttpNode:
    """The scoped tokens are a real file, which a disk's image includes."""

    # When the current process started, whether its disk was empty, and when it last ran a callback.
    started_at = last_step_at = 0.0
    has_started_empty = True

    def create_token_file(self, directory):
        directory.mkdir(parents=True)
        (directory / "api.token").write_text(ADMIN_SECRET)
        self.config = replace(self.config, api=ApiConfig(port=1, token_file=directory / "api.token"))
        self._scoped_file = directory / "api.token.scoped.json"

    def copy_disk(self):
        tokens = {"tokens": self._scoped_file.read_bytes()} if self._scoped_file.exists() else {}
        return {name: image for name, image in super().copy_disk().items() if name != "tokens"} | tokens

    def start_process(self, images, downtime_s=0.0):
        self._scoped_file.unlink(missing_ok=True)
        if "tokens" in images:
            self._scoped_file.write_bytes(images["tokens"])
        self.started_at, self.has_started_empty = self._world.now, not images
        super().start_process(images, downtime_s)

    async def send_request(self, method, path, body=None, secret=ADMIN_SECRET, timeout_s=90.0):
        """Runs in the client's process. After `timeout_s` the client disconnects."""
        process, connection, loop = self.process, _Connection(), asyncio.get_running_loop()
        content = b"" if body is None else json.dumps(body).encode()
        request = (
            f"{method} {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {secret}\r\n"
            f"Connection: close\r\nContent-Length: {len(content)}\r\n\r\n"
        ).encode() + content
        if process is None or not process.is_alive:
            return Response()
        process.call_later(
            0, lambda: process.create_task(connection.serve_request(self._runner_task, request))
        )
        deadline = loop.time() + timeout_s
        while process.is_alive and not connection.is_closed and loop.time() < deadline:
            await asyncio.sleep(_POLL_INTERVAL_S)
        process.call_later(0, connection.close)
        if not connection.received:
            return Response()
        head, _, content = connection.received.partition(b"\r\n\r\n")
        return Response(int(head.split()[1]), json.loads(content))

    def _start_server(self, server):
        """Replaces `start_serving`, which would open a socket."""
        server._acceptor = SimpleNamespace(is_accepting=True)
        self._runner_task = self.tasks.start_task(create_runner(server.application, cancels_handlers=True))

    def _handle_step(self):
        self.last_step_at = self._world.now
        super()._handle_step()


class HttpCoordinator(_HttpNode, Coordinator):
    def _create_service(self):
        api = CoordinatorApi(service := super()._create_service())
        self._start_server(api.server)
        self.tasks.start_service(api.tokens.keep_file_imported())
        return service


class HttpClinic(_HttpNode, Clinic):
    has_personal_model = False
    # Whether it has run without its notes, and whether it has ever lost its disk.
    has_late_notes = has_lost_disk = False

    def replace_key(self, suffix):
        """Return the key's fingerprint, which the next process has."""
        credentials = replace(self.config.credentials, key_file=Path(suffix))
        self.config = replace(self.config, credentials=credentials)
        return f"key-{self.name}{suffix}"

    def _create_service(self):
        storage = ModelStorage(self.config, self.genesis)
        if self.has_personal_model:
            storage.definition = FilteredModel(PersonalModel(self.genesis.model), self.genesis.model)
        environment = SimulatedEnvironment(self.process, self.observer)
        service = ObservedClinicNode(
            self.observer, self.config, self.genesis, self.tasks, environment, storage=storage
        )
        self._start_server(ClinicApi(service).server)
        return service
