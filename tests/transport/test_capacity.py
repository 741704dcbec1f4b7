"""The uplink's rate estimate against a fluid model of a FIFO queue of 100 ms."""

import pytest

from peermoe.transport.capacity import CapacityEstimator, FlowSample

SAMPLE_S = 0.1


def run_link(estimator, capacity, sample_count, other_delays_s=(0.0, 0.0)):
    """Return the mean utilisation and queueing delay over the second half of the samples."""
    queued_bytes, history = 0.0, []
    for _ in range(sample_count):
        sent_rate = estimator.bytes_per_s
        delivered_rate = min(capacity, sent_rate + queued_bytes / SAMPLE_S)
        queued_bytes += (sent_rate - delivered_rate) * SAMPLE_S
        has_loss, queued_bytes = queued_bytes > 0.1 * capacity, min(queued_bytes, 0.1 * capacity)
        flows = [FlowSample(queued_bytes / capacity + delay_s, has_loss) for delay_s in other_delays_s]
        estimator.add_sample(sent_rate, delivered_rate, flows)
        history.append((delivered_rate / capacity, queued_bytes / capacity))
    return [sum(column) / len(column) for column in zip(*history[sample_count // 2 :], strict=True)]


@pytest.mark.parametrize("configured_ratio", [0.01, 1, 30])
def test_wrong_configured_rate_ends_with_a_full_link_and_a_short_queue(configured_ratio):
    utilisation, delay_s = run_link(CapacityEstimator(configured_ratio * 1e6), 1e6, 60)
    assert utilisation > 0.95
    assert delay_s < 0.035


@pytest.mark.parametrize("other_delays_s", [(0.1, 0.1, 0.0), (0.08, 0.08)], ids=["some peers", "downlink"])
def test_queues_elsewhere_do_not_throttle_the_uplink(other_delays_s):
    assert run_link(CapacityEstimator(1e5), 1e6, 200, other_delays_s)[0] > 0.9


@pytest.mark.parametrize("ratio", [0.1, 10])
def test_estimate_follows_a_changed_link(ratio):
    run_link(estimator := CapacityEstimator(1e6), 1e6, 50)
    utilisation, delay_s = run_link(estimator, ratio * 1e6, 240)
    assert utilisation > 0.95
    assert delay_s < 0.035


def test_fast_probe_of_an_idle_peer_discounts_queues_on_all_busy_connections():
    rates = []
    for idle_delay_s in (0.002, 0.09):
        estimator = CapacityEstimator(1e7)
        for _ in range(10):
            estimator.add_sample(5e6, 5e6, [FlowSample(0.09, True)] * 8, idle_delay_s)
        rates.append(estimator.bytes_per_s)
    assert rates[0] == 1e7 > 2 * rates[1]


@pytest.mark.parametrize(
    "flows",
    [
        [[FlowSample(0.01, False)] * 8, [FlowSample(0.08, True)] * 4],
        [[FlowSample(0.01, False)] * 3, *[[FlowSample(0.04, False)] * 3] * 3],
    ],
    ids=["one sample of loss at slow receivers", "a short burst's queue"],
)
def test_short_burst_does_not_lower_the_estimate(flows):
    estimator = CapacityEstimator(1e7)
    for samples in flows:
        estimator.add_sample(5e6, 5e6, samples)
    estimator.end_burst()
    assert estimator.bytes_per_s == 1e7
