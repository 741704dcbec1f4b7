"""Decides what to download so that every expert reaches its head. No I/O."""

import itertools
import math
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from peermoe.blobs.messages import Sources
from peermoe.protocol.control import MAX_STEP_COUNT, Head, Step
from peermoe.serving.versions import VersionId
from peermoe.transport.endpoint import Peer

# Bounds the memory of downloads.
_MAX_WINDOW_BYTES = 24 << 20
# A long chain of steps is fetched in parts, so that this many experts advance together.
_UPDATES_PER_WINDOW = 8


class Update(NamedTuple):
    head: Head
    # None to download the whole version. Empty if the local weights have its digest already.
    steps: tuple[Step, ...] | None
    size: int
    is_urgent: bool
    # The result: the head, or a version on the way to it.
    version_id: VersionId


def choose_sources(head: Head, path: tuple[Peer, ...], own_name: str) -> Sources:
    """`path` lists the clinic's relays. Every route to a gateway ends there, so that none forms a cycle."""
    if head.gateway and head.gateway.name == own_name:
        path = ()
    elif head.gateway:
        path = (*itertools.takewhile(lambda relay: relay != head.gateway, path), head.gateway)
    count = head.fast_holder_count
    first = zlib.crc32(own_name.encode()) % max(count, 1)
    return Sources(path, head.holders[first:count] + head.holders[:first] + head.holders[count:])


class RefreshPlanner:
    def __init__(
        self,
        file_sizes: Mapping[int, int],
        get_version_id: Callable[[int], VersionId | None],
        window_bytes: float,
    ) -> None:
        """Urgent and background updates each have `window_bytes` in flight. None can be recalled, so a
        small window lets a change of priorities take effect soon."""
        self.window_bytes = min(window_bytes, _MAX_WINDOW_BYTES)
        self.heads: dict[int, Head] = {}
        # The heads when this process joined. Its disk may be old, so it serves nothing below them.
        self.min_versions: dict[int, int] | None = None
        # The experts that are not known to be at their head, in the order in which they fell behind.
        self.stale = dict.fromkeys(file_sizes)
        # The experts whose files have not been verified yet.
        self.unrestored = set(file_sizes)
        self.active: dict[int, Update] = {}
        # The experts that wait for `retry_failed`, and their failures in a row.
        self.failed: set[int] = set()
        self.failure_counts: Counter[int] = Counter()
        self._file_sizes = file_sizes
        self._get_version_id = get_version_id
        # expert -> digest of a recent version -> the step to it
        self._steps: dict[int, dict[str, Step]] = {expert: {} for expert in file_sizes}

    def handle_head(self, head: Head) -> bool:
        """Return False if `head` is ignored, because it is older than one that this process knew."""
        expert, known = head.expert, self.heads.get(head.expert)
        if self.min_versions is None or head.version < (
            known.version if known else self.min_versions[expert]
        ):
            return False
        self.heads[expert], steps = head, self._steps[expert]
        if head.step_digest is None:
            # A rollback can restore a version whose step its holders released long ago.
            steps.clear()
        for step in head.list_steps():
            steps[step.digest] = step
        while len(steps) > MAX_STEP_COUNT:
            del steps[next(iter(steps))]
        self.failed.discard(expert)
        self._check_expert(expert)
        return True

    def mark_restored(self, expert: int) -> None:
        self.unrestored.remove(expert)
        self._check_expert(expert)

    def take_updates(self, urgent: Iterable[int], background: Iterable[int]) -> list[Update]:
        """Return the updates to start now, in the given order. Each ends with `finish_update`."""
        updates = []
        used_bytes = {False: 0, True: 0}
        for update in self.active.values():
            used_bytes[update.is_urgent] += update.size
        startable = self.stale.keys() - self.failed.union(self.active, self.unrestored) & self.heads.keys()
        for is_urgent, experts in ((True, urgent), (False, background)):
            for expert in filter(startable.__contains__, experts) if startable else ():
                startable.remove(expert)
                if used_bytes[is_urgent] < self.window_bytes:
                    self.active[expert] = update = self._plan_update(self.heads[expert], is_urgent)
                    used_bytes[is_urgent] += update.size
                    updates.append(update)
        return updates

    def count_missing_steps(self, expert: int) -> float:
        """Return how many merges the local version is behind; infinity if it is no known ancestor."""
        steps = self._list_steps(self.heads[expert])
        return math.inf if steps is None else len(steps)

    def count_missing_bytes(self, expert: int) -> int:
        steps = self._list_steps(self.heads[expert])
        file_size = self._file_sizes[expert]
        return file_size if steps is None else min(file_size, sum(step.size for step in steps))

    def finish_update(self, expert: int, error_code: str | None) -> None:
        update = self.active.pop(expert)
        # An expert that is behind again goes after the others, so that a slow link starves none.
        self.stale.pop(expert, None)
        self._check_expert(expert)
        if error_code is None:
            del self.failure_counts[expert]
        elif update.steps and error_code in ("not_found", "step_rejected"):
            self.reject_steps(expert)
        else:
            self.failure_counts[expert] += 1
            if self.heads[expert] == update.head:
                self.failed.add(expert)

    def reject_steps(self, expert: int) -> None:
        """The steps are gone or wrong, so the next update downloads the whole version."""
        self._steps[expert].clear()
        self._check_expert(expert)

    def retry_failed(self) -> None:
        self.failed.clear()

    def get_version(self, expert: int) -> int:
        """Return the version that may be served, or -1."""
        version_id = self._get_version_id(expert)
        return (
            version_id.version
            if version_id and self.min_versions and version_id.version >= self.min_versions[expert]
            else -1
        )

    def _check_expert(self, expert: int) -> None:
        head, version_id = self.heads.get(expert), self._get_version_id(expert)
        if head and version_id and version_id.version == head.version:
            self.stale.pop(expert, None)
        else:
            self.stale[expert] = None

    def _plan_update(self, head: Head, is_urgent: bool) -> Update:
        steps, version_id = self._list_steps(head), VersionId(head.lineage, head.version, head.digest)
        local, file_size = self._get_version_id(head.expert), self._file_sizes[head.expert]
        if steps is None or local is None or (size := sum(step.size for step in steps)) >= file_size:
            return Update(head, None, file_size, is_urgent, version_id)
        count = max(1, int(len(steps) * self.window_bytes / _UPDATES_PER_WINDOW / max(size, 1)))
        if count < len(steps) and local.lineage == head.lineage and steps[count - 1].version > local.version:
            steps = steps[:count]
            version_id = VersionId(head.lineage, steps[-1].version, steps[-1].digest)
        return Update(head, steps, sum(step.size for step in steps), is_urgent, version_id)

    def _list_steps(self, head: Head) -> tuple[Step, ...] | None:
        """Return the steps from the local weights to `head`, if all are known."""
        if (version_id := self._get_version_id(head.expert)) is None:
            return None
        known, steps, digest = self._steps[head.expert], list[Step](), head.digest
        while digest != version_id.digest:
            if digest not in known or len(steps) == MAX_STEP_COUNT:
                return None
            steps.append(known[digest])
            digest = steps[-1].parent_digest
        return tuple(reversed(steps))
