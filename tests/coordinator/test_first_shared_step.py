"""The first round of a coordinator that lacks the shared parts has a shared sum."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from peermoe.coordinator.shared_reducer import SharedReducer
from peermoe.enrolment.genesis import compute_initial_digests
from peermoe.ledger.models import compute_model_id
from peermoe.ledger.records import ModelDescription
from peermoe.model.privacy import PrivacySettings
from peermoe.model.protocol import SHARED
from tests.deterministic.failover import find_active
from tests.deterministic.http_nodes import HttpCoordinator
from tests.deterministic.restart_loops import ServerByteCounter
from tests.deterministic.test_allowance_liveness import open_hourly_network, restart_node, wait_for_clinics


def check_next_shared_step(network):
    state, counter = network.get_context().state, ServerByteCounter(network)
    version = state.get_head(SHARED).number
    assert network.run_round().closed_s < 5
    assert state.get_head(SHARED).number == version + 1
    assert counter.max_share < 1


def test_first_round_opens_after_the_download_of_the_shared_parts(monkeypatch):
    """The set-up's tokens expire when round 1 opens, and its grant does not cover the download."""
    download_weights, round_numbers = SharedReducer._download_weights, []

    async def download_after_delay(reducer):
        await asyncio.sleep(3)
        await download_weights(reducer)
        round_numbers.append(reducer._view.state.round_number)

    monkeypatch.setattr(SharedReducer, "_download_weights", download_after_delay)
    with open_hourly_network(3) as network:
        assert round_numbers[0] == 0
        assert network.get_context().state.get_head(SHARED).number == 2


@pytest.mark.parametrize("clinic_count", [3, 5])
def test_private_round_after_a_restart_has_a_sum(clinic_count):
    with open_hourly_network(clinic_count) as network:
        restart_node(network, find_active(network))
        wait_for_clinics(network, 60)
        # The private model needs an encoder, so only the reducer has a budget.
        _, sessions = find_active(network).service._epoch
        sessions.shared._budget = PrivacySettings(8, 40, 3)
        check_next_shared_step(network)


def test_round_after_a_model_replacement_has_a_shared_step(monkeypatch, tmp_path):
    def create_coordinator(*arguments):
        node = HttpCoordinator(*arguments)
        node.create_token_file(tmp_path / node.name)
        return node

    monkeypatch.setattr("tests.deterministic.hourly_network.Coordinator", create_coordinator)
    with open_hourly_network(5) as network:
        active, genesis = find_active(network), network.get_context().state.genesis
        spec = replace(genesis.model, seed=1)
        model = msgspec.to_builtins(ModelDescription(spec, compute_initial_digests(spec, None)))
        body = {"model": model, "replaced_model_id": compute_model_id(genesis)}
        request = active.send_request("POST", "/v1/models", body, timeout_s=90)
        response = active.process.run_function(asyncio.ensure_future, request)
        network.run_until(response.done)
        assert response.result().status == 200
        network.advance_time(2)
        wait_for_clinics(network, 600)
        assert network.get_context().state.genesis.model.seed == 1
        check_next_shared_step(network)
