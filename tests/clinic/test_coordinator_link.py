"""Redialling on a virtual clock, and the limit on requests."""

import asyncio
import math
import os
import random
import time
from collections import defaultdict
from itertools import pairwise, product
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from peermoe.blobs.store import Pin
from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.clinic.reconnect_record import ReconnectRecord, ReconnectRecordFile
from peermoe.clinic.request_limit import RequestLimit
from peermoe.errors import RefusalError
from peermoe.protocol import control
from peermoe.protocol.link import Active, Tokens
from peermoe.protocol.reconnects import HANDSHAKE_BYTES, SYN_BYTES, ReconnectRateLimiter
from tests.deterministic.runtime import Process, World
from tests.deterministic.substitutes import Disk, SimulatedEnvironment
from tests.transport.nodes import Network, open_network

HANDLER = mock.Mock(max_frame_bytes=1024)
# Its burst of reconnections is 10,000 bytes.
CLINIC_ALLOWANCE = 125_000


def start_link(world, dial_node, addresses, round_interval_s=0, record=None):
    process = Process(world, "clinic")
    limiter = ReconnectRateLimiter(CLINIC_ALLOWANCE, round_interval_s, process.time)
    # The tests of the back-off exclude the pacing of a process's first connection.
    limiter.syn_interval_s *= bool(round_interval_s)
    record, environment = record or ReconnectRecord(-math.inf), mock.Mock(get_wall_time=process.time)
    dialer = process.run_function(
        CoordinatorDialer, mock.Mock(dial_node=dial_node), limiter, record, environment
    )
    process.create_task(process.run_function(CoordinatorLink, dialer, addresses).maintain_session(None))
    return process


def list_dial_times(errors, duration_s):
    """`errors` maps each address to the error of every attempt. A timeout takes 10 s."""
    world, times = World(0), defaultdict(list)
    # The dialer's jitter.
    random.seed(0)

    async def dial_node(address, *_, **__):
        times[address].append(world.now)
        await asyncio.sleep(10 * isinstance(errors[address], TimeoutError))
        raise errors[address]

    process = start_link(world, dial_node, list(errors))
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


@pytest.mark.parametrize(
    ("uptime_s", "connected_at"),
    [(1, -math.inf), *product((19, 40, 100, 300, 1800, 7200), (-math.inf, 0))],
)
def test_blocked_restart_loop_without_state_sends_a_bounded_number_of_syns(uptime_s, connected_at):
    world, syn_times = World(0), []

    async def dial_node(*_, connect_timeout_s, **__):
        syn_times.extend(world.now + offset for offset in range(math.ceil(connect_timeout_s)))
        await asyncio.sleep(connect_timeout_s)
        raise TimeoutError

    while world.now + uptime_s <= 7200:
        process = start_link(world, dial_node, ["primary", "standby"], 3600, ReconnectRecord(connected_at))
        world.run_until(world.now + uptime_s)
        process.kill()
    assert SYN_BYTES * len(syn_times) <= 0.2 * CLINIC_ALLOWANCE
    # Only after a long outage does a start wait a minute before its first attempt.
    assert bool(syn_times) == (uptime_s > 40 or connected_at == 0)


def list_restart_dial_times(create_record, uptime_s, duration_s):
    """Each process starts from `create_record()`, and each handshake is reset."""
    world, times = World(0), []

    async def dial_node(*_, **__):
        times.append(world.now)
        raise ConnectionResetError

    while world.now + uptime_s <= duration_s:
        process = start_link(world, dial_node, ["primary", "standby"], 3600, create_record())
        world.run_until(world.now + uptime_s)
        process.kill()
    return times


@pytest.mark.parametrize("uptime_s", [40, 1800, 7200])
def test_restart_loop_from_an_empty_disk_bounds_its_own_handshakes(uptime_s):
    times = list_restart_dial_times(lambda: ReconnectRecord(-86_400, has_lost_counts=True), uptime_s, 7200)
    assert HANDSHAKE_BYTES * len(times) <= 0.2 * CLINIC_ALLOWANCE
    assert bool(times) == (uptime_s > 40)


