"""Redialling on a virtual clock, and the limit on requests."""

import asyncio
import random
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from peermoe.blobs.store import Pin
from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.clinic.dial_debt import DialDebt
from peermoe.clinic.request_limit import RequestLimit
from peermoe.errors import RefusalError
from peermoe.protocol import control
from peermoe.protocol.link import Settlement
from peermoe.runtime.tasks import TaskOwner
from tests.deterministic.runtime import Process, World
from tests.deterministic.substitutes import Disk, SimulatedEnvironment
from tests.transport.nodes import Network, open_network

HANDLER = mock.Mock(max_frame_bytes=1024)


def create_debt(world, disk=None):
    process = Process(world, "clinic")
    process.disk = disk or Disk()
    tasks = process.run_function(TaskOwner)
    return process, DialDebt(Path(), tasks, SimulatedEnvironment(process, None), 10_000)


def list_dial_times(errors, duration_s):
    """`errors` maps each address to the error of every attempt. A timeout takes 10 s."""
    world, times = World(0), defaultdict(list)
    # The dialer's jitter.
    random.seed(0)
    process, debt = create_debt(world)

    async def dial_node(address, _):
        times[address].append(world.now)
        await asyncio.sleep(10 * isinstance(errors[address], TimeoutError))
        raise errors[address]

    dialer = process.run_function(CoordinatorDialer, mock.Mock(dial_node=dial_node), debt)
    process.create_task(process.run_function(CoordinatorLink, dialer, list(errors)).maintain_session(None))
    world.run_until(duration_s)
    process.kill()
    return times


@pytest.mark.parametrize("rejecting_side", ["coordinator", "clinic"])
async def test_rejected_certificate_costs_about_twenty_handshakes_an_hour(tmp_path, rejecting_side):
    async with open_network(tmp_path) as network:
        _, coordinator = network.start_endpoint("coordinator", {"clinic": HANDLER}, role="coordinator")
        endpoint, _ = network.start_endpoint("clinic", {"coordinator": HANDLER})
        credentials = Network(tmp_path / "other").issue_credentials("clinic")
        if rejecting_side == "coordinator":
            credentials = msgspec.structs.replace(credentials, ca_file=tmp_path / "ca.crt")
        error = await CoordinatorDialer(endpoint, mock.Mock()).dial_coordinator(
            coordinator.address, credentials
        )
    with mock.patch("random.uniform", return_value=1):
        times = (await asyncio.to_thread(list_dial_times, {"primary": error}, 3600))["primary"]
    assert times[:4] == [0, 1, 3, 7]
    assert len(times) <= 20


def test_stopped_coordinator_is_redialled_often_at_first_whatever_the_standby_answers():
    errors = {"primary": ConnectionRefusedError(), "standby": RefusalError("network_mismatch", "")}
    times = list_dial_times(errors, 900)
    assert max(later - earlier for earlier, later in pairwise(times["primary"]) if later < 3) < 0.7
    assert max(later - earlier for earlier, later in pairwise(times["primary"])) <= 6
    assert len(times["primary"]) < 350
    assert 0 < len(times["standby"]) < 12


def test_dialers_back_off_and_spread_out_after_a_timeout():
    times = list_dial_times({str(index): TimeoutError() for index in range(200)}, 20)
    delays = [second - 10 for _, second in times.values()]
    assert min(delays) >= 1
    assert max(delays) > 1.5 * min(delays)


def test_debt_survives_a_restart_and_expires():
    world, disk = World(0), Disk()
    process, debt = create_debt(world, disk)
    process.run_function(debt.apply_settlement, Settlement(False, 100.0))
    process.run_function(debt.add_debt, "primary", 15_000)
    world.run_until(10)
    process, debt = create_debt(world, disk)
    assert (debt.compute_delay("primary"), debt.compute_delay("standby")) == (pytest.approx(40), 0)
    process.run_function(debt.apply_settlement, Settlement(True, 100.0))
    assert debt.compute_delay("primary") == 0
    process.kill()


def test_all_kinds_of_request_share_one_credit_and_a_round_needs_none():
    limit, declaration = RequestLimit(), control.Declaration(0, 0, "base", "0" * 64, 1)
    limit.add_credit(1000)
    assert limit.admit_message(control.RequestHeads([0, 1]))
    assert limit.should_request_credit()
    assert not limit.should_request_credit()
    assert limit.add_credit(0) == []
    assert limit.is_exhausted

    first_reports = [control.Held(Pin(0, 0, "0" * 64, "a")), control.Withdraw(1, 0, True)]
    assert all(map(limit.admit_message, [*first_reports, control.Served({0: 1})]))
    waiting = [control.Problem("download_failed", "last"), control.Declare(declaration, True, True)]
    replaced = [control.Problem("download_failed", "first"), control.Declare(declaration, False, True)]
    assert not any(map(limit.admit_message, [*replaced, *waiting, *first_reports, control.RequestHeads([])]))
    assert limit.add_credit(10_000) == [*waiting, first_reports[1]]
