"""Packs a holder's reports of masked contributions into one message for each group."""

from collections import defaultdict

from peermoe.masking.norms import SKETCH_BYTES
from peermoe.protocol.control import HELD_ROW, ClinicMessage, Discarded, Held, HeldGroup, Lost


def pack_reports(messages: list[ClinicMessage]) -> list[ClinicMessage]:
    """Return the messages of one frame, the groups first."""
    # A report's position matters only relative to a message that withdraws the same pin.
    if not {Lost, Discarded}.isdisjoint(map(type, messages)):
        return messages
    groups: dict[tuple[int, int], list[Held]] = defaultdict(list)
    others = []
    for message in messages:
        if type(message) is Held and len(message.sketch) == SKETCH_BYTES and message.access_key:
            groups[message.pin.expert, message.pin.base_version].append(message)
        else:
            others.append(message)
    packed = (
        HeldGroup(*key, tuple(held.pin.clinic for held in reports), b"".join(map(_pack_row, reports)))
        for key, reports in groups.items()
    )
    return [*packed, *others]


def _pack_row(held: Held) -> bytes:
    digest = bytes.fromhex(held.pin.digest)
    return HELD_ROW.pack(held.known_seeds, digest, held.sketch, held.access_key, held.size)
