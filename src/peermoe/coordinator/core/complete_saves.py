"""Saves, as one record, a buffered group's contributions that all three of its holders have confirmed.

Three shares in three domains survive any failure without the author, so the holders are checked once for all.
Whatever is left in the group takes the general path of `saves.py`, which also gives every refusal.
"""

import math
from collections.abc import Callable, Iterator
from typing import Any

from msgspec.structs import replace

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.group_buffer import BufferedGroup
from peermoe.coordinator.core.holdings import Reports
from peermoe.errors import RefusalError
from peermoe.ledger.records import ContributionSaved, format_contribution_id
from peermoe.ledger.state import RuleViolationError
from peermoe.masking.norms import estimate_norms, verify_norm
from peermoe.masking.shares import ALL_SEEDS, get_share_seeds
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import HELD_ROW, Declaration, HeldGroup, Receipt

_ALL_SHARES = frozenset(map(get_share_seeds, range(SHARE_COUNT)))


def round_norm(norm: float) -> float:
    """Keep 11 significant bits. Full precision would take a seventh of the compressed ledger."""
    mantissa, exponent = math.frexp(norm)
    return math.ldexp(round(mantissa * 2048), exponent - 11)


class _HolderRows:
    """One holder's buffered reports on the head, by author. There are none if an author has two."""

    def __init__(self, name: str, messages: list[HeldGroup], base_version: int) -> None:
        self.name = name
        self.by_author: dict[str, tuple[Any, ...]] = {}
        self._messages = [message for message in messages if message.base_version == base_version]
        self._others = [message for message in messages if message.base_version != base_version]
        for message in self._messages:
            self.by_author.update(zip(message.clinics, HELD_ROW.iter_unpack(message.rows), strict=True))
        if len(self.by_author) < sum(len(message.clinics) for message in self._messages):
            self.by_author.clear()

    def list_remaining_messages(self, saved_authors: list[str]) -> list[HeldGroup]:
        for author in saved_authors:
            del self.by_author[author]
        if not self.by_author:
            return self._others
        rows = b"".join(HELD_ROW.pack(*row) for row in self.by_author.values())
        return [*self._others, replace(self._messages[0], clinics=tuple(self.by_author), rows=rows)]


def save_complete_contributions(
    context: Context, group: BufferedGroup, is_redeclared: Callable[[Pin], bool]
) -> list[str]:
    """Send the receipts and return the authors. Their messages leave `group`."""
    state, fleet, lineage = context.state, context.fleet, group.lineage
    expert, head = state.lineages[lineage].expert, state.get_head(lineage)
    tables = [_HolderRows(name, messages, head.number) for name, messages in group.reports.items()]
    tables = sorted(tables, key=lambda table: -len(table.by_author))[:SHARE_COUNT]
    if not (holders := _choose_holders(fleet, [table.name for table in tables])):
        return []
    confirmed = [
        item for item in _iterate_confirmed(context, group, tables) if not is_redeclared(item[0].pin)
    ]
    # A seal looks up the sources once for consecutive contributions whose holders have the same shares.
    confirmed.sort(key=lambda item: tuple(item[2]))
    estimates = estimate_norms([sketches for _, _, sketches in confirmed])
    saves, added, suffix = [], [], format_contribution_id("", expert, head.number)
    for (reports, declaration, _), estimate in zip(confirmed, estimates, strict=True):
        masking, author = declaration.masking, reports.pin.clinic
        assert masking
        assert estimate is not None
        try:
            norm = verify_norm(declaration.norm, masking.unit, estimate)
        except RefusalError:
            continue
        added.append(reports)
        saves.append(
            ContributionSaved(
                contribution_id=author + suffix,
                clinic=author,
                expert=expert,
                lineage=lineage,
                base_version=head.number,
                base_digest=head.digest,
                digest=declaration.digest,
                holders=holders,
                example_count=declaration.example_count,
                norm=round_norm(norm),
                masking=masking,
            )
        )
    if not saves:
        return []
    try:
        first_sequence = context.outbox.append_saves(saves)
    except RuleViolationError:
        return []
    context.holdings.add_saved_copies(added, [table.name for table in tables])
    authors = [save.clinic for save in saves]
    for sequence, (author, reports) in enumerate(zip(authors, added, strict=True), first_sequence):
        del group.declarations[author]
        context.outbox.send_message(author, Receipt(reports.pin, holders, sequence, False))
    for table in tables:
        group.reports[table.name] = table.list_remaining_messages(authors)
    return authors


def _choose_holders(fleet: Fleet, names: list[str]) -> tuple[str, ...]:
    """Return the holders of record if `names` are three live, staying peers in three domains."""
    members = map(fleet.members.__getitem__, names)
    is_staying = all(member.is_live and member.peer and not member.is_leaving for member in members)
    is_protected = is_staying and fleet.domains.count_domains(names) == SHARE_COUNT
    return fleet.domains.choose_holders(names) if is_protected else ()


def _iterate_confirmed(
    context: Context, group: BufferedGroup, tables: list[_HolderRows]
) -> Iterator[tuple[Reports, Declaration, dict[int, bytes]]]:
    """Yield each new contribution on the head whose holders have its three shares, with their sketches."""
    state, members, is_known = context.state, context.fleet.members, context.holdings.is_pin_known
    expert, head = state.lineages[group.lineage].expert, state.get_head(group.lineage)
    min_shared_version, round_number = state.lineages[SHARED].min_base_version, state.round_number
    first, second, third = tables
    for author, message in group.declarations.items():
        try:
            first_seeds, digest, first_sketch, access_key, size = first.by_author[author]
            second_seeds, second_digest, second_sketch, _, _ = second.by_author[author]
            third_seeds, third_digest, third_sketch, _, _ = third.by_author[author]
        except KeyError:
            continue
        declaration, member = message.declaration, members[author]
        sketches = {first_seeds: first_sketch, second_seeds: second_sketch, third_seeds: third_sketch}
        if (
            digest == second_digest == third_digest
            and declaration.digest == digest.hex()
            and sketches.keys() == _ALL_SHARES
            and declaration.base_version == head.number
            and declaration.base_digest == head.digest
            and (declaration.shared_version is None or declaration.shared_version >= min_shared_version)
            and not declaration.is_external
            and author not in head.authors
            and author not in (first.name, second.name, third.name)
            # Repair must learn of a save whose author is absent.
            and member.is_live
            and not member.is_leaving
            and not is_known(pin := Pin(expert, head.number, declaration.digest, author))
        ):
            reports = Reports(pin, round_number)
            reports.access_key, reports.size = access_key, size
            reports[author], reports[first.name] = ALL_SEEDS, first_seeds
            reports[second.name], reports[third.name] = second_seeds, third_seeds
            yield reports, declaration, sketches
