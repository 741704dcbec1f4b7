"""Finds a running node from --config or --cluster, and calls its loopback API."""

import asyncio
import getpass
import http.client
import os
import select
import socket
import time
import tomllib
from contextlib import aclosing, closing, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote, urlsplit

import msgspec
import typer

from peermoe.config import ClinicConfig, CoordinatorConfig, load_config
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import InputError, RefusalError
from peermoe.storage.files import read_file
from peermoe.testing.cluster.manifest import Manifest, Node, load_manifest
from peermoe.text_files import read_text

ConfigOption = Annotated[Path | None, typer.Option(help="The configuration of a node on this machine.")]
ClusterOption = Annotated[Path | None, typer.Option(help="Or the cluster.json of a local cluster.")]
ClinicOption = Annotated[str | None, typer.Option(help="With --cluster, the clinic's name.")]
ReasonOption = Annotated[str, typer.Option(help="Recorded in the ledger.", show_default=False)]

_WAIT_MESSAGE = (
    "The coordinator's byte allowance is used up, so this command waits about {:.0f} s or more. "
    "It may take effect even if you stop it."
)


def get_login_name() -> str:
    # A container's user ID may have no name.
    with suppress(KeyError, OSError):
        return os.environ.get("SUDO_USER") or getpass.getuser()
    return f"uid {os.getuid()}"


@dataclass(frozen=True)
class NodeApi:
    url: str
    token: str
    is_coordinator: bool
    # For the ledger's record of a change.
    reason: str = ""

    def send_request(self, method: str, path: str, body: object = None, timeout_s: float = 60) -> bytes:
        return self.fetch_response(method, path, body, timeout_s)[0]

    def fetch_response(
        self, method: str, path: str, body: object = None, timeout_s: float = 60
    ) -> tuple[bytes, http.client.HTTPMessage]:
        """Return the content and the headers. Raises RefusalError if the node refuses or does not answer."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        if self.is_coordinator and method != "GET":
            for name, text in (("X-User", get_login_name()), ("X-Reason", self.reason)):
                headers[name] = quote(text, errors="replace")
        try:
            with closing(
                http.client.HTTPConnection(urlsplit(self.url).netloc, timeout=timeout_s)
            ) as connection:
                connection.request(method, path, None if body is None else msgspec.json.encode(body), headers)
                if self.is_coordinator and method != "GET":
                    self._wait_for_tokens(connection.sock, timeout_s)
                response = connection.getresponse()
                content = response.read()
            if response.status < http.client.MULTIPLE_CHOICES:
                return content, response.headers
            refusal = msgspec.json.decode(content, type=dict[str, Any])
        except (OSError, http.client.HTTPException, msgspec.MsgspecError) as error:
            raise RefusalError("node_unreachable", f"no node answers at {self.url}: {error}") from error
        raise RefusalError(
            refusal.get("error", str(response.status)), refusal.get("message", response.reason)
        )

    def _wait_for_tokens(self, connection: socket.socket, timeout_s: float) -> None:
        """Return once the reply begins. The timeout starts again while the byte limiter delays it."""
        deadline, is_reported = time.monotonic() + timeout_s, False
        while not select.select([connection], [], [], min(STALL_S, timeout_s))[0]:
            with suppress(RefusalError):
                if wait_s := self.request_json("GET", "/v1/status?confirm=false", None, STALL_S)[
                    "token_wait_s"
                ]:
                    if not is_reported:
                        typer.echo(_WAIT_MESSAGE.format(wait_s), err=True)
                    deadline, is_reported = time.monotonic() + timeout_s, True
            if time.monotonic() > deadline:
                raise TimeoutError("timed out")

    def request_json(self, method: str, path: str, body: object = None, timeout_s: float = 60) -> Any:
        return msgspec.json.decode(self.send_request(method, path, body, timeout_s))


def load_node_config(path: Path) -> ClinicConfig | CoordinatorConfig:
    try:
        is_clinic = "coordinator_addresses" in tomllib.loads(read_text(path))
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"cannot load the configuration {path}: {error}") from error
    return load_config(path, ClinicConfig) if is_clinic else load_config(path, CoordinatorConfig)


def load_coordinator_config(path: Path) -> CoordinatorConfig:
    if not isinstance(config := load_node_config(path), CoordinatorConfig):
        raise InputError(f"{path} configures a clinic; only the coordinator's operator can do this")
    return config


def read_api_token(path: Path) -> str:
    token = read_file(path).decode(errors="replace").strip()
    if not (token.isascii() and token.isprintable()):
        raise InputError(f"the API token file {path} is damaged: expected one line of printable ASCII")
    return token


def create_api(config: ClinicConfig | CoordinatorConfig) -> NodeApi:
    token = read_api_token(config.api.token_file)
    return NodeApi(f"http://127.0.0.1:{config.api.port}", token, isinstance(config, CoordinatorConfig))


async def _find_active(manifest: Manifest) -> Node:
    """If none is active, the answer of one that runs to the actual request says why."""
    # Importing aiohttp would double the start-up time of every other command.
    from peermoe.testing.cluster.api import NodeClient

    async with aclosing(NodeClient(manifest.token)) as client:
        if found := await client.find_active(manifest.servers, awaits_takeover=True):
            return found[0]
    async with aclosing(NodeClient(manifest.token, POLL_S)) as client:
        are_listening = await asyncio.gather(*map(client.is_listening, manifest.servers))
    return manifest.servers[are_listening.index(max(are_listening))]


def find_node(config: Path | None, cluster: Path | None, clinic: str | None = None) -> NodeApi:
    """In a cluster, the node is the active coordinator unless `clinic` names one."""
    if config and not cluster and not clinic:
        return create_api(load_node_config(config))
    if config or not cluster:
        raise InputError(
            "name the node with either --config FILE or --cluster FILE; --clinic needs --cluster"
        )
    manifest = load_manifest(cluster)
    if clinic is None:
        node = asyncio.run(_find_active(manifest)) if len(manifest.servers) > 1 else manifest.servers[0]
        return NodeApi(node.api_url, manifest.token, is_coordinator=True)
    for node in manifest.clinics:
        if node.name == clinic:
            return NodeApi(node.api_url, manifest.token, is_coordinator=False)
    raise InputError(f"{cluster} has no clinic {clinic!r}")


def find_coordinator(config: Path | None, cluster: Path | None, reason: str = "") -> NodeApi:
    api = (
        create_api(load_coordinator_config(config)) if config and not cluster else find_node(config, cluster)
    )
    return replace(api, reason=reason)


def find_clinic(config: Path | None, cluster: Path | None, clinic: str | None) -> NodeApi:
    if (api := find_node(config, cluster, clinic)).is_coordinator:
        raise InputError("this command runs on a clinic; give its --config, or --cluster with --clinic NAME")
    return api


def find_clinic_config(config: Path | None, cluster: Path | None, clinic: str | None) -> ClinicConfig:
    if cluster and not config:
        nodes = load_manifest(cluster).clinics
        config = next((Path(node.config_file) for node in nodes if node.name == clinic), None)
    if config and isinstance(node_config := load_node_config(config), ClinicConfig):
        return node_config
    raise InputError("give a clinic's --config, or --cluster with the name of one of its clinics in --clinic")
