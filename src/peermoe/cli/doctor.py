"""`peermoe doctor`: checks one node's files, clock, ports and exports, and names the fix for each failure."""

import asyncio
import os
import shutil
import socket
import ssl
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Final

import typer
from cryptography import x509
from rich.filesize import decimal as format_bytes

from peermoe.cli.node_api import (
    ClinicOption,
    ClusterOption,
    ConfigOption,
    create_api,
    find_node,
    load_node_config,
)
from peermoe.clinic.local_spec import bind_spec, create_current_spec
from peermoe.columns import get_text
from peermoe.config import (
    ApiTlsConfig,
    ClinicConfig,
    CoordinatorConfig,
    Credentials,
    NodeConfig,
    split_address,
)
from peermoe.data.exports import check_exports
from peermoe.enrolment import authority, client
from peermoe.enrolment.invitation import format_time
from peermoe.enrolment.messages import NetworkDescription, ProbeReply, ProbeRequest
from peermoe.enrolment.storage_address import check_storage_peer
from peermoe.enrolment.stored_model import load_current_genesis
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.tls import create_tls_context, load_certificate_chain
from peermoe.ledger.models import get_founding_record
from peermoe.ledger.records import load_genesis
from peermoe.model.layout import ModelLayout
from peermoe.model.registry import describe_spec_mismatch, load_local_model
from peermoe.testing.cluster.manifest import load_manifest
from peermoe.text import TextFilter, Vocabulary
from peermoe.transport.dial import create_listener, resolve_host

_TIMEOUT_S = 5
_MAX_CLOCK_OFFSET_S: Final = 60.0

# A check returns what it found, or raises an error that says what to do.
Check = Callable[[], str]


def _check_credentials(credentials: Credentials) -> str:
    client.create_node_context(credentials)
    path = credentials.certificate_file
    certificate = authority.verify_certificate(path, credentials.ca_file)
    now, expires_at = time.time(), certificate.not_valid_after_utc.timestamp()
    if now < certificate.not_valid_before_utc.timestamp():
        raise InputError(f"{path} is not valid yet at {format_time(now)}; correct this machine's clock")
    if now > expires_at:
        raise InputError(
            f"{path} expired at {format_time(expires_at)}; check the clock. A coordinator renews it when it "
            "starts, and a clinic runs `join` in the same directory with a new invitation, which must name "
            "its --witness if it hosts one"
        )
    if now > (authority.compute_renewal_time(certificate) + expires_at) / 2:
        raise InputError(
            f"{path} expires at {format_time(expires_at)} and its renewal is overdue; the node must run "
            "and reach the coordinator's enrolment port"
        )
    _check_key_permissions(credentials.key_file)
    return f"valid until {format_time(expires_at)}"


def _check_key_permissions(key_file: Path) -> None:
    if key_file.stat().st_mode & 0o007:
        raise InputError(f"every user can read {key_file}; run chmod 600 on it")


def _fetch_served_certificate(listen_address: str) -> x509.Certificate:
    host, port = split_address(listen_address)
    address = "127.0.0.1" if host in ("0.0.0.0", "::") else host, port
    try:
        return x509.load_pem_x509_certificate(
            ssl.get_server_certificate(address, timeout=_TIMEOUT_S).encode()
        )
    except OSError as error:
        raise InputError(
            f"the running node serves no HTTPS on {listen_address}: {error}; restart it"
        ) from error


def _check_https(config: ClinicConfig | CoordinatorConfig, tls: ApiTlsConfig) -> str:
    create_tls_context(tls)
    path, chain, now = tls.certificate_file, load_certificate_chain(tls), time.time()
    expires_at = min(certificate.not_valid_after_utc for certificate in chain).timestamp()
    if now < max(certificate.not_valid_before_utc for certificate in chain).timestamp():
        raise InputError(f"{path} is not valid yet at {format_time(now)}; check this machine's clock")
    if now > expires_at:
        raise InputError(f"{path} expired at {format_time(expires_at)}; renew it, and restart the node")
    if _is_running(config) and _fetch_served_certificate(tls.listen_address) != chain[0]:
        raise InputError(f"the running node serves another certificate than {path}; restart it")
    _check_key_permissions(tls.key_file)
    return f"valid until {format_time(expires_at)}"


def _check_state_directory(config: NodeConfig) -> str:
    existing = next(
        path for path in (config.state_directory, *config.state_directory.parents) if path.exists()
    )
    if not existing.is_dir() or not os.access(existing, os.W_OK):
        raise InputError(f"{existing} is not a directory that this user can write")
    try:
        with tempfile.TemporaryFile(buffering=0, dir=existing) as file:
            file.write(b"peermoe")
            os.fsync(file.fileno())
    except OSError as error:
        raise InputError(f"cannot write to {existing}: {error.strerror}") from error
    free_bytes = shutil.disk_usage(existing).free
    model_bytes = ModelLayout(load_current_genesis(config).model).model_bytes
    if free_bytes < model_bytes:
        raise InputError(
            f"only {format_bytes(free_bytes)} are free, and the model takes {format_bytes(model_bytes)}"
        )
    return f"{format_bytes(free_bytes)} free"


