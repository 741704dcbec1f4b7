"""Encodes heads, which are most of a coordinator's control bytes, once for all clinics that receive them."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import msgspec

from peermoe.protocol import control, link

# Fewer heads share too few holders to shrink much.
_MIN_HEAD_COUNT = 8
# Compression costs about as much as sending a list this often. Where cohorts have split, few lists repeat.
_MAX_UNCOMPRESSED_COUNT = 8

Frame = list[control.CoordinatorMessage] | link.CompressedFrame


@dataclass
class _HeadList:
    sent_count: int = 0
    frame: link.CompressedFrame | None = None


class HeadFrames:
    def __init__(self) -> None:
        self._get_head_list = lru_cache(256)(lambda _: _HeadList())

    def create_frames(self, messages: list[control.CoordinatorMessage]) -> list[Frame]:
        """Return `messages` in order. A list of heads that many clinics receive gets a frame of its own."""
        frames: list[Frame] = []
        others: list[control.CoordinatorMessage] = []
        for message in messages:
            if type(message) is not control.Heads:
                others.append(message)
            elif frame := self._find_frame(message):
                frames += (others, frame) if others else (frame,)
                others = []
            else:
                others.append(share_encoded_heads(message))
        return [*frames, others] if others else frames

    def _find_frame(self, message: control.Heads) -> link.CompressedFrame | None:
        if len(message.heads) < _MIN_HEAD_COUNT:
            return None
        head_list = self._get_head_list(tuple(message.heads))
        if head_list.sent_count == _MAX_UNCOMPRESSED_COUNT:
            head_list.frame = link.CompressedFrame(link.compress_frame([message]))
        head_list.sent_count += 1
        return head_list.frame


@lru_cache(maxsize=1024)
def _encode_head(head: control.Head) -> Any:
    return msgspec.Raw(msgspec.msgpack.encode(head))


def share_encoded_heads(message: control.CoordinatorMessage) -> control.CoordinatorMessage:
    if type(message) is control.Heads:
        return control.Heads(list(map(_encode_head, message.heads)))
    return message
