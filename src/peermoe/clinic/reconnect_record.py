"""Stores a clinic's reconnection counts, because a coordinator in a restart loop may lose its own."""

import zlib
from pathlib import Path

import msgspec

from peermoe.environment import HOST_ENVIRONMENT, Environment

_FILE_NAME = "coordinators.v1"
# A file whose ctime follows its `written_at` by more than this is a copy.
_MAX_WRITE_S = 30.0


class ReconnectRecord(msgspec.Struct):
    # Unix times. A restart loop cannot have begun before `connected_at`.
    connected_at: float = 0.0
    stored_at: float = 0.0
    written_at: float = 0.0
    # True from a start with an empty, restored or unwritable disk until a session is covered.
    has_lost_counts: bool = False
    # As the coordinator last stated them.
    period_s: float | None = None
    scale: float = 1.0
    clinic_count: int = 3
    used_bursts: dict[str, float] = {}
    # The uncovered Hellos and Welcomes, and the epoch that has metered the last of them.
    session_bytes: int = 0
    session_epoch: int = 0
    # Of the last session's coordinator, which a new process dials first.
    active_address: str | None = None
    # A restart loop consists of short-lived processes that dialled and were never covered. The Unix times
    # at which its first and its last one started, and the latest uptimes.
    loop_started_at: float = 0.0
    process_started_at: float = 0.0
    loop_uptimes_s: tuple[float, ...] = ()


class ReconnectRecordFile:
    def __init__(self, state_directory: Path, environment: Environment = HOST_ENVIRONMENT) -> None:
        self._directory, self._environment = state_directory / "reconnects", environment
        self._cache = environment.open_cache(self._directory)

    def load_record(self, enrolled_at: float) -> ReconnectRecord:
        """Return the record for a new process. Call this before the blob store is created."""
        record, path = self.read_record(), self._directory / _FILE_NAME
        if record is None and (store_path := self._directory.with_name("blobs.sqlite")).exists():
            # Earlier releases stored no record, and wrote nothing while idle. Only a copy of their state,
            # which a restart loop could restore each time, counts as disconnected since its last write.
            status = store_path.stat()
            is_copy = status.st_ctime > status.st_mtime + _MAX_WRITE_S
            record = ReconnectRecord(status.st_mtime if is_copy else self._environment.get_wall_time())
        elif record and path.exists() and path.stat().st_ctime > record.written_at + _MAX_WRITE_S:
            record = None
        if record and enrolled_at > record.stored_at:
            # The refused handshakes of a key must not delay the key that an operator has replaced it with.
            record.used_bursts, record.loop_uptimes_s = {}, ()
        if record is None or not self.write_record(record):
            self.write_record(record := ReconnectRecord(enrolled_at, has_lost_counts=True))
        return record

    def read_record(self) -> ReconnectRecord | None:
        """Return None if the file is missing or zlib's checksum fails."""
        try:
            content = zlib.decompress(self._cache.read_file(_FILE_NAME))
            return msgspec.msgpack.decode(content, type=ReconnectRecord)
        except (OSError, zlib.error, msgspec.DecodeError):
            return None

    def write_record(self, record: ReconnectRecord) -> bool:
        """Return whether the write succeeded. The blob store reports a full or failing disk."""
        record.written_at = self._environment.get_wall_time()
        try:
            # After a power loss, an older `connected_at` would lengthen the wait before each handshake.
            self._cache.overwrite_file(_FILE_NAME, zlib.compress(msgspec.msgpack.encode(record)))
        except OSError:
            return False
        return True