def _check_model(config: ClinicConfig) -> str:
    check_storage_peer(config)
    spec = load_local_model(create_current_spec(config, load_current_genesis(config)), config).spec
    return f"{spec.name}, {spec.expert_count} experts"


def _check_exports(config: ClinicConfig, data_directory: Path) -> str:
    genesis = load_current_genesis(config)
    spec = load_local_model(create_current_spec(config, genesis), config).spec
    snapshot = check_exports(data_directory, spec.labels, bind_spec(config, spec))
    if snapshot.sql_error:
        raise InputError(f"{snapshot.sql_error}; {len(snapshot.train.texts)} earlier notes stay in use")
    summary = f"{len(snapshot.train.texts)} training notes, {snapshot.train.skipped_row_count} rows skipped"
    kept_share = TextFilter(spec.vocabulary or Vocabulary()).measure_kept_share(
        list(map(get_text, snapshot.train.texts))
    )
    summary += f"; the vocabulary keeps {kept_share:.0%} of their words"
    unused = [
        f"The FHIR source {entry!r} names no column of the current model"
        for entry in config.notes.fhir_sources
        if entry not in bind_spec(config, spec).fhir_sources
    ]
    return ". ".join([summary, *snapshot.errors, *snapshot.notices, *unused])


def _is_running(config: ClinicConfig | CoordinatorConfig) -> bool:
    try:
        create_api(config).send_request("GET", "/metrics", timeout_s=_TIMEOUT_S)
    except (InputError, RefusalError):
        return False
    return True


def _open_listener(address: str) -> socket.socket:
    try:
        return create_listener(address)
    except OSError as error:
        raise InputError(
            f"cannot listen on {address}: {error}; free the port or configure another"
        ) from error


def _check_status(config: ClinicConfig | CoordinatorConfig) -> str:
    try:
        status = create_api(config).request_json("GET", "/v1/status")
    except RefusalError as error:
        if error.code != "standby":
            raise
        return f"running; {error}"
    # On a coordinator, a version mismatch is a fault of the nodes that it names.
    if fault := status.get("version_mismatch" if isinstance(config, ClinicConfig) else "disk_fault"):
        raise InputError(fault)
    if isinstance(config, ClinicConfig):
        try:
            create_api(config).send_request("GET", "/readyz")
        except RefusalError as error:
            # The other refusals end without an operator.
            if error.code == "approval_lost":
                raise InputError(
                    "predictions get 503 approval_lost, because the promoted release's personal parts are "
                    "lost; restore the directory `releases`, or see `peermoe status` on the coordinator"
                ) from error
    return f"running, round {status['round']}" if "round" in status else "running"


def _check_domains(config: CoordinatorConfig) -> str:
    try:
        fleet = create_api(config).request_json("GET", "/v1/fleet?confirm=false")
    except (InputError, RefusalError):
        return "not tested, because only the active coordinator knows them"
    if fleet["domain_warnings"]:
        raise InputError(" ".join(fleet["domain_warnings"]))
    if domains := sorted({clinic["domain"] for clinic in fleet["clinics"]} - {None}):
        return f"the network survives the loss of any one of {', '.join(domains)}"
    return "none is declared, so each node is its own"


def _check_columns(config: ClinicConfig) -> str:
    if not _is_running(config):
        return "not tested, because only a running clinic knows the network's scales"
    if names := create_api(config).request_json("GET", "/v1/status").get("incompatible_columns"):
        raise InputError(
            f"the values of {', '.join(map(repr, names))} are incompatible with the network's scale, and are "
            "not used; declare their unit in `columns` under [notes], or convert them"
        )
    return "none is refused as incompatible"


def _check_node(config: ClinicConfig | CoordinatorConfig) -> str:
    if _is_running(config):
        return _check_status(config)
    enrolment = config.enrolment if isinstance(config, CoordinatorConfig) else None
    addresses = (
        f"127.0.0.1:{config.api.port}",
        config.api.tls.listen_address if config.api.tls else None,
        config.listen_address,
        enrolment.listen_address if enrolment else None,
    )
    for address in filter(None, addresses):
        _open_listener(address).close()
    return "not running; its ports are free"


def _find_dial_error(config: ClinicConfig, address: str) -> str | None:
    context = client.create_node_context(config.credentials)
    try:
        client.connect_coordinator(address, context, config.source_host).close()
    except OSError as error:
        return f"{address}: {error}"
    return None


class _CoordinatorQuery:
    """One request, whose answer several checks share."""

    def __init__(self, config: ClinicConfig) -> None:
        self._config = config
        self._result: NetworkDescription | RefusalError | None = None
        self.answered_at = 0.0

    def fetch_network(self) -> NetworkDescription:
        if self._result is None:
            try:
                self._result, self.answered_at = _create_client(self._config).fetch_network(), time.time()
            except RefusalError as error:
                self._result = error
        if isinstance(self._result, RefusalError):
            raise self._result
        return self._result


