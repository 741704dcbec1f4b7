"""A clinic on a slow downlink stays behind while rounds follow each other without a gap."""

from unittest import mock

from msgspec.structs import replace

from peermoe.config import LinkConfig
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.hourly_network import open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Under `int4`, slow clinics are never current")
def test_slow_clinic_has_all_experts_current_at_some_time():
    options = {"expert_count": 32, "used_expert_count": 32, "experts_per_round": 2}
    settings = ModelSettings(model="synthetic", expert_bytes=16_000, encoding="int4", options=options)
    with (
        mock.patch("tests.deterministic.hourly_network.ModelSettings", return_value=settings),
        open_network(0, 12, interval_s=0) as network,
    ):
        clinic, state = network.clinics[network.list_plain_clinics()[0]], network.get_context().state
        link = LinkConfig(uplink_mbps=1.0, downlink_mbps=0.2, enforce=True)
        clinic.config = replace(clinic.config, link=link)
        clinic.start_process(clinic.stop_process())
        network.advance_time(8)
        first_round, lags = state.round_number, []
        for _ in range(60):
            network.advance_time(0.2)
            get_version = clinic.service.model.get_version
            lags.append(max(state.get_head(expert).number - get_version(expert) for expert in range(32)))
        assert state.round_number > first_round + 2
        assert network.get_context().fleet.members[clinic.name].saved_round >= state.round_number - 2
    with expect_known_bug():
        assert min(lags) == 0
