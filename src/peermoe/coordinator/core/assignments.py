"""Tells authors their holders. Most learn them between rounds, and so connect early and upload at once."""

from collections.abc import Collection, Iterable, Set

from blake3 import blake3

from peermoe.blobs.plan import ROOT_COUNT
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member
from peermoe.ledger.state import LedgerState
from peermoe.protocol.control import Assignment
from peermoe.transport.endpoint import Peer


def renew_step_key(context: Context) -> None:
    """Only a clinic that receives heads knows all of their digests."""
    state = context.state
    digests = [state.get_head(lineage).digest for lineage in state.lineages]
    context.step_key = blake3(repr((state.round, digests)).encode()).digest(8)


def map_lineages(
    state: LedgerState, experts: Iterable[tuple[str, Collection[int]]]
) -> dict[str, dict[int, int]]:
    """Return the lineage of each clinic and each of its experts."""
    return {name: dict(zip(keys, state.iterate_lineages(name, keys), strict=True)) for name, keys in experts}


def send_advance_assignments(context: Context, round_number: int, new_names: Set[str]) -> None:
    """Assign the experts that each clinic expects to select. A repeat reaches only those with a change.

    `new_names` have opened a session since the last call.
    """
    state, authors = context.state, context.authors
    certain_lineages = authors.admit_in_advance(round_number)
    forecasts = map_lineages(state, authors.list_forecasts(round_number))
    for clinic, holders in context.placement.assign_holders(forecasts).items():
        undecided = [expert for expert, key in forecasts[clinic].items() if key not in certain_lineages]
        member = context.fleet.members[clinic]
        # Such a holder may have another key.
        names = (peer.name for peers in holders.values() for peer in peers)
        if holders and not (
            is_assignment_current(member, round_number, holders, undecided, holders)
            and new_names.isdisjoint(names)
        ):
            context.heads.send_pending(clinic)
            send_assignment(context, clinic, round_number, holders, undecided)


def renew_advance_assignments(context: Context, moved_names: Collection[str]) -> None:
    """After `moved_names` have changed their failure domain, one domain could get two key shares."""
    state = context.state
    for clinic, member in context.fleet.members.items():
        if member.is_connected and (previous := member.assignment) and previous.round > state.round_number:
            holders = {
                expert: context.placement.rank_holders(clinic, state.get_lineage(clinic, expert))
                for expert in previous.holders
            }
            names = {peer.name for peers in holders.values() for peer in peers}
            if holders != previous.holders or not names.isdisjoint(moved_names):
                send_assignment(context, clinic, previous.round, holders, previous.undecided_experts)


def is_assignment_current(
    member: Member,
    round_number: int,
    holders: dict[int, list[Peer]],
    undecided: list[int],
    experts: Collection[int],
) -> bool:
    """Whether the session's last assignment says the same about `experts`, except for their substitutes."""
    previous = member.assignment
    if previous is None or previous.round != round_number:
        return False
    for expert in experts:
        peers, sent_peers = holders.get(expert), previous.holders.get(expert, [])
        if peers is not sent_peers and (peers is None or peers[:ROOT_COUNT] != sent_peers[:ROOT_COUNT]):
            return False
    return set(undecided).symmetric_difference(previous.undecided_experts).isdisjoint(experts)


def send_assignment(
    context: Context,
    clinic: str,
    round_number: int,
    holders: dict[int, list[Peer]],
    undecided: list[int],
) -> None:
    member = context.fleet.members[clinic]
    update = context.keys.take_update(clinic, holders.values() if context.state.genesis.is_masked else ())
    member.assignment = Assignment(
        round_number,
        dict(holders),
        update.keys,
        undecided,
        update.domains,
        context.step_key,
        update.reserve_holders,
    )
    context.outbox.send_message(clinic, member.assignment)
