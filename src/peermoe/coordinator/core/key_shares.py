"""Restores the key shares of a saved, masked contribution, before a further failure could destroy it."""

from collections import Counter
from collections.abc import Callable

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.keepers import Keepers, list_keepers, survives_one_failure
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import KeyShareAssigned
from peermoe.masking.shares import can_unmask, get_share_seeds
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.protocol.control import SendShare


def find_keepers(context: Context, pending: Pending, is_usable: Callable[[str], bool]) -> dict[str, int]:
    return list_keepers(context.holdings.get_reports(get_pending_pin(pending)), is_usable)


def find_staying_keepers(context: Context, pending: Pending) -> dict[str, int]:
    """Return the live ones. An author that is leaving stays until its contribution is merged."""
    members, author = context.fleet.members, pending.record.clinic

    def is_staying(name: str) -> bool:
        member = members[name]
        return member.is_live and (name == author or bool(member.peer and not member.is_leaving))

    return find_keepers(context, pending, is_staying)


def is_protected(context: Context, pending: Pending, keepers: Keepers) -> bool:
    """Whether `keepers` has both holders of record, and can unmask after a further failure."""
    return keepers.keys() >= set(pending.holders) and survives_one_failure(context.fleet, keepers)


def needs_outbound_author(context: Context, pending: Pending) -> bool:
    """Whether it can be unmasked only with its live author, to which no opener can connect."""
    fleet, author = context.fleet, pending.record.clinic
    if author in fleet.inbound_names:
        return False
    keepers = find_keepers(context, pending, fleet.is_live)
    return bool(keepers.pop(author, None)) and not can_unmask(keepers.values())


def request_share(context: Context, pending: Pending, attempt_count: int) -> list[str]:
    """Have one further peer receive the blob and a key share. Return the senders, if there are any."""
    fleet, author = context.fleet, pending.record.clinic
    sources = find_keepers(context, pending, fleet.can_send_copies)
    recipients = _list_recipients(context, pending) if can_unmask(sources.values()) else []
    if not recipients:
        return []
    name, share_index = recipients[attempt_count % len(recipients)]
    if name not in pending.list_share_indices():
        record = pending.record
        context.outbox.append_record(
            KeyShareAssigned(
                expert=record.expert,
                lineage=record.lineage,
                contribution_id=record.contribution_id,
                clinic=name,
                share_index=share_index,
            )
        )
    # The author's uplink may be slow, so it sends only if it must, or after the holders have failed to.
    ranked = sorted(sources, key=lambda source: (source == author) != (attempt_count >= len(recipients)))
    missing_seeds, senders = get_share_seeds(share_index), []
    for source in ranked:
        if sources[source] & missing_seeds:
            missing_seeds &= ~sources[source]
            senders.append(source)
    (peer,) = fleet.list_peers([name])
    for source in senders:
        context.outbox.send_message(source, SendShare(get_pending_pin(pending), peer, share_index))
    return senders


def _list_recipients(context: Context, pending: Pending) -> list[tuple[str, int]]:
    """Return each candidate with its share index. One that has had a share can only get the same again."""
    fleet, author, indices = context.fleet, pending.record.clinic, pending.list_share_indices()
    keepers = find_staying_keepers(context, pending)
    holders = [name for name in keepers if name != author]
    counts = Counter(keepers[name] for name in holders)
    recipients = [
        (name, index) for name, index in indices.items() if name not in keepers and fleet.can_hold(name)
    ]
    rarest = min(range(SHARE_COUNT), key=lambda index: counts[get_share_seeds(index)])
    # A domain that has had a share can only get the same again, too.
    declared = fleet.domains.declared if fleet.domains.separates_shares() else {}
    domain_indices = {declared[name]: index for name, index in indices.items() if name in declared}
    further = context.placement.choose_further_peers(
        SHARE_COUNT if declared else 1, holders, {author, *indices}
    )
    used_domains = fleet.domains.list_domains(holders)
    return sorted(
        [*recipients, *((name, domain_indices.get(declared.get(name, ""), rarest)) for name in further)],
        key=lambda item: (
            fleet.domains.declared.get(item[0]) in used_domains,
            counts[get_share_seeds(item[1])],
        ),
    )
