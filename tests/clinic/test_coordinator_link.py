"""Redialling on a virtual clock, and the messages that wait for spare tokens."""

import asyncio
import random
from collections import defaultdict
from itertools import pairwise
from unittest import mock

import msgspec
import pytest

from peermoe.blobs.store import Pin
from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.coordinator.clinic_links import ClinicLinks
from peermoe.coordinator.sessions import Sessions
from peermoe.errors import RefusalError
from peermoe.ledger.promotions import Promotion
from peermoe.protocol import control
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.allowance import Allowance
from peermoe.transport.limiter import ByteLimiter
from tests.clinic.test_short_hello import create_hello
from tests.coordinator.test_machine import Driver
from tests.deterministic.runtime import Process, World
from tests.transport.nodes import Network, open_network

HANDLER = mock.Mock(max_frame_bytes=1024)


def create_endpoint(dial_coordinator, period_s=1.0):
    endpoint = mock.Mock(dial_coordinator=dial_coordinator, tasks=TaskOwner())
    endpoint.link.limiter = ByteLimiter(Allowance(840e3, period_s), is_clinic=True)
    return endpoint


def start_link(world, dial_coordinator, addresses):
    process = Process(world, "clinic")
    dialer = process.run_function(lambda: CoordinatorDialer(create_endpoint(dial_coordinator)))
    process.create_task(process.run_function(CoordinatorLink, dialer, addresses).maintain_session(None))
    return process


def list_dial_times(errors, duration_s):
    """`errors` maps each address to the error of every attempt. A timeout takes 10 s."""
    world, times = World(0), defaultdict(list)
    # The dialer's jitter.
    random.seed(0)

    async def dial_coordinator(address, *_):
        times[address].append(world.now)
        await asyncio.sleep(10 * isinstance(errors[address], TimeoutError))
        raise errors[address]

    process = start_link(world, dial_coordinator, list(errors))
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
        with pytest.raises((OSError, RefusalError)) as raised:
            await endpoint.dial_node(coordinator.address, credentials)
        error = raised.value
    with mock.patch("random.uniform", return_value=1):
        times = (await asyncio.to_thread(list_dial_times, {"primary": error}, 3600))["primary"]
    assert [time - times[0] for time in times[:4]] == pytest.approx([0, 1, 3, 7])
    assert len(times) <= 20


def test_stopped_coordinator_is_redialled_often_at_first_whatever_the_standby_answers():
    errors = {"primary": ConnectionRefusedError(), "standby": RefusalError("network_mismatch", "")}
    times = list_dial_times(errors, 900)
    assert max(later - earlier for earlier, later in pairwise(times["primary"]) if later < 3) < 0.7
    assert max(later - earlier for earlier, later in pairwise(times["primary"])) <= 1.5 * 8
    assert len(times["primary"]) < 350
    assert 0 < len(times["standby"]) < 12


def test_dialers_back_off_and_spread_out_after_a_timeout():
    times = list_dial_times({str(index): TimeoutError() for index in range(200)}, 20)
    delays = [second - 10 for _, second in times.values()]
    assert min(delays) >= 1
    assert max(delays) > 1.5 * min(delays)


async def test_handshake_timeout_grows_with_the_fleet():
    endpoint = create_endpoint(mock.AsyncMock(side_effect=[TimeoutError, asyncio.CancelledError]))
    dialer = CoordinatorDialer(endpoint)
    dialer.min_timeout_s = 48.0
    with pytest.raises(asyncio.CancelledError):
        await dialer.maintain_connection("primary", None)
    assert endpoint.dial_coordinator.call_args.args[2] == 48.0


