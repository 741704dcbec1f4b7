"""Checks a schedule's record against P1, P2 and P4, once its faults have healed."""

import subprocess
from collections import Counter, defaultdict

import numpy as np

from benchmarks.faults.directed import model
from benchmarks.faults.directed.network import TRACER_AMPLITUDE
from benchmarks.faults.harness import PEERMOE
from peermoe.model.synthetic import TENSOR_NAME
from peermoe.testing.checker.ledger_model import SHARED, get_expert, replay_records

_MAX_SHARED_DELTA = 2.0**-10
# No schedule contributes to it.
_FINAL_EXPERT = 15


def check_promises(network):
    """Add violations to `network`, and return counts of what was checked."""
    clinics = [name for name in network.clinic_names if name not in network.revoked_names]
    network.stop_load()
    if not network.has_short_rounds:
        # These schedules use up the allowance, so the witnesses may not redial within the interval.
        return {"reads": len(network.reads)}
    network.resume_training()
    for tracer in network.tracers:
        if not tracer.answers or tracer.answers[-1][1] in (0, 503):
            network.resolve_tracer(tracer, *clinics)
    network.wait_for_rounds(2)
    cutoff = network.get_status()["sequence"]
    network.run_rounds_until(
        lambda: all(item.record["sequence"] > cutoff for item in _replay_ledger(network).unmerged.values()),
        "the merge of every saved contribution",
    )
    network.run_rounds_until(
        lambda: not _list_missing_remainders(_replay_ledger(network), cutoff),
        "the merge of every deferred rounding error",
    )
    network.pause_training()
    network.wait_for_repair()
    # Everything else is merged by now, so only this lets the holders' rule see a contribution.
    network.save_tracer(clinics[-1], _FINAL_EXPERT)
    ledger = _replay_ledger(network)
    for violation in ledger.report.violations:
        network.check_condition(False, f"{violation.rule}: {violation.message}")
    followed, network.records = network.records, []
    network.list_records("round_closed")
    network.check_condition(network.records[: len(followed)] == followed, "a committed record changed")
    _check_reads(network, ledger)
    _check_holders(network, ledger, clinics)
    _check_shared_parts(network, ledger, clinics)
    tracers_by_id = _check_answers(network)
    weighed_count = _check_weights(network, ledger, clinics, tracers_by_id)
    mode = network.manifest_file.stat().st_mode & 0o777
    network.check_condition(mode == 0o600, f"the launcher's cluster.json has mode {mode:o}")
    audit = subprocess.run(
        [*PEERMOE, "audit", "--cluster", network.manifest_file], capture_output=True, text=True
    )
    network.check_condition(audit.returncode == 0, f"audit: {(audit.stdout + audit.stderr)[-600:]}")
    return {
        "records": len(followed),
        "reads": len(network.reads),
        "tracers": len(network.tracers),
        "saved": len(tracers_by_id),
        "retried": sum(len(tracer.answers) > 1 for tracer in network.tracers),
        "projections": weighed_count,
    }


def _replay_ledger(network):
    network.list_records("round_closed")
    return replay_records(network.records)


def _list_missing_remainders(ledger, cutoff):
    """Return the remainders up to the sequence `cutoff` that a trained lineage lacks."""
    heads = [head for expert in model.TRAINED_EXPERTS for head in ledger.get_open_heads(expert)]
    missing = []
    for head in heads:
        has_trainer = any(
            ledger.get_lineage(item.record["clinic"], head.expert) == head.lineage
            for item in ledger.contributions.values()
            if item.record["expert"] == head.expert and not item.record["is_external"]
        )
        missing += [
            (head, key)
            for key in head.remainder_ids
            if has_trainer and ledger.deferred_remainders[head.expert, key] <= cutoff
        ]
    return missing


def _check_reads(network, ledger):
    highest = Counter()
    for clinic, path, item in network.reads:
        key = clinic, get_expert(item)
        network.check_condition(
            item["version"] >= highest[key], f"P2: {clinic} {path}: {item} after {highest[key]}"
        )
        highest[key] = item["version"]
        version = ledger.versions[key[1]].get(item["version"])
        is_committed = version and item.get("digest", version.digest) == version.digest
        network.check_condition(
            is_committed, f"P4: {clinic} {path} served {item}, which is not in the ledger"
        )


def _check_holders(network, ledger, clinics):
    blobs = {name: set(network.get_json(name, "/v1/blobs")["blobs"]) for name in clinics}
    for key, claim in ledger.open_claims.items():
        missing = [name for name in claim.holders if claim.digest not in blobs.get(name, ())]
        network.check_condition(not missing, f"P1: the count is 0, but {missing} do not hold {key}")
    network.check_condition(not network.list_records("remainder_lost"), "P1: a head lost its remainder")


