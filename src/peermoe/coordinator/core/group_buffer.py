"""Buffers each group's declarations and reports until it is nearly complete. See journal/group-saves.md.

A group is then handled in one pass, and saved as one record. Its later messages are not buffered. No seal
waits for the buffer, because all groups are due once the round has reached its tail.
"""

from collections.abc import Callable, Set
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Protocol, TypeVar

from msgspec.structs import replace

from peermoe.coordinator.core.context import Context
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.protocol.control import Declare, HeldGroup

T = TypeVar("T")

# Bounds the delay of a receipt while many authors are slow. It is a quarter of `Welcome.max_answer_delay_s`.
_MAX_DELAY_S_PER_CLINIC = 0.001
# Of a group's contributions. If all groups waited for their last author, their work would delay the seals.
_DUE_SHARE = 0.875


class SavingRound(Protocol):
    number: int
    opened_at: float

    def is_in_tail(self, reported_count: int) -> bool: ...

    def list_awaited_authors(self, lineage: int, members: Set[str]) -> set[str]: ...


@dataclass(slots=True, eq=False)
class BufferedGroup:
    lineage: int
    members: set[str]
    due_at: float
    # By author.
    declarations: dict[str, Declare] = field(default_factory=dict)
    # By holder.
    reports: dict[str, list[HeldGroup]] = field(default_factory=dict)
    copy_count: int = 0
    # Of confirmed contributions, as last computed.
    due_count: float = 0.0


@lru_cache(maxsize=1 << 13)
def intern_value(value: T) -> T:
    """Return an earlier equal object. A group's records then share their strings, which stay in the cache."""
    return value


def _share_fields(message: Declare) -> Declare:
    """Freeing its 15 repeated objects now is cheaper than after they have left the CPU's cache."""
    declaration = message.declaration
    masking, base_digest, key_hints = intern_value(
        (declaration.masking, declaration.base_digest, message.key_hints)
    )
    declaration = replace(declaration, masking=masking, base_digest=base_digest)
    return replace(message, declaration=declaration, key_hints=key_hints)


class GroupBuffer:
    def __init__(self, context: Context, on_due: Callable[[BufferedGroup], None]) -> None:
        self._context = context
        self._on_due = on_due
        self._round: SavingRound | None = None
        self._round_number = 0
        # No further group is buffered then.
        self._is_in_tail = True
        # By lineage and index, those of the round. One that has left `_waiting` buffers no further message.
        self._groups: dict[tuple[int, int], BufferedGroup] = {}
        self._waiting: dict[BufferedGroup, None] = {}
        self._absent_names: set[str] = set()

    def add_declaration(self, clinic: str, message: Declare, is_ordinary: bool) -> bool:
        """Return whether it is buffered. Otherwise it follows the clinic's buffered one.

        An ordinary declaration needs no answer before its receipt.
        """
        current = self._round
        if current is None or (group := self._find_group(clinic, message.declaration.expert)) is None:
            return False
        is_repeated = clinic in group.declarations
        if message.round != current.number and not is_repeated:
            return False
        # A new session's declaration may have had its reports already.
        is_resumed = self._context.fleet.members[clinic].connected_at > current.opened_at
        if is_repeated or is_resumed or not is_ordinary:
            self.release_group(group)
            return False
        group.declarations[clinic] = _share_fields(message)
        return True

    def add_reports(self, holder: str, message: HeldGroup) -> bool:
        """Return whether it is buffered."""
        if (group := self._find_group(message.clinics[0], message.expert)) is None:
            return False
        group.reports.setdefault(holder, []).append(message)
        group.copy_count += len(message.clinics)
        return True

    def release_author(self, clinic: str, expert: int) -> None:
        if self._waiting and (group := self._find_group(clinic, expert)):
            self.release_group(group)

    def release_holder(self, holder: str) -> None:
        """Call it before an event that must follow the holder's reports."""
        for group in [group for group in self._waiting if holder in group.reports]:
            self.release_group(group)

    def forget_clinic(self, clinic: str) -> None:
        """Its session has ended, and the next one repeats its declarations."""
        for group in self._waiting:
            group.declarations.pop(clinic, None)
        self.release_holder(clinic)

    def list_due_groups(self, current: SavingRound | None) -> list[BufferedGroup]:
        """Call it in each flush, and release those."""
        copy_count = sum(group.copy_count for group in self._waiting)
        if current is None or current.number != self._round_number:
            # They are left from an earlier round.
            for group in list(self._waiting):
                self.release_group(group)
            self._round_number, self._groups = current.number if current else 0, {}
        if self._absent_names != self._context.fleet.absent_names:
            self._absent_names = set(self._context.fleet.absent_names)
            for group in self._waiting:
                group.due_count = 0.0
        self._round = current
        self._is_in_tail = current is None or current.is_in_tail(copy_count // SHARE_COUNT)
        return [group for group in self._waiting if self._is_in_tail or self._is_due(group)]

    def _is_due(self, group: BufferedGroup) -> bool:
        fleet = self._context.fleet
        # What the other holders have needs no replacement for an absent one.
        if fleet.now >= group.due_at or not fleet.absent_names.isdisjoint(group.reports):
            return True
        confirmed_count = min(group.copy_count / SHARE_COUNT, len(group.declarations))
        if not (self._round and confirmed_count and confirmed_count >= group.due_count):
            return False
        awaited = self._round.list_awaited_authors(group.lineage, group.members)
        group.due_count = _DUE_SHARE * len(awaited.union(group.declarations))
        return confirmed_count >= group.due_count

    def _find_group(self, clinic: str, expert: int) -> BufferedGroup | None:
        """Return None if the clinic has no group, or that has been released."""
        if self._is_in_tail and not self._waiting:
            return None
        context = self._context
        lineage = context.state.get_lineage(clinic, expert)
        if (found := context.placement.find_group(clinic, lineage)) is None:
            return None
        index, members = found
        if (group := self._groups.get((lineage, index))) is None and not self._is_in_tail:
            due_at = context.fleet.now + _MAX_DELAY_S_PER_CLINIC * len(context.fleet.members)
            group = self._groups[lineage, index] = BufferedGroup(lineage, members, due_at)
            self._waiting[group] = None
        return group if group in self._waiting else None

    def release_group(self, group: BufferedGroup) -> None:
        del self._waiting[group]
        self._on_due(group)
        group.declarations.clear()
        group.reports.clear()