@pytest.mark.parametrize("uptime_s", [40, 100, 1800])
def test_restart_loop_from_a_snapshot_has_at_most_one_handshake_a_minute(uptime_s):
    times = list_restart_dial_times(lambda: ReconnectRecord(-86_400), uptime_s, 7200)
    assert all(later - earlier >= 60 for earlier, later in pairwise([0, *times]))
    assert bool(times) == (uptime_s > 40)


@pytest.mark.parametrize("disk", ["current", "upgraded", "empty", "copied", "unwritable"])
def test_start_detects_lost_counts(tmp_path, disk):
    file = ReconnectRecordFile(tmp_path)
    if disk == "upgraded":
        (tmp_path / "blobs.sqlite").touch()
    elif disk != "empty":
        written_at = time.time() - 3600 * (disk == "copied")
        with mock.patch.object(file, "_environment", mock.Mock(get_wall_time=lambda: written_at)):
            file.write_record(ReconnectRecord(written_at))
    with mock.patch.object(
        file._cache, "overwrite_file", side_effect=OSError if disk == "unwritable" else None
    ):
        record = file.load_record(enrolled_at=7)
    assert record.has_lost_counts == (record.connected_at == 7) == (disk not in ("current", "upgraded"))


@pytest.mark.parametrize("is_copy", [False, True])
def test_idle_time_before_the_upgrade_is_not_an_outage(tmp_path, is_copy):
    (store_path := tmp_path / "blobs.sqlite").touch()
    if is_copy:
        os.utime(store_path, (1000, 1000))
    file, started_at = ReconnectRecordFile(tmp_path), time.time() + 3600
    with mock.patch.object(file, "_environment", mock.Mock(get_wall_time=lambda: started_at)):
        assert file.load_record(enrolled_at=7).connected_at == (1000 if is_copy else started_at)


@pytest.mark.parametrize(("enrolled_at", "keeps_counts"), [(99, True), (101, False)])
def test_new_certificate_discards_the_counts_of_its_predecessor(tmp_path, enrolled_at, keeps_counts):
    file = ReconnectRecordFile(tmp_path)
    file.write_record(ReconnectRecord(stored_at=100, used_bursts={"witness primary": 2.0}))
    assert bool(file.load_record(enrolled_at).used_bursts) == keeps_counts


def test_restart_after_a_short_outage_waits_a_tenth_of_the_outage():
    assert list_restart_dial_times(lambda: ReconnectRecord(-3), 10, 10)[0] == pytest.approx(0.3, abs=0.06)


def test_new_process_dials_the_last_active_coordinator_first():
    world, addresses = World(0), []

    async def dial_node(address, *_, **__):
        addresses.append(address)
        await asyncio.sleep(10)

    record = ReconnectRecord(-30, active_address="standby")
    process = start_link(world, dial_node, ["primary", "standby"], 3600, record)
    world.run_until(10)
    process.kill()
    assert addresses == ["standby", "primary"]


def test_power_loss_keeps_the_time_of_the_last_connection(tmp_path):
    file, path, synced_contents = (
        ReconnectRecordFile(tmp_path),
        tmp_path / "reconnects/coordinators.v1",
        [b""],
    )
    with mock.patch("os.fdatasync", lambda _: synced_contents.append(path.read_bytes())):
        file.write_record(ReconnectRecord(100, used_bursts={"a longer record": 1.0}))
        file.write_record(ReconnectRecord(200))
    path.write_bytes(synced_contents[-1])
    assert file.load_record(enrolled_at=7).connected_at == 200


