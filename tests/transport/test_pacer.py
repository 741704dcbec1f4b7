import pytest

from peermoe.transport.pacer import Pacer, estimate_wire_bytes
from tests.deterministic.runtime import Process, World

FRAME_BYTES = 10_000


def pace_frames(frames):
    """The link carries one (time, priority, name) frame a second, or two named "short".

    Return (name, release time) pairs.
    """
    world, released = World(0), []
    process = Process(world, "node")
    pacer = process.run_function(Pacer, estimate_wire_bytes(FRAME_BYTES))
    for time, priority, name in frames:
        process.call_at(
            time,
            pacer.submit_frame,
            FRAME_BYTES // 2 if name == "short" else FRAME_BYTES,
            priority,
            lambda name=name: released.append((name, world.now)),
        )
    world.run_until(1000)
    return [(name, round(time, 1)) for name, time in released]


def test_frames_leave_by_priority_and_then_in_order():
    frames = [(0, 5, "a"), (0, 9, "last"), (0, 5, "b"), (0, 1, "first"), (0, 5, "c")]
    assert pace_frames(frames) == [("first", 1), ("a", 2), ("b", 3), ("c", 4), ("last", 5)]


def test_shorter_bulk_frame_overtakes_but_control_frames_keep_their_order():
    assert pace_frames([(0, 5, "long"), (0, 5, "short")]) == [("short", 0.5), ("long", 1.5)]
    assert pace_frames([(0, 0, "long"), (0, 0, "short")]) == [("long", 1), ("short", 1.5)]


def test_shorter_frames_cannot_starve_a_long_one():
    frames = [(0, 5, "long"), *((index * 0.4, 5, "short") for index in range(500))]
    assert dict(pace_frames(frames))["long"] < 20


def test_preempted_frame_keeps_its_progress():
    assert pace_frames([(0, 9, "bulk"), (0.5, 1, "urgent")]) == [("urgent", 1.5), ("bulk", 2)]


def test_idle_link_accumulates_no_burst():
    assert pace_frames([(100, 1, "a"), (100, 1, "b")]) == [("a", 101), ("b", 102)]


def test_rate_holds_over_many_frames():
    assert pace_frames([(0, 1, index) for index in range(500)])[-1] == (499, pytest.approx(500, abs=0.1))


def test_backlog_leaves_out_the_frames_that_a_new_one_would_overtake():
    process = Process(World(0), "node")
    pacer = process.run_function(Pacer, FRAME_BYTES)
    for priority in (2, 200, 200):
        process.run_function(pacer.submit_frame, FRAME_BYTES, priority, lambda: None)
    assert [pacer.compute_backlog_s(priority) for priority in (1, 2, 200)] == [0, 1, 3]


def test_wire_bytes_include_tls_and_packet_headers():
    assert estimate_wire_bytes(16_384) == 16_384 + 22 + 12 * 52
