"""Restores the key shares of a saved, masked contribution, before a further failure could destroy it."""

from collections import defaultdict
from collections.abc import Callable

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.domains import Domain
from peermoe.coordinator.core.keepers import Keepers, count_seed_copies, list_keepers, survives_one_failure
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
    """Whether `keepers` has both holders of record, and can unmask after the loss of any domain."""
    return keepers.keys() >= set(pending.holders) and survives_one_failure(
        keepers, context.fleet.domains.get_domain
    )


def needs_further_keeper(context: Context, pending: Pending) -> bool:
    """Whether an opener lacks a seed that an outbound author, or the owner of an envelope, can provide."""
    fleet, author = context.fleet, pending.record.clinic
    keepers = find_keepers(context, pending, fleet.is_live)
    has_outbound_author = author not in fleet.inbound_names and bool(keepers.pop(author, None))
    return not can_unmask(keepers.values()) and (
        has_outbound_author
        or any(_completes_seeds(keepers, index) for _, index in _list_envelope_owners(context, pending))
    )


def request_share(context: Context, pending: Pending, attempt_count: int) -> list[str]:
    """Have one further peer receive the blob and a key share. Return the senders, if there are any."""
    fleet, author = context.fleet, pending.record.clinic
    sources = find_keepers(context, pending, fleet.can_send_copies)
    list_recipients = _list_recipients if can_unmask(sources.values()) else _list_envelope_owners
    if not (sources and (recipients := list_recipients(context, pending))):
        return []
    if not can_unmask(sources.values()):
        # The substitute of a live keeper has the same share.
        recipients.sort(key=lambda recipient: not _completes_seeds(sources, recipient[1]))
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


def _completes_seeds(keepers: Keepers, share_index: int) -> bool:
    return can_unmask([*keepers.values(), get_share_seeds(share_index)])


def _list_envelope_owners(context: Context, pending: Pending) -> list[tuple[str, int]]:
    """Return the key holders that need only the blob, with their share indices."""
    reports, indices = context.holdings.get_reports(get_pending_pin(pending)), pending.list_share_indices()
    names = pending.masking.key_holders
    return [(name, indices[name]) for name in names if name not in reports and context.fleet.can_hold(name)]


def _list_recipients(context: Context, pending: Pending) -> list[tuple[str, int]]:
    """Return each candidate that would add protection with its share index, the best first.

    A clinic that has had a share can only get the same again, and so can a domain other than the author's.
    """
    fleet, author, indices = context.fleet, pending.record.clinic, pending.list_share_indices()
    keepers, get_domain = find_staying_keepers(context, pending), fleet.domains.get_domain
    domain_indices: dict[Domain, set[int]] = defaultdict(set)
    for domain, index in (*pending.former_domains, *((get_domain(name), i) for name, i in indices.items())):
        domain_indices[domain].add(index)
    domain_indices.pop(get_domain(author), None)
    used_indices = set[int]().union(*domain_indices.values())

    def rate_recipient(recipient: tuple[str, int]) -> tuple[int, bool, int]:
        name, index = recipient
        extended = keepers | {name: get_share_seeds(index)}
        # An absent domain may return with its share, and two domains with the same one protect nothing.
        is_distinct = index not in used_indices or index in domain_indices.get(get_domain(name), ())
        return count_seed_copies(extended, get_domain), is_distinct, count_seed_copies(extended)

    recipients = [item for item in indices.items() if item[0] not in keepers and fleet.can_accept(item[0])]
    holders, count = keepers.keys() - {author}, SHARE_COUNT if fleet.domains.declared else 1
    for name in context.placement.choose_further_peers(count, holders, {author, *indices}):
        allowed = sorted(domain_indices.get(get_domain(name), range(SHARE_COUNT)))
        recipients.append(max(((name, index) for index in allowed), key=rate_recipient))
    current = count_seed_copies(keepers, get_domain), count_seed_copies(keepers)
    ratings = {item: rate_recipient(item)[::2] for item in recipients}
    return sorted(
        (item for item in recipients if ratings[item] > current), key=ratings.__getitem__, reverse=True
    )
