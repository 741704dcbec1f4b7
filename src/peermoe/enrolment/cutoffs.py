"""Withdraws invitations, which are not stored, by name and issue time. See journal/enrolment.md."""

import contextlib
import fcntl
import os
import time
from collections.abc import Collection, Iterator, Mapping
from typing import Literal

import msgspec

from peermoe.config import EnrolmentConfig
from peermoe.errors import InputError
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file


class _CutoffFile(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    cutoffs_ms: dict[str, int]


def select_later_cutoffs(cutoffs_ms: Mapping[str, int], known_ms: Mapping[str, int]) -> dict[str, int]:
    return {name: cutoff_ms for name, cutoff_ms in cutoffs_ms.items() if cutoff_ms > known_ms.get(name, 0)}


def compute_next_cutoff(names: Collection[str], *known_ms: Mapping[str, int]) -> int:
    """The cutoff must rise even if the clock was set back."""
    later_ms = (cutoffs_ms.get(name, 0) + 1 for cutoffs_ms in known_ms for name in names)
    return max([time.time_ns() // 10**6, *later_ms])


class CutoffStore:
    """Maps each invited name to the Unix time before which its invitations are void.

    The file lives beside the authority's key, so that `invite` and `revoke` can write it while the ledger is
    down. The registrar synchronises it with the ledger, through which a standby learns it.
    """

    def __init__(self, enrolment: EnrolmentConfig) -> None:
        self._key_file = enrolment.ca_key_file
        self._path = enrolment.ca_key_file.parent / "invitation-cutoffs.json"

    def read_cutoffs(self) -> dict[str, int]:
        if not self._path.exists():
            return {}
        remedy = "delete it, and the coordinator restores the ledger's copy"
        return read_json_file(self._path, _CutoffFile, remedy).cutoffs_ms

    def withdraw_invitations(self, names: Collection[str]) -> int:
        """Return the new cutoff, which is the issue time for the next invitations of `names`."""
        with self._edit_cutoffs() as cutoffs_ms:
            cutoff_ms = compute_next_cutoff(names, cutoffs_ms)
            cutoffs_ms.update(dict.fromkeys(names, cutoff_ms))
        return cutoff_ms

    def merge_cutoffs(self, other_ms: Mapping[str, int]) -> None:
        with self._edit_cutoffs() as cutoffs_ms:
            cutoffs_ms.update(select_later_cutoffs(other_ms, cutoffs_ms))

    @contextlib.contextmanager
    def _edit_cutoffs(self) -> Iterator[dict[str, int]]:
        try:
            # Each write replaces the cutoff file, so the lock is on a file that is never replaced.
            lock = os.open(self._key_file, os.O_RDONLY)
        except OSError as error:
            raise InputError(f"cannot read {self._key_file}: {error.strerror}") from error
        try:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield (cutoffs_ms := self.read_cutoffs())
            # The service must be able to read what a command that ran as root wrote.
            replace_file(self._path, encode_json_file(_CutoffFile(cutoffs_ms=cutoffs_ms)), 0o644)
        finally:
            os.close(lock)
