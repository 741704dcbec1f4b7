"""Finds a running node from --config or --cluster, and calls its loopback API."""

import http.client
import tomllib
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import urlsplit

import msgspec
import typer

from peermoe.config import ClinicConfig, CoordinatorConfig, load_config
from peermoe.errors import InputError, RefusalError
from peermoe.storage.files import read_file
from peermoe.testing.cluster.manifest import load_manifest
from peermoe.text_files import read_text

ConfigOption = Annotated[Path | None, typer.Option(help="The configuration of a node on this machine.")]
ClusterOption = Annotated[Path | None, typer.Option(help="Or the cluster.json of a local cluster.")]
ClinicOption = Annotated[str | None, typer.Option(help="With --cluster, the clinic's name.")]

_STANDBY_TIMEOUT_S = 5.0


@dataclass(frozen=True)
class NodeApi:
    url: str
    token: str
    is_coordinator: bool

    def send_request(self, method: str, path: str, body: object = None, timeout_s: float = 60) -> bytes:
        return self.fetch_response(method, path, body, timeout_s)[0]

    def fetch_response(
        self, method: str, path: str, body: object = None, timeout_s: float = 60
    ) -> tuple[bytes, http.client.HTTPMessage]:
        """Return the content and the headers. Raises RefusalError if the node refuses or does not answer."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        try:
            with closing(
                http.client.HTTPConnection(urlsplit(self.url).netloc, timeout=timeout_s)
            ) as connection:
                connection.request(method, path, None if body is None else msgspec.json.encode(body), headers)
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


def create_api(config: ClinicConfig | CoordinatorConfig) -> NodeApi:
    token = read_file(config.api.token_file).decode(errors="replace").strip()
    return NodeApi(f"http://127.0.0.1:{config.api.port}", token, isinstance(config, CoordinatorConfig))


def _find_active(servers: list[NodeApi]) -> NodeApi:
    """A replaced coordinator that is cut off still answers, with a lower epoch. If none is active, the first
    one's answer to the actual request says why."""
    epochs = [0] * len(servers)
    for index, server in enumerate(servers) if len(servers) > 1 else ():
        with suppress(RefusalError):
            status = server.request_json("GET", "/v1/status?confirm=false", timeout_s=_STANDBY_TIMEOUT_S)
            epochs[index] = status["epoch"]
    return servers[epochs.index(max(epochs))]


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
        return _find_active([NodeApi(node.api_url, manifest.token, True) for node in manifest.servers])
    for node in manifest.clinics:
        if node.name == clinic:
            return NodeApi(node.api_url, manifest.token, is_coordinator=False)
    raise InputError(f"{cluster} has no clinic {clinic!r}")


def find_coordinator(config: Path | None, cluster: Path | None) -> NodeApi:
    if config and not cluster:
        return create_api(load_coordinator_config(config))
    return find_node(config, cluster)


def find_clinic(config: Path | None, cluster: Path | None, clinic: str | None) -> NodeApi:
    if (api := find_node(config, cluster, clinic)).is_coordinator:
        raise InputError("this command runs on a clinic; give its --config, or --cluster with --clinic NAME")
    return api
