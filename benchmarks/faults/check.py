"""Runs the history checker through the schedule, then revokes a holder and audits the network."""

import json
import math
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Final

import msgspec
from blake3 import blake3

from benchmarks.faults.harness import PEERMOE, run_checker
from benchmarks.faults.listeners import check_listeners
from benchmarks.faults.monitor import ClusterMonitor
from benchmarks.faults.plan import Deployment
from benchmarks.faults.promotions import PromotionLoad
from benchmarks.faults.rules import check_records, check_rule
from peermoe.storage.files import replace_file
from peermoe.testing.checker.report import Report
from peermoe.testing.cluster.manifest import MANIFEST_NAME

_TIMEOUT_S: Final = 120.0


def _wait_until(is_satisfied: Callable[[], object]) -> bool:
    deadline_s = time.monotonic() + _TIMEOUT_S
    while not is_satisfied():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(0.5)
    return True


def _check_revocation(monitor: ClusterMonitor, deployment: Deployment, report: Report) -> str:
    """Revoke a holder, and return its name. Its replicas must be rebuilt, and two more rounds must close."""
    ledger = monitor.ledger
    holders = (name for claim in ledger.open_claims.values() for name in claim.holders)
    name = next(name for name in holders if name not in deployment.plan.witnesses)
    body = json.dumps({"name": name}).encode()
    check_rule(
        report, "revocation_is_accepted", monitor.fetch_json("/v1/revocations", body) is not None, name
    )
    last_round = (monitor.get_round() or 0) + 2

    def is_rebuilt() -> bool:
        monitor.update_ledger()
        is_replaced = all(name not in claim.holders for claim in ledger.open_claims.values())
        return is_replaced and (monitor.get_round() or 0) >= last_round

    check_rule(report, "revoked_holder_is_replaced", _wait_until(is_rebuilt), name)
    return name


def _check_clinics(monitor: ClusterMonitor, deployment: Deployment, revoked: str, report: Report) -> None:
    """Every clinic serves committed weights of the last merge to which it contributed, traced or not."""
    merges = {
        item.record["clinic"]: item.merged_version
        for item in monitor.ledger.contributions.values()
        if item.merged_version and item.record["clinic"] != revoked
    }

    def fetch_digest(name: str) -> str | None:
        url = f"{deployment.nodes[name].api_url}/v1/experts/{merges[name].expert}/weights"
        bodies = []

        def fetch_weights() -> bytes | None:
            bodies.append(monitor.send_request(f"{url}?min_version={merges[name].number}"))
            return bodies[-1]

        return blake3(bodies[-1] or b"").hexdigest() if _wait_until(fetch_weights) else None

    with ThreadPoolExecutor(64) as pool:
        digests = list(pool.map(fetch_digest, merges))
    monitor.update_ledger()
    for (name, merge), digest in zip(merges.items(), digests, strict=True):
        versions = monitor.ledger.versions[merge.expert].values()
        is_valid = any(item.digest == digest and item.number >= merge.number for item in versions)
        check_rule(report, "author_serves_its_merge", is_valid, (name, merge.expert, merge.number, digest))


def check_cluster(deployment: Deployment, start_at: float) -> Report:
    directory, plan, report = deployment.output_directory, deployment.plan, Report()
    # The audit finds the genesis record through this configuration.
    deployment.write_node_config(deployment.manifest.coordinator)
    replace_file(cluster_path := directory / MANIFEST_NAME, msgspec.json.encode(deployment.manifest))
    mode = cluster_path.stat().st_mode & 0o777
    check_rule(report, "cluster_file_is_private", mode == 0o600, oct(mode))
    monitor = ClusterMonitor(cluster_path)
    # The checker traces the experts with the most contributions so far.
    check_rule(report, "rounds_start", _wait_until(lambda: (monitor.get_round() or 0) > 2), "no third round")
    options = f"--duration {start_at + plan.duration_s - time.time()} --seed {plan.seed} --readers 24"
    promotions = PromotionLoad(monitor, deployment, report)
    with promotions.run_load(start_at):
        result = run_checker(cluster_path, directory, options.split())
        is_served = _wait_until(lambda: not promotions.list_outdated_clinics())
    check_rule(report, "every_clinic_serves_the_promotion", is_served, promotions.list_outdated_clinics())
    report.counts.update(result["counts"])
    for violation in result["violations"]:
        report.add_violation(violation["rule"], violation["message"])
    is_repaired = _wait_until(
        lambda: (monitor.fetch_json("/v1/status") or {}).get("under_replicated_count") == 0
    )
    check_rule(report, "repair_finishes", is_repaired, "under_replicated_count stays above 0")
    with subprocess.Popen([*PEERMOE, "audit", "--cluster", str(cluster_path)]) as audit:
        monitor.update_ledger()
    check_rule(report, "audit_passes", audit.returncode == 0, audit.returncode)
    check_listeners(deployment, report)
    last_sequence = (monitor.fetch_json("/v1/status") or {}).get("sequence", math.inf)
    _check_clinics(monitor, deployment, _check_revocation(monitor, deployment, report), report)
    check_rule(report, "whole_ledger_is_read", monitor.ledger.last_sequence >= last_sequence, last_sequence)
    check_records(monitor.ledger.records, plan, report)
    return report
