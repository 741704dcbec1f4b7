"""A round opens before the coordinator has the tokens to load the shared parts, and so has no shared sum."""

import asyncio

import msgspec
from msgspec.structs import replace

from peermoe.enrolment.genesis import compute_initial_digests
from peermoe.ledger.models import compute_model_id
from peermoe.ledger.records import ModelDescription
from peermoe.model.privacy import PrivacySettings
from peermoe.model.protocol import SHARED
from tests.deterministic.failover import find_active
from tests.deterministic.http_nodes import HttpCoordinator
from tests.deterministic.test_allowance_liveness import open_hourly_network, restart_node, wait_for_clinics
from tests.support.known_bugs import expect_known_bug, mark_known_bug

pytestmark = mark_known_bug("A round can skip its shared step")


def check_next_shared_step(network, caplog):
    state = network.get_context().state
    version = state.get_head(SHARED).number
    network.run_round()
    skips_step = state.get_head(SHARED).number == version
    assert skips_step == ("the byte allowance has no room to load them" in caplog.text)
    network.run_round()
    assert state.get_head(SHARED).number > version
    with expect_known_bug():
        assert not skips_step


def test_private_round_after_a_restart_has_a_sum(caplog):
    with open_hourly_network(5) as network:
        restart_node(network, find_active(network))
        wait_for_clinics(network, 60)
        # The private model needs an encoder, so only the reducer has a budget.
        _, sessions = find_active(network).service._epoch
        sessions.shared._budget = PrivacySettings(8, 40, 3)
        check_next_shared_step(network, caplog)


def test_round_after_a_model_replacement_has_a_shared_step(monkeypatch, tmp_path, caplog):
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
        check_next_shared_step(network, caplog)