def _check_coordinator_port(config: ClinicConfig) -> str:
    addresses = config.coordinator_addresses
    errors = {address: error for address in addresses if (error := _find_dial_error(config, address))}
    if not (reached := [address for address in addresses if address not in errors]):
        raise InputError(". ".join(errors.values()))
    # A standby may be stopped, but a machine that answers on its enrolment port is running.
    silent_hosts = {split_address(item)[0] for item in errors} - {split_address(item)[0] for item in reached}
    for address in config.enrolment_addresses:
        if split_address(address)[0] in silent_hosts and not _find_dial_error(config, address):
            raise InputError(". ".join(errors.values()))
    return f"reached {', '.join(reached)}" + (f"; no answer from {', '.join(errors)}" if errors else "")


def _create_client(config: ClinicConfig, credentials: Credentials | None = None) -> client.EnrolmentClient:
    context = client.create_node_context(credentials or config.credentials)
    return client.EnrolmentClient(config.enrolment_addresses, context, config.source_host)


def _check_membership(config: ClinicConfig, query: _CoordinatorQuery) -> str:
    expected, actual = get_founding_record(query.fetch_network().genesis), load_genesis(config.genesis_file)
    if actual != expected:
        difference = describe_spec_mismatch(expected.model, actual.model) or "not in the model"
        raise InputError(
            f"{config.genesis_file} differs from the coordinator's ({difference}); copy that one"
        )
    if config.witness:
        try:
            _create_client(config, config.witness).fetch_network()
        except RefusalError as error:
            if error.code != "revoked":
                raise
            remedy = "unless this clinic is to host it again, delete the table [witness] from clinic.toml"
            raise InputError(f"{error}; {remedy}") from error
    return f"member of {expected.network}"


def _check_clock(query: _CoordinatorQuery) -> str:
    offset_s = -query.fetch_network().time + query.answered_at
    if abs(offset_s) > _MAX_CLOCK_OFFSET_S:
        raise InputError(
            f"this clock is {offset_s:+.0f} s from the coordinator's; enable NTP on both machines"
        )
    return f"{offset_s:+.1f} s from the coordinator's"


def _check_peer_port(config: ClinicConfig, query: _CoordinatorQuery, listen_address: str) -> str:
    enrolment_client = _create_client(config)
    host, port = split_address(config.advertised_address or listen_address)
    observed_host = query.fetch_network().observed_host
    try:
        resolved_hosts = asyncio.run(asyncio.wait_for(resolve_host(host, port), _TIMEOUT_S))
    except OSError as error:
        raise InputError(f"cannot resolve the advertised host {host!r}: {str(error) or 'timeout'}") from error
    if observed_host not in [entry[4][0] for entry in resolved_hosts]:
        return f"not tested, because this clinic dials from {observed_host} and peers dial {host}"
    with ExitStack() as cleanup:
        if not _is_running(config):
            cleanup.enter_context(_open_listener(listen_address))
        if not enrolment_client.send_request("/v1/probes", ProbeRequest(port), ProbeReply).is_reachable:
            raise InputError(
                f"the coordinator cannot connect to {host}:{port}; open or forward that port, or remove "
                "listen_address and advertised_address to run outbound-only"
            )
    return f"the coordinator reached {host}:{port}"


def _list_checks(config: ClinicConfig | CoordinatorConfig) -> Iterator[tuple[str, Check]]:
    yield "certificate", partial(_check_credentials, config.credentials)
    if config.api.tls:
        yield "HTTPS certificate", partial(_check_https, config, config.api.tls)
    yield "disk", partial(_check_state_directory, config)
    yield "node", partial(_check_node, config)
    if isinstance(config, CoordinatorConfig):
        yield "failure domains", partial(_check_domains, config)
        return
    if config.witness:
        yield "witness certificate", partial(_check_credentials, config.witness)
    yield "model", partial(_check_model, config)
    if config.data_directory:
        yield "exports", partial(_check_exports, config, config.data_directory)
        yield "columns", partial(_check_columns, config)
    query = _CoordinatorQuery(config)
    yield "coordinator port", partial(_check_coordinator_port, config)
    if config.enrolment_addresses:
        yield "enrolment", partial(_check_membership, config, query)
        yield "clock", partial(_check_clock, query)
        if config.listen_address:
            yield "peer port", partial(_check_peer_port, config, query, config.listen_address)


def _find_config_file(config: Path | None, cluster: Path | None, clinic: str | None) -> Path:
    if config and not cluster and not clinic:
        return config
    api_url = find_node(config, cluster, clinic).url
    assert cluster
    manifest = load_manifest(cluster)
    return next(
        Path(node.config_file) for node in (*manifest.servers, *manifest.clinics) if node.api_url == api_url
    )


def diagnose_node(
    config: ConfigOption = None, cluster: ClusterOption = None, clinic: ClinicOption = None
) -> None:
    """Check a node's certificates, clock, ports and exports. The exit code is 1 if any check fails."""
    failure_count = 0
    for name, check in _list_checks(load_node_config(_find_config_file(config, cluster, clinic))):
        try:
            typer.echo(f"ok    {name}: {check()}")
        except (InputError, RefusalError) as error:
            failure_count += 1
            typer.echo(f"FAIL  {name}: {error}")
    if failure_count:
        raise typer.Exit(1)
