"""One clinic of a simulated network corrupts the frames that it sends. No other node may raise or stop."""

import asyncio
import math
import random
import struct
from collections import Counter
from unittest import mock

import msgspec
import pytest
import zstandard

from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from tests.deterministic.runtime import Stream
from tests.deterministic.system_schedule import open_schedule
from tests.support.sweeps import mark_exhaustive

HEADER = struct.Struct("<IBBI")
# Values of the right type pass the decoder, and so reach the rules behind it.
REPLACEMENTS = {
    int: [-2, -1, 0, 1, 2, 3, 64, 255, 1 << 31, (1 << 63) - 1, (1 << 64) - 1, -(1 << 63)],
    float: [0.0, -1.0, 1e-320, 1e308, math.nan, math.inf],
    str: ["", "clinic-0", "stranger", "a:b:c", "host:99999", "0" * 64, "é" * 64, "x" * 5000],
    bytes: [b"", b"\xff" * 16, bytes(5000)],
    bool: [True, False],
}
OTHER_VALUES = [None, [], {}, 0, "x", 0.5, [[]]]


def list_slots(container):
    """Return (container, key) for every value, at any depth."""
    keys = container if isinstance(container, dict) else range(len(container))
    nested = (container[key] for key in keys if isinstance(container[key], list | dict))
    return [*((container, key) for key in keys), *(slot for value in nested for slot in list_slots(value))]


def corrupt_value(generator, body):
    root = [msgspec.msgpack.decode(body)]
    if isinstance(root[0], dict) and "frame" in root[0] and generator.random() < 0.9:
        frame = corrupt_value(generator, zstandard.decompress(root[0]["frame"]))
        return msgspec.msgpack.encode(root[0] | {"frame": zstandard.compress(frame)})
    container, key = generator.choice(list_slots(root))
    value = container[key]
    if generator.random() < 0.1:
        container[key] = generator.choice(OTHER_VALUES)
    elif isinstance(value, list):
        container[key] = generator.choice((value[:-1], value * 2, value + value[-1:], []))
    elif isinstance(value, dict):
        container[key] = value | {generator.choice(REPLACEMENTS[int]): next(iter(value.values()), 1)}
    else:
        container[key] = generator.choice(REPLACEMENTS.get(type(value), OTHER_VALUES))
    return msgspec.msgpack.encode(root[0])


def corrupt_frame(generator, frame):
    (_, kind, priority, call_id), body = HEADER.unpack_from(frame), frame[HEADER.size :]
    offset, choice = generator.randint(0, len(body)), generator.random()
    if choice < 0.05:
        kind = generator.randrange(10)
    elif choice < 0.1:
        body = body[:offset] + generator.randbytes(generator.randrange(3)) + body[offset + 1 :]
    else:
        try:
            body = corrupt_value(generator, body)
        except (msgspec.DecodeError, UnicodeDecodeError):
            body = body[:offset] + b"\xff" + body[offset + 1 :]
    return HEADER.pack(len(body), kind, priority, call_id) + body


def run_with_faulty_clinic(seed, change_frame):
    """Return the number of rounds that closed after the clinic had stopped sending changed frames."""
    write_data = Stream.write_data
    # A clinic that lies about its blobs is outside the promises, so the oracle only counts records.
    with open_schedule(seed, checks_promises=False) as schedule:
        faulty, world = (
            max(
                schedule.clinics.values(),
                key=lambda node: (bool(node.config.listen_address), node.config.link.uplink_mbps),
            ),
            schedule.world,
        )
        faulty.process.report_error = lambda _: None

        def write_changed_data(stream, data):
            is_faulty = stream.process is faulty.process and stream.identity.role == "clinic"
            write_data(stream, change_frame(bytes(data)) if is_faulty else data)

        # A refusal would otherwise keep the clinic away for most of the run.
        with (
            mock.patch.object(Stream, "write_data", write_changed_data),
            mock.patch.object(CoordinatorDialer, "_wait_to_redial", lambda *_: asyncio.sleep(0.1)),
        ):
            world.run_until(12)
        faulty.stop_process()
        counts = Counter(schedule.oracle.counts)
        while world.now < 60 and (schedule.oracle.counts - counts)["round_closed"] < 2:
            world.run_until(world.now + 0.5)
        return (schedule.oracle.counts - counts)["round_closed"]


@pytest.mark.parametrize("seed", mark_exhaustive(range(16), excluding=range(3)))
def test_corrupt_frames_stop_no_other_node(seed):
    generator, corrupt_share = random.Random(seed), (0.03, 0.1, 0.3)[seed % 3]

    def change_frame(frame):
        is_corrupt = len(frame) > HEADER.size and generator.random() < corrupt_share
        return corrupt_frame(generator, frame) if is_corrupt else frame

    assert run_with_faulty_clinic(seed, change_frame) >= 2