async def test_handshake_timeout_grows_with_the_fleet():
    endpoint = mock.Mock(dial_node=mock.AsyncMock(side_effect=TimeoutError))
    dialer = CoordinatorDialer(endpoint, ReconnectRateLimiter(CLINIC_ALLOWANCE, 0, lambda: 0))
    dialer.min_timeout_s = 48.0
    await dialer.dial_coordinator("primary", None)
    assert endpoint.dial_node.call_args.kwargs["handshake_timeout_s"] == 48.0


def start_dialer(world, disk, round_interval_s=3600):
    process = Process(world, "clinic")
    process.disk = disk
    file = ReconnectRecordFile(Path(), environment := SimulatedEnvironment(process, None))
    limiter = ReconnectRateLimiter(CLINIC_ALLOWANCE, round_interval_s, process.time)
    dialer = process.run_function(CoordinatorDialer, None, limiter, file.read_record(), environment)
    process.create_task(dialer.maintain_record(file))
    return process, dialer


@pytest.mark.parametrize("byte_count", [HANDSHAKE_BYTES, 3 * HANDSHAKE_BYTES])
@pytest.mark.parametrize(("old_interval_s", "new_interval_s"), [(3600, 0), (86_400, 3600), (0, 3600)])
def test_restart_with_another_round_interval_preserves_the_count(old_interval_s, new_interval_s, byte_count):
    world, disk = World(0), Disk()
    process, dialer = start_dialer(world, disk, old_interval_s)
    dialer.limiter.add_bytes("primary", byte_count)
    world.run_until(1)
    process.kill()
    process, dialer = start_dialer(world, disk, new_interval_s)
    world.run_until(2)
    delay_s, restored_bytes = dialer.limiter.compute_delay(["primary"]), dialer.limiter.count_bytes()
    process.kill()
    assert (delay_s > 0) == (byte_count > dialer.limiter.burst_bytes)
    # A period of 60 s refills 333 bytes in 2 s.
    assert byte_count - 350 <= restored_bytes <= byte_count


def test_counts_and_period_survive_a_restart_and_expire():
    world, disk = World(0), Disk()
    process, dialer = start_dialer(world, disk)
    dialer.reset_limits(100.0)
    dialer.limiter.add_bytes("primary", 15_000)
    world.run_until(10)
    process.kill()
    process, dialer = start_dialer(world, disk)
    assert [dialer.limiter.compute_delay([key]) for key in ("primary", "standby")] == [pytest.approx(40), 0]
    process.kill()


def test_reconnect_limit_expires_and_is_reset():
    clock = mock.Mock(return_value=0)
    limiter = ReconnectRateLimiter(CLINIC_ALLOWANCE, 20, clock)
    limiter.add_bytes("primary", 15_000)
    clock.return_value = 10
    assert (limiter.compute_delay(["primary"]), limiter.compute_delay(["standby"])) == (pytest.approx(40), 0)
    limiter.reset_keys(["primary"], 100.0)
    assert limiter.compute_delay(["primary"]) == 0


async def test_upload_of_the_shared_parts_in_a_lost_session_does_not_delay_the_next_dial():
    limiter = ReconnectRateLimiter(CLINIC_ALLOWANCE, 3600, lambda: 0)
    closed = asyncio.get_running_loop().create_future()
    connection = mock.Mock(sent_bytes=0, closed=closed, **{"identity.role": "coordinator"})
    endpoint = mock.Mock(dial_node=mock.AsyncMock(return_value=connection))
    link = CoordinatorLink(CoordinatorDialer(endpoint, limiter), ["primary"])
    limiter.syn_interval_s = 0
    session = asyncio.create_task(link.maintain_session(lambda: "hello"))
    await link.changed.wait_until(lambda: connection.send_notification.called)
    link.receive_frame(connection, msgspec.msgpack.encode(Active(1)))
    connection.sent_bytes = 1 << 20
    closed.set_result(None)
    await link.changed.wait_until(lambda: link.connection is None)
    session.cancel()
    assert limiter.compute_delay(["primary"]) == 0


