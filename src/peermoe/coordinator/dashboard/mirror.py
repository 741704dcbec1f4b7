"""Copies to the standbys what the dashboard shows and the ledger lacks, and exchanges dashboard links.

Its messages are fields of the calls with which a standby follows the ledger.
"""

import zlib
from collections.abc import Callable

import msgspec
import zstandard

from peermoe.coordinator.dashboard.history import ClinicHistory, History
from peermoe.coordinator.dashboard.links import DashboardLink
from peermoe.coordinator.dashboard.overview import RoundSummary
from peermoe.transport.connection import Connection

_UPDATE_DECODER = msgspec.msgpack.Decoder(tuple[list[RoundSummary], dict[str, ClinicHistory], dict[int, int]])


class MirrorRequest(msgspec.Struct, frozen=True, array_like=True):
    last_round: int
    # Only in a connection's first request, and likewise in the reply.
    link: DashboardLink | None
    absence_checksum: int


class MirrorReply(msgspec.Struct, frozen=True, array_like=True):
    # The rounds after `last_round`, `clinics` and `user_counts`, compressed by Zstandard; or empty.
    update: bytes
    link: DashboardLink | None
    # Clinics also leave while no round closes. None if the standby's checksum matches.
    absent_since: dict[str, int] | None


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
        return MirrorRequest(self.history.last_round, link, zlib.crc32(self._encode_absences()))

    def create_reply(
        self, connection: Connection, request: MirrorRequest, try_spend_bytes: Callable[[int], bool]
    ) -> MirrorReply | None:
        """Return None if there is nothing to send, or no room for it in the byte allowance."""
        self._add_link(connection, request.link)
        update, link = b"", self.own_link if request.link else None
        if self.history.last_round > request.last_round:
            update = self._encode_update(request.last_round)
            update = update if try_spend_bytes(len(update)) else b""
        absences = self._encode_absences()
        if zlib.crc32(absences) != request.absence_checksum and try_spend_bytes(len(absences)):
            return MirrorReply(update, link, self.history.absent_since)
        return MirrorReply(update, link, None) if update or link else None

    def apply_reply(self, connection: Connection, reply: MirrorReply) -> None:
        self._add_link(connection, reply.link)
        if reply.absent_since is not None:
            self.history.absent_since = reply.absent_since
        if reply.update:
            rounds, self.history.clinics, self.history.user_counts = _UPDATE_DECODER.decode(
                zstandard.decompress(reply.update)
            )
            self.history.append_summaries(rounds)

    def _encode_absences(self) -> bytes:
        return msgspec.msgpack.encode(self.history.absent_since)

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
