"""A private network's spent budget, which follows from the ledger's round number alone.

`RoundOpened` is committed before any clinic hears of the round, and no rollback or failover lowers it.
"""

from peermoe.ledger.state import LedgerState


def _count_spent_rounds(state: LedgerState, round_count: int) -> int:
    """A ledger that has lost records may have lost any number of rounds."""
    has_lost_records = state.losses.seen_sequence or state.losses.served_numbers or state.losses.seen_round
    return round_count if has_lost_records else min(state.round_number, round_count)


def get_spent_epsilon(state: LedgerState) -> float | None:
    """It includes the open round."""
    budget = state.genesis.model.privacy
    return budget.spent_epsilons[_count_spent_rounds(state, budget.round_count)] if budget else None


def is_budget_spent(state: LedgerState) -> bool:
    """Whether a private network has closed its last round."""
    if not (budget := state.genesis.model.privacy) or state.is_round_open:
        return False
    return _count_spent_rounds(state, budget.round_count) == budget.round_count
