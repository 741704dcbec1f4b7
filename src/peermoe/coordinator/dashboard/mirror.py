"""Copies to the standbys what the dashboard shows and the ledger lacks, and exchanges dashboard links.

Its messages are fields of the calls with which a standby follows the ledger.
"""

import zlib
from collections.abc import Callable
from typing import get_type_hints

import msgspec
import zstandard

from peermoe.coordinator.dashboard.history import ClinicHistory, History
from peermoe.coordinator.dashboard.links import DashboardLink
from peermoe.coordinator.dashboard.overview import RoundSummary
from peermoe.transport.connection import Connection

_UPDATE_DECODER = msgspec.msgpack.Decoder(tuple[list[RoundSummary], dict[str, ClinicHistory], dict[int, int]])
# The fields of `History` that also change while no round closes. Each is sent when its checksum differs.
_FIELD_DECODERS = {
    name: msgspec.msgpack.Decoder(get_type_hints(History)[name])
    for name in ("absent_since", "problem_counts", "commit_times")
}


class MirrorRequest(msgspec.Struct, frozen=True, array_like=True):
    last_round: int
    # Only in a connection's first request, and likewise in the reply.
    link: DashboardLink | None
    # In the order of `_FIELD_DECODERS`.
    checksums: list[int]


class MirrorReply(msgspec.Struct, frozen=True, array_like=True):
    # The rounds after `last_round`, `clinics` and `user_counts`, compressed by Zstandard; or empty.
    update: bytes
    link: DashboardLink | None
    # name -> the encoded value, for the fields whose checksums differ
    fields: dict[str, bytes]


class HistoryMirror:
    def __init__(self) -> None:
        self.history = History()
        self.own_link: DashboardLink | None = None
        self._links: dict[Connection, DashboardLink] = {}
        self._last_update: dict[tuple[int, int], bytes] = {}

    def list_links(self) -> list[DashboardLink]:
        """Return those of the connected standbys, or on a standby that of the active coordinator."""
        return list(dict.fromkeys(self._links.values()))

    def create_request(self, connection: Connection) -> MirrorRequest:
        link = None if connection in self._links else self.own_link
        checksums = list(map(zlib.crc32, self._encode_fields().values()))
        return MirrorRequest(self.history.last_round, link, checksums)

    def create_reply(
        self, connection: Connection, request: MirrorRequest, try_spend_bytes: Callable[[int], bool]
    ) -> MirrorReply | None:
        """Return None if there is nothing to send, or no room for it in the byte allowance."""
        self._add_link(connection, request.link)
        update, link = b"", self.own_link if request.link else None
        if self.history.last_round > request.last_round:
            update = self._encode_update(request.last_round)
            update = update if try_spend_bytes(len(update)) else b""
        fields = {
            name: content
            for (name, content), checksum in zip(
                self._encode_fields().items(), request.checksums, strict=True
            )
            if zlib.crc32(content) != checksum and try_spend_bytes(len(content))
        }
        return MirrorReply(update, link, fields) if update or link or fields else None

    def apply_reply(self, connection: Connection, reply: MirrorReply) -> None:
        self._add_link(connection, reply.link)
        for name, content in reply.fields.items():
            setattr(self.history, name, _FIELD_DECODERS[name].decode(content))
        if reply.update:
            rounds, self.history.clinics, self.history.user_counts = _UPDATE_DECODER.decode(
                zstandard.decompress(reply.update)
            )
            self.history.append_summaries(rounds)

    def _encode_fields(self) -> dict[str, bytes]:
        return {name: msgspec.msgpack.encode(getattr(self.history, name)) for name in _FIELD_DECODERS}

    def _encode_update(self, after_round: int) -> bytes:
        """Cached, because a request that the allowance defers is tried again after each commit."""
        if (key := (after_round, self.history.last_round)) not in self._last_update:
            rounds = [summary for summary in self.history.rounds if summary.round > after_round]
            self._last_update = {
                key: zstandard.compress(
                    msgspec.msgpack.encode((rounds, self.history.clinics, self.history.user_counts)), 1
                )
            }
        return self._last_update[key]

    def _add_link(self, connection: Connection, link: DashboardLink | None) -> None:
        if link and connection not in self._links:
            self._links[connection] = link
            connection.closed.add_done_callback(lambda _: self._links.pop(connection))
