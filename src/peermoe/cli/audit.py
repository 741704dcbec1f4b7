"""`peermoe audit`: verify the ledger and the peers' holdings."""

import time
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import msgspec
import typer

from peermoe.audit.network import AuditReport, audit_network
from peermoe.audit.trail import format_trail
from peermoe.cli import node_api, options
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.batch import Batch
from peermoe.ledger.records import Record, load_genesis
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.manifest import load_manifest

_HOLDER_TIMEOUT_S: Final = 5.0
# A restarted coordinator refuses until it has copied the history from the witnesses.
_CATCH_UP_TIMEOUT_S: Final = 60.0
_RETRY_INTERVAL_S: Final = 0.25
_MAX_LISTED_COUNT: Final = 20


class _LedgerReader:
    """Without a majority of the witnesses, the coordinator's own copy can still be audited."""

    def __init__(self, coordinator: node_api.NodeApi) -> None:
        self.is_confirmed = True
        self._coordinator = coordinator

    def read_sequence(self) -> int:
        body = self._read_path("/v1/status")
        return int(msgspec.json.decode(body)["sequence"]) if body else 0

    def read_batches(self, after_index: int) -> list[Batch]:
        body = self._read_path(f"/v1/ledger/batches?after={after_index}")
        try:
            return msgspec.msgpack.decode(body, type=list[Batch]) if body else []
        except msgspec.DecodeError as error:
            raise InputError(f"cannot decode the batches after index {after_index}: {error}") from error

    def _read_path(self, path: str) -> bytes | None:
        deadline = time.monotonic() + _CATCH_UP_TIMEOUT_S
        while True:
            try:
                return self._coordinator.send_request("GET", path)
            except RefusalError as error:
                if error.code == "ledger_unavailable":
                    self.is_confirmed = False
                    return None
                if error.code != "catching_up" or time.monotonic() > deadline:
                    raise InputError(f"cannot read the ledger: {error} ({error.code})") from error
            time.sleep(_RETRY_INTERVAL_S)


def _list_blobs(clinics: dict[str, node_api.NodeApi], name: str) -> set[str] | None:
    if name not in clinics:
        return None
    try:
        return set(clinics[name].request_json("GET", "/v1/blobs", timeout_s=_HOLDER_TIMEOUT_S)["blobs"])
    except RefusalError:
        return None


def _format_report(report: AuditReport, has_holders: bool) -> list[str]:
    lines = [
        f"ledger: {report.record_count:,} records, {report.batch_count:,} batches and "
        f"{report.snapshot_count:,} snapshots verified; last hash {report.last_hash}",
        f"holdings: {report.confirmed_holding_count:,} confirmed, "
        f"{report.superseded_holding_count:,} superseded during the audit, "
        f"{sum(report.unreachable_holders.values()):,} on unreachable holders"
        if has_holders
        else "holdings: not checked, because only --cluster provides the clinics' API URLs and token",
    ]
    if not report.is_confirmed:
        lines.append("unconfirmed: no majority of the witnesses answers, so later records may exist")
    unreachable = [
        f"unreachable: {name} ({count:,} holdings not checked)"
        for name, count in sorted(report.unreachable_holders.items())
    ]
    for group in (unreachable, [f"VIOLATION: {violation}" for violation in report.violations]):
        lines += group[:_MAX_LISTED_COUNT]
        if len(group) > _MAX_LISTED_COUNT:
            lines.append(f"... and {len(group) - _MAX_LISTED_COUNT:,} more; --json lists all")
    return [*lines, f"violations: {len(report.violations):,}"]


def audit_ledger(
    config: node_api.ConfigOption = None,
    cluster: node_api.ClusterOption = None,
    repair_timeout: Annotated[
        float,
        typer.Option(
            callback=options.require_non_negative,
            help="Seconds that the repair of a missing copy may take before it is a violation.",
        ),
    ] = 10,
    report_file: Annotated[
        Path | None, typer.Option("--report", help="Write the operators' actions to this CSV file.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the result as JSON.")] = False,
) -> None:
    """Verify the ledger's hash chain, rules and snapshots, and the peers' holdings. Exit 1 on a violation."""
    coordinator, list_blobs = node_api.find_coordinator(config, cluster), None
    if cluster:
        manifest = load_manifest(cluster)
        config = Path(manifest.coordinator.config_file)
        clinics = {
            node.name: node_api.NodeApi(node.api_url, manifest.token, is_coordinator=False)
            for node in manifest.clinics
        }
        list_blobs = partial(_list_blobs, clinics)
    assert config is not None
    reader = _LedgerReader(coordinator)
    actions: list[tuple[int, Record]] = []
    report = audit_network(
        load_genesis(node_api.load_node_config(config).genesis_file),
        reader.read_sequence(),
        reader.read_batches,
        list_blobs,
        repair_timeout,
        actions,
    )
    if report_file:
        replace_file(report_file, format_trail(actions).encode("utf-8-sig"))
    report.is_confirmed = reader.is_confirmed
    typer.echo(msgspec.json.encode(report) if as_json else "\n".join(_format_report(report, bool(cluster))))
    if report.violations:
        raise typer.Exit(1)