@pytest.mark.parametrize(("code", "expected_bytes"), [("stale_base", 12_000), ("catching_up", 22_000)])
def test_backlog_on_a_refused_base_requests_fewer_tokens_and_spends_them_all(code, expected_bytes):
    limit = RequestLimit()
    first, *others = (
        control.Declare(control.Declaration(0, 0, "base", f"{index:064}", 1), False, True)
        for index in range(11)
    )
    limit.admit_message(first)
    limit.record_refusal(control.Refusal(first.declaration, code, ""))
    assert not any(map(limit.admit_message, others))
    assert limit.count_waiting_bytes() == expected_bytes
    assert all(map(limit.admit_message, limit.add_tokens(expected_bytes)))
    assert not limit.has_tokens


def test_all_kinds_of_request_share_the_tokens_and_a_round_needs_none():
    limit, declaration = RequestLimit(), control.Declaration(0, 0, "base", "0" * 64, 1)
    limit.add_tokens(1000)
    assert limit.admit_message(control.RequestHeads([0, 1]))
    assert limit.should_request_tokens()
    assert not limit.should_request_tokens()
    assert limit.add_tokens(0) == []
    assert limit.is_exhausted

    first_reports = [control.Held(Pin(0, 0, "0" * 64, "a")), control.Withdraw(1, 0, True)]
    assert all(map(limit.admit_message, [*first_reports, control.Served({0: 1})]))
    waiting = [control.Problem("download_failed", "last"), control.Declare(declaration, True, True)]
    replaced = [control.Problem("download_failed", "first"), control.Declare(declaration, False, True)]
    assert not any(map(limit.admit_message, [*replaced, *waiting, *first_reports, control.RequestHeads([])]))
    assert limit.add_tokens(10_000) == [*waiting, first_reports[1]]


async def test_round_waits_for_no_declaration_without_tokens():
    link = CoordinatorLink(mock.Mock(), ["primary"])
    link.connection, link.is_welcomed = mock.Mock(), True
    link.receive_frame(link.connection, msgspec.msgpack.encode(Tokens(0)))
    declaration = control.Declaration(7, 0, "base", "0" * 64, 1)
    awaited = control.Declare(declaration, False, True, round=2)
    for message in control.Declare(declaration, False, True), awaited, awaited:
        link.send_message(message, 0.0)
    await asyncio.sleep(0.01)
    link.connection.send_notification.assert_called_with([awaited, control.Withdraw(2, 7)])


@pytest.mark.parametrize("error", [TimeoutError(), ConnectionRefusedError()])
async def test_failed_attempts_of_an_outage_do_not_delay_the_next_handshake(error):
    limiter = ReconnectRateLimiter(CLINIC_ALLOWANCE, 3600, lambda: 0)
    dialer = CoordinatorDialer(mock.Mock(dial_node=mock.AsyncMock(side_effect=error)), limiter)
    for _ in range(200):
        assert await dialer.dial_coordinator("primary", None) is error
    assert limiter.compute_delay(["primary"]) == 0


@pytest.mark.parametrize(
    ("reports", "expected_sent", "expected_waiting"),
    [
        (["abc", "a", "", "a", ""], ["a", ""], [""]),
        (["abc", ""], [""], []),
        (["bc", "c"], ["b", ""], ["c"]),
    ],
)
def test_without_tokens_each_unreachable_peer_is_retracted_once(reports, expected_sent, expected_waiting):
    limit, sent = RequestLimit(), []
    limit.add_tokens(1)
    assert limit.admit_message(control.Unreachable(("a", "b")))
    for names in reports:
        sent.extend(filter(limit.admit_message, limit.split_message(control.Unreachable(tuple(names)))))
    assert ["".join(message.names) for message in sent] == expected_sent
    assert ["".join(message.names) for message in limit.add_tokens(500)] == expected_waiting
    assert not limit.has_tokens