def _check_shared_parts(network, ledger, clinics):
    """A mask that is not cancelled leaves noise far above the trainers' deltas."""
    head = ledger.heads[SHARED][SHARED]
    initial = model.create_model(list("12345"), network.expert_shape).create_initial_weights(SHARED)[
        TENSOR_NAME
    ]
    for clinic in clinics:
        number, digest, weights = network.read_weights(clinic, "shared", head.number)
        network.check_condition(
            (number, digest) == (head.number, head.digest), f"P4: {clinic} serves shared {number}"
        )
    distance = np.abs(weights - initial).max()
    network.check_condition(
        distance <= head.number * _MAX_SHARED_DELTA, f"{head.number} shared versions moved {distance}"
    )


def _check_answers(network):
    """Return the saved tracers by contribution identifier."""
    saves = defaultdict(list)
    for record in network.list_records("contribution_saved", is_external=True):
        saves[record["expert"], record["example_count"]].append(record)
    tracers_by_id = {}
    for tracer in network.tracers:
        records = saves[tracer.expert, tracer.example_count]
        description = f"expert {tracer.expert} slot {tracer.slot}: {tracer.answers[-4:]}; saves {records}"
        network.check_condition(
            len(records) == bool(tracer.receipt), f"P1, P2: saves contradict answers: {description}"
        )
        is_saved = False
        for _, status, answer in tracer.answers:
            if status in (200, 201):
                is_saved = True
                is_recorded = records and answer.items() <= records[0].items()
                network.check_condition(is_recorded, f"P1: a receipt is not in the ledger: {description}")
            elif status not in (0, 503):
                network.check_condition(not is_saved, f"P1: a refusal follows a receipt: {description}")
        tracers_by_id |= {record["contribution_id"]: tracer for record in records}
    return tracers_by_id


def _check_weights(network, ledger, clinics, tracers_by_id):
    """Each clinic serves its heads, and they contain each tracer with the sum of its ledger coefficients."""
    initial_model, heads = model.create_model(list("12345"), network.expert_shape), {}
    for clinic in clinics:
        for expert in range(model.USED_EXPERT_COUNT):
            head = ledger.heads[expert][ledger.get_lineage(clinic, expert)]
            number, digest, weights = network.read_weights(clinic, expert, head.number)
            network.check_condition(
                (number, digest) == (head.number, head.digest), f"P4: {clinic} serves {number}: {head}"
            )
            heads[expert, head.number] = head, weights
    projection_count = 0
    for (expert, number), (head, weights) in heads.items():
        change = weights - initial_model.create_initial_weights(expert)[TENSOR_NAME].reshape(-1)
        coefficients, row_coefficients = Counter(), Counter()
        for version in head.iterate_ancestry():
            for contribution_id, coefficient in version.coefficients.items():
                if tracer := tracers_by_id.get(contribution_id):
                    coefficients[tracer] += coefficient
                else:
                    row_coefficients[contribution_id.partition(":")[0]] += coefficient
        tracers = [tracer for tracer in network.tracers if tracer.expert == expert]
        # The third quarter of the weights has no tracer, so it shows the trainers' noise.
        noise = change[change.size // 2 : 3 * change.size // 4].std() / TRACER_AMPLITUDE
        for tracer in tracers:
            measured = np.mean(change[tracer.indices] / tracer.values)
            tolerance = 0.02 + 6 * noise / np.sqrt(tracer.values.size)
            network.check_condition(
                abs(measured - coefficients[tracer]) < tolerance,
                f"P2: expert {expert} version {number} has slot {tracer.slot} at {measured:.3f}; "
                f"the ledger has {coefficients[tracer]:.3f}, and the tolerance is {tolerance:.3f}",
            )
        projection_count += len(tracers)
        if expert == 1:
            _check_trainer_rows(network, number, change.reshape(network.row_count, -1), row_coefficients)
            projection_count += len(network.clinic_names)
    return projection_count


def _check_trainer_rows(network, number, change, coefficients):
    """A coefficient is about 1 / clinics, so a missing or doubled update exceeds the tolerance."""
    for clinic in network.clinic_names:
        measured = change[model.get_tracer_row(clinic)].mean() / model.ROW_AMPLITUDE
        network.check_condition(
            abs(measured - coefficients[clinic]) < 0.5 / len(network.clinic_names),
            f"P2: expert 1 version {number} has the updates of {clinic} with coefficient {measured:.3f}; "
            f"the ledger has {coefficients[clinic]:.3f}",
        )
