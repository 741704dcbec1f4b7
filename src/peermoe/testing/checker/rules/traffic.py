"""Server bytes stay in the allowance, agree with the coordinator's meter, and contain no expert."""

import math
from itertools import groupby

from peermoe.testing.checker import history
from peermoe.testing.checker.history import Event, TrafficSample, select_events
from peermoe.testing.checker.ledger_model import SHARED, LedgerModel
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.tracers import get_level_count

ALLOWANCE_FRACTION = 0.1
METER_TOLERANCE = 0.1
METER_TOLERANCE_BYTES = 256 * 1024
# Upper bounds on control traffic. Expert bytes on the server are detectable only above them.
CONTROL_BYTES_PER_RECORD = 16 * 1024
CONTROL_BYTES_PER_CLINIC_ROUND = 16 * 1024
CONTROL_BYTES_PER_CLINIC_SECOND = 4 * 1024


def count_bytes(samples: list[TrafficSample]) -> int:
    """Return the server bytes during the samples of one epoch, counted from outside if possible."""
    first, last = samples[0], samples[-1]
    if first.outside_bytes is None or last.outside_bytes is None:
        return last.metered_bytes - first.metered_bytes
    return last.outside_bytes - first.outside_bytes


def count_span_bytes(samples: list[TrafficSample]) -> int:
    """Return the bytes of all coordinators if they were counted, or else the sum over the active epochs."""
    first_bytes, last_bytes = samples[0].total_outside_bytes, samples[-1].total_outside_bytes
    if first_bytes is not None and last_bytes is not None:
        return last_bytes - first_bytes
    return sum(count_bytes(list(group)) for _, group in groupby(samples, lambda sample: sample.epoch))


def _count_allowances(samples: list[TrafficSample]) -> float:
    """A round that outlasts its period has one allowance for each period."""
    return max((samples[-1].time_s - samples[0].time_s) / (samples[-1].period_s or math.inf), 1)


def check_allowance(samples: list[TrafficSample], report: Report) -> None:
    """Check each round by its own samples, and each span of rounds for the bytes between samples."""
    allowance = ALLOWANCE_FRACTION * max(sample.full_model_exchange_bytes for sample in samples)
    rounds = [list(group) for _, group in groupby(samples, lambda sample: sample.round)]
    total_count = samples[-1].round - samples[0].round + _count_allowances(samples)
    for span, allowance_count in [
        *((span, _count_allowances(span)) for span in rounds),
        (samples, total_count),
    ]:
        first, last = span[0], span[-1]
        if (byte_count := count_span_bytes(span)) > allowance * allowance_count:
            message = f"{byte_count} bytes in rounds {first.round} to {last.round}; {allowance:.0f} a round"
            report.add_violation("P3 allowance_exceeded", message)
    largest = max(map(count_span_bytes, rounds))
    report.counts["server bytes in the largest round"] = max(
        largest, report.counts["server bytes in the largest round"]
    )
    report.counts["server bytes allowed in a round"] = int(allowance)


def compute_meter_error(samples: list[TrafficSample]) -> float:
    """Return the largest difference between the meter and the outside count over any span of `samples`.

    The outside count at the moment of a reading lies between the counts before and after it.
    """
    max_lower, min_upper = -math.inf, math.inf
    for sample in samples:
        if sample.outside_bytes is not None:
            max_lower = max(max_lower, sample.outside_bytes - sample.metered_bytes)
            later_bytes = sample.later_outside_bytes or sample.outside_bytes
            min_upper = min(min_upper, later_bytes - sample.metered_bytes)
    return max(max_lower - min_upper, 0)


def check_meter(samples: list[TrafficSample], report: Report) -> None:
    first, last = samples[0], samples[-1]
    metered, counted = last.metered_bytes - first.metered_bytes, count_bytes(samples)
    report.counts["server bytes by the coordinator's meter"] += metered
    if first.outside_bytes is not None:
        report.counts["server bytes counted from outside"] += counted
    if (error_bytes := compute_meter_error(samples)) > METER_TOLERANCE * counted + METER_TOLERANCE_BYTES:
        message = f"in epoch {first.epoch} the meter is off by {error_bytes} of {counted} bytes"
        report.add_violation("P3 meter_disagrees", message)


def estimate_traffic(
    samples: list[TrafficSample],
    clinic_count: int,
    element_count: int,
    ledger: LedgerModel,
    dense_ids: set[str],
) -> tuple[float, float]:
    """Return the encoded size of the saved contributions, and a bound on all legitimate server bytes."""
    first, last = samples[0], samples[-1]
    records = ledger.records[first.record_count : last.record_count]
    bits = (get_level_count(ledger.encoding) or 2**31 - 1).bit_length() + 1
    dense_size = element_count * bits / 8
    # Where sizes vary, a step is about as large as a contribution.
    min_size = min((record["step_size"] for record in records if record.get("step_size")), default=dense_size)
    payload = sum(
        dense_size if record["contribution_id"] in dense_ids else min_size
        for record in records
        if record["type"] == "contribution_saved"
    )
    expert_count = len(ledger.versions) - 1
    shared_exchange = max(0, last.full_model_exchange_bytes - 8 * clinic_count * expert_count * element_count)
    round_count = last.round - first.round + 1
    return payload, (
        CONTROL_BYTES_PER_RECORD * len(records)
        + CONTROL_BYTES_PER_CLINIC_ROUND * clinic_count * round_count
        + CONTROL_BYTES_PER_CLINIC_SECOND * clinic_count * (last.time_s - first.time_s)
        + (shared_exchange * round_count if len(ledger.versions[SHARED]) > 1 else 0)
    )


def check_traffic(events: list[Event], ledger: LedgerModel, report: Report) -> None:
    samples = select_events(events, TrafficSample)
    weight_samples = select_events(events, history.WeightSample)
    clinic_count = select_events(events, history.Header)[0].clinic_count
    submissions = select_events(events, history.Submission)
    dense_ids = {
        item.receipt.contribution_id for item in submissions if item.receipt and item.tracer.is_dense
    }
    if samples:
        report.counts["rounds"] = samples[-1].round - samples[0].round
        check_allowance(samples, report)
    for _, group in groupby(samples, lambda sample: sample.epoch):
        epoch_samples = list(group)
        report.counts["coordinator epochs"] += 1
        check_meter(epoch_samples, report)
        if not weight_samples:
            continue
        element_count, byte_count = weight_samples[0].element_count, count_bytes(epoch_samples)
        payload, bound = estimate_traffic(epoch_samples, clinic_count, element_count, ledger, dense_ids)
        if byte_count > bound + payload / 2 and payload > bound:
            message = (
                f"{byte_count} server bytes; other traffic explains {bound:.0f}, saves were {payload:.0f}"
            )
            report.add_violation("P3 expert_bytes_on_server", message)
        elif byte_count < payload:
            report.counts["epochs with fewer server bytes than saved expert bytes"] += 1
        else:
            report.counts["undecided: epochs whose expert bytes are smaller than control traffic"] += 1
