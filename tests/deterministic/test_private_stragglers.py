"""A private round spends its budget with or without a sum, so it waits for the updates that the sum needs."""

import pytest

from peermoe.enrolment.genesis import ModelSettings
from peermoe.model.privacy import PrivacySettings
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


@pytest.mark.parametrize(
    ("min_clinic_count", "is_stalled", "slowdown", "expected_count"),
    [(10, False, 15, 10), (9, False, 15, 9), (9, True, 2, 10)],
)
def test_slow_clinic_is_omitted_only_after_the_timer_and_if_the_sum_has_enough_noise(
    min_clinic_count, is_stalled, slowdown, expected_count, caplog
):
    settings = ModelSettings(model="synthetic", expert_bytes=280, options={"expert_count": 2})
    with open_network(0, 10, settings=settings) as network, caplog.at_level("INFO", "peermoe.coordinator"):
        # The private model needs an encoder, so only the reducer has a budget.
        _, sessions = find_active(network).service._epoch
        sessions.shared._budget = PrivacySettings(8, 40, min_clinic_count)
        (name,) = network.throttle_node(network.list_plain_clinics()[0], slowdown, ["trainer"])
        network.get_context().fleet.members[name].is_stalled = is_stalled
        network.run_round()
    assert f"round 3: {expected_count} shared updates were collected" in caplog.text
