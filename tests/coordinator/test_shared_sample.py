"""Clinics that cannot send a shared update must not displace those that can."""

import pytest

from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.shared_sample import choose_sample
from peermoe.protocol.control import Health


@pytest.mark.parametrize("idle_health", [Health("1"), Health("1", note_count=4, is_training=True)])
def test_sample_has_every_trainer_before_any_other_clinic(idle_health):
    trainer_health = Health("1", note_count=100, is_training=True)
    members = [
        Member(str(index), unmasking_key=b"key", health=trainer_health if index < 4 else idle_health)
        for index in range(40)
    ]
    for round_number in range(20):
        assert choose_sample(members, round_number, 4, {})[0] == set("0123")
