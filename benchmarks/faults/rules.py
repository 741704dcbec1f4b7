"""Checks of documented behaviour that `peermoe check` and `peermoe audit` do not make."""

import json
from collections import Counter
from itertools import groupby, pairwise
from pathlib import Path

import msgspec

from benchmarks.faults.harness import find_tracebacks
from benchmarks.faults.plan import Plan
from peermoe.testing.checker.history import Record, TrafficSample
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.traffic import check_allowance, check_meter
from peermoe.testing.checker.workload import TEXTS


def check_rule(report: Report, rule: str, is_satisfied: bool, detail: object) -> None:
    report.counts[rule] += 1
    if not is_satisfied:
        report.add_violation(rule, str(detail))


def check_records(records: list[Record], plan: Plan, report: Report) -> None:
    epochs = [record["epoch"] for record in records if record["type"] == "epoch_started"]
    check_rule(report, "epochs_rise", all(earlier < later for earlier, later in pairwise(epochs)), epochs)
    for record in records:
        if holders := record.get("holders"):
            check_rule(
                report, "holders_are_inbound", all(plan.links[name].inbound for name in holders), record
            )
        if record["type"] in ("holders_changed", "remainder_lost"):
            check_rule(report, "remainder_survives", record["type"] != "remainder_lost", record)
    _check_selection(records, report)
    _check_moves(records, report)
    _check_retirements(records, report)


def _check_selection(records: list[Record], report: Report) -> None:
    """A trainer saves at most 8 contributions a round. Late work makes only the total decidable."""
    save_counts: Counter[str] = Counter()
    round_number = 0
    for record in records:
        if record["type"] == "round_opened":
            round_number = record["round"]
        elif record["type"] == "contribution_saved" and not record["is_external"]:
            save_counts[record["clinic"]] += 1
            check_rule(report, "at_most_8_experts", save_counts[record["clinic"]] <= 8 * round_number, record)


def _check_moves(records: list[Record], report: Report) -> None:
    """A move follows an empty version on its destination, and no merge of its round follows it."""
    has_moved = False
    for previous, record in pairwise(records):
        if record["type"] == "clinics_moved":
            is_empty = previous["type"] == "version_committed" and not previous["contributions"]
            is_valid = is_empty and previous["lineage"] == record["lineage"]
            check_rule(report, "move_follows_empty_version", is_valid, record)
            has_moved = True
        elif record["type"] == "round_opened":
            has_moved = False
        elif record.get("contributions"):
            check_rule(report, "moves_are_between_rounds", not has_moved, record["sequence"])


def _check_retirements(records: list[Record], report: Report) -> None:
    """Only its author's revocation or its lineage's rollback retires a save. A revocation is final."""
    saves, revoked_names = {}, set()
    for record in records:
        if revoked_names:
            names = {record.get("clinic"), *record.get("holders", ())}
            check_rule(report, "revoked_clinic_takes_no_part", not names & revoked_names, record)
        if record["type"] == "contribution_saved":
            saves[record["contribution_id"]] = record
        elif record["type"] == "node_revoked":
            revoked_names.add(record["name"])
        for identity in record.get("retired_contributions", ()):
            saved = saves[identity]
            cause = record["type"], record.get("name", record.get("lineage"))
            allowed = ("node_revoked", saved["clinic"]), ("version_rolled_back", saved["lineage"])
            check_rule(report, "retirement_has_a_cause", cause in allowed, (identity, cause))


def check_host_outputs(directory: Path, plan: Plan, report: Report) -> None:
    """Count the faults, and check the logs, the nodes' exits and the servers' bytes by nftables."""
    samples = []
    for host in dict.fromkeys(plan.hosts.values()):
        paths = list(directory.rglob(f"{host}.jsonl"))
        check_rule(report, "host_has_output", len(paths) == 1, host)
        for event in (json.loads(line) for path in paths for line in path.read_text().splitlines()):
            if event["kind"] == "traffic":
                samples.append(msgspec.convert(event["sample"], TrafficSample))
            elif event["kind"] == "verdict":
                check_rule(report, event["rule"], event["is_satisfied"], event["detail"])
            elif event["kind"] == "exited":
                report.add_violation("node_exited", str(event))
            else:
                report.counts[" ".join(filter(None, map(event.get, ("kind", "action", "role"))))] += 1
    if samples:
        # These samples replace the checker's, which have no outside count.
        del report.counts["server bytes by the coordinator's meter"]
    samples.sort(key=lambda sample: (sample.epoch, sample.time_s))
    if samples:
        check_allowance(samples, report)
    for _, group in groupby(samples, lambda sample: sample.epoch):
        check_meter(list(group), report)
    for path in directory.rglob("*.log"):
        if path.stem in plan.hosts:
            log = path.read_text()
            check_rule(report, "no_text_in_log", not any(text in log for text in TEXTS), path)
            other_lines = [line for line in log.splitlines() if not line.startswith('{"time":')]
            check_rule(report, "log_has_only_json_lines", not other_lines, (path, other_lines[:1]))
    for path in find_tracebacks(directory):
        report.add_violation("traceback", str(path))
