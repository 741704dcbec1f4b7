"""Tells authors their holders. Most learn them between rounds, and so connect early and upload at once."""

import itertools
from collections.abc import Collection

from blake3 import blake3

from peermoe.coordinator.core.context import Context
from peermoe.protocol.control import Assignment
from peermoe.transport.endpoint import Peer


def renew_step_key(context: Context) -> None:
    """Only a clinic that receives heads knows all of their digests."""
    state = context.state
    digests = [state.get_head(lineage).digest for lineage in state.lineages]
    context.step_key = blake3(repr((state.round, digests)).encode()).digest(8)


def send_advance_assignments(context: Context, round_number: int) -> None:
    """Assign the experts that each clinic expects to select. A repeat reaches only those with a change."""
    state, authors = context.state, context.authors
    certain_lineages = authors.admit_in_advance(round_number)
    for clinic, experts in authors.list_forecasts(round_number):
        lineages = dict(zip(experts, state.iterate_lineages(clinic, experts), strict=True))
        holders = {expert: context.placement.rank_holders(clinic, key) for expert, key in lineages.items()}
        undecided = [expert for expert, key in lineages.items() if key not in certain_lineages]
        if holders:
            context.heads.send_pending(clinic)
            send_assignment(context, clinic, round_number, holders, undecided, experts)


def send_assignment(
    context: Context,
    clinic: str,
    round_number: int,
    holders: dict[int, list[Peer]],
    undecided: list[int],
    experts: Collection[int],
) -> None:
    """Send nothing if the session's last assignment says the same about the selected `experts`."""
    member = context.fleet.members[clinic]
    peers = [*itertools.chain(*holders.values())] if context.state.genesis.is_masked else []
    keys, domains = context.keys.take_new_keys(clinic, peers), context.keys.take_new_domains(clinic, peers)
    previous = member.assignment
    if (
        not (keys or domains)
        and previous
        and previous.round == round_number
        and all(
            expert in holders
            and holders[expert] == previous.holders.get(expert)
            and (expert in undecided) == (expert in previous.undecided_experts)
            for expert in experts
        )
    ):
        return
    member.assignment = Assignment(round_number, dict(holders), keys, undecided, domains, context.step_key)
    context.outbox.send_message(clinic, member.assignment)