async def test_optional_messages_wait_for_spare_tokens_and_those_of_a_round_do_not():
    link = CoordinatorLink(CoordinatorDialer(create_endpoint(None, period_s=3600)), [])
    link.connection, link.is_welcomed = mock.Mock(**{"pay_peer.return_value": False}), True
    session = asyncio.create_task(link.maintain_session(None))
    declaration = control.Declaration(7, 0, "base", "0" * 64, 1)
    replaced = [control.Problem("download_failed", "first"), control.Declare(declaration, False, True)]
    waiting = [control.Problem("download_failed", "last"), control.Declare(declaration, True, False)]
    urgent = [
        control.Declare(declaration, False, True, round=2),
        control.Unreachable(()),
        control.Served({0: 1}),
    ]
    for message in (*replaced, *waiting, *urgent):
        link.send_message(message, 0.0)
    await asyncio.sleep(0.3)
    link.connection.send_notification.assert_called_once_with(urgent)
    # Only the first request has a turn.
    link.check_allowance(control.Declaration(8, 0, "base", "0" * 64, 1))
    with pytest.raises(RefusalError, match="allowance is used up; retry in"):
        link.check_allowance(declaration)
    link.connection.pay_peer.return_value = True
    while link.connection.send_notification.call_count < 2:
        await asyncio.sleep(0.05)
    session.cancel()
    link.connection.send_notification.assert_called_with(
        [control.Problem("download_failed", "last", count=2), waiting[1]]
    )


def open_session(link, has_tokens, hello=None):
    link._create_hello = lambda: hello or create_hello()
    link._start_session(mock.Mock(**{"pay_peer.return_value": has_tokens}))
    return link.connection


async def test_problems_are_counted_without_tokens_and_across_sessions():
    link = CoordinatorLink(CoordinatorDialer(create_endpoint(None)), [])
    link.report_problem("bad_export", "before any session")
    link.report_problem("catching_up", "no problem before a session")
    for has_tokens in (False, True):
        open_session(link, has_tokens)
        link.report_problem("bad_export", "before the Welcome")
        link._send_optional_messages()
    connection = open_session(link, False)
    link.is_welcomed = True
    for _ in range(6):
        link.report_problem("bad_export", "without tokens")
    connection.pay_peer.return_value = True
    link._send_optional_messages()
    link._flush_messages()
    driver = Driver()
    driver.send_messages("a", *connection.send_notification.call_args.args[0])
    assert driver.machine._fleet.problem_counts == {"bad_export": 9}


async def test_waiting_problem_precedes_the_message_that_resolves_it():
    link = CoordinatorLink(CoordinatorDialer(create_endpoint(None)), [])
    connection, link.is_welcomed = open_session(link, False), True
    link.report_problem("approval_lost", "no fit")
    link.send_message(served := control.ApprovedServed(Promotion("v1", 1)))
    link._flush_messages()
    connection.send_notification.assert_called_with([control.Problem("approval_lost", "no fit"), served])


async def test_hello_of_a_holder_with_100000_contributions_arrives_whole():
    held = [
        control.Held(Pin(index % 64, 0, f"{index:064x}", f"{index // 64:064}"), 1.0, bytes(8), 9000)
        for index in range(100_000)
    ]
    link = CoordinatorLink(CoordinatorDialer(create_endpoint(None)), [])
    sent = open_session(link, True, msgspec.structs.replace(create_hello(), held=held)).send_notification
    sessions = object.__new__(Sessions)
    vars(sessions).update(
        _paged_reports={}, _models_digest="", _core=mock.Mock(), _open_session=(open_call := mock.Mock())
    )
    links, connection = ClinicLinks(mock.Mock(), mock.Mock()), mock.Mock()
    links.start_epoch(1, sessions)
    for call in sent.call_args_list:
        links.handle_notification(connection, msgspec.msgpack.encode(call.args[0]))
    ((_, hello),) = (call.args for call in open_call.call_args_list)
    assert hello.held == held


async def test_optional_message_uses_the_tokens_that_precede_a_rounds_opening():
    link = CoordinatorLink(CoordinatorDialer(create_endpoint(None)), [])
    link.connection, link.is_welcomed = mock.Mock(**{"pay_peer.return_value": False}), True
    message = control.Declare(control.Declaration(7, 0, "base", "0" * 64, 1), False, True)
    link.send_message(message, 0.0)
    link.connection.pay_peer.return_value = True
    link.receive_frame(link.connection, msgspec.msgpack.encode([control.RoundOpen(1, True, [], [], 60.0)]))
    link.connection.pay_peer.return_value = False
    link._flush_messages()
    link.connection.send_notification.assert_called_once_with([message])
