import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.coordinator.head_frames import HeadFrames
from peermoe.protocol import control, link
from peermoe.transport.endpoint import Peer


def create_heads(version):
    holders = tuple(Peer(f"clinic-{index}", f"192.0.2.{index}:7402") for index in range(3))
    digests = [compute_digest(bytes([version, expert])) for expert in range(64)]
    return control.Heads(
        [
            control.Head(expert, expert, version, digests[expert], holders, None, None, 0)
            for expert in range(64)
        ]
    )


def decode_frames(frames):
    messages = []
    for frame in frames:
        is_compressed = type(frame) is link.CompressedFrame
        body = link.decompress_frame(frame.frame, 1 << 20) if is_compressed else msgspec.msgpack.encode(frame)
        messages += msgspec.msgpack.decode(body, type=list[control.CoordinatorMessage])
    return messages


def test_repeated_heads_are_compressed_once_and_keep_their_order():
    encoder, compressed = HeadFrames(), []
    for number in range(100):
        messages = [control.RoundClosing(number, True), create_heads(1), control.RoundClosing(0, False)]
        frames = encoder.create_frames(messages)
        assert decode_frames(frames) == messages
        compressed += [frame for frame in frames if type(frame) is link.CompressedFrame]
    assert (len(compressed), len(set(map(id, compressed)))) == (92, 1)
    assert 2 * len(compressed[0].frame) < len(msgspec.msgpack.encode(create_heads(1)))


def test_distinct_heads_share_the_frame_of_the_other_messages():
    encoder = HeadFrames()
    for version in range(100):
        messages = [create_heads(version), control.RoundClosing(version, True)]
        (frame,) = encoder.create_frames(messages)
        assert decode_frames([frame]) == messages
