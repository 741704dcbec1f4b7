"""Adds each enrolled witness to the ledger's quorums, once it has caught up."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from peermoe.coordinator.core.events import EnrolmentDecided
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.ledger.records import WitnessesAdded, WitnessesJoining


def list_ready_witnesses(ledger: LedgerDriver) -> set[str]:
    """Return the witnesses that are no members yet, but have the whole log and a known host."""
    state = ledger.get_known_state()
    names = ledger.connections.keys() - state.membership.names - ledger.list_stalled_witnesses()
    return {
        name
        for name in names.intersection(state.domains.witness_hosts)
        if state.get_keys("witness", name) and ledger.get_replication().is_caught_up(name)
    }


async def add_witnesses(
    ledger: LedgerDriver, core: CoreDriver, wait_for_commit: Callable[[], Awaitable[None]]
) -> None:
    """Runs for one epoch, and completes an addition that an earlier one began."""
    state = core.view.state
    while True:
        await ledger.changed.wait_until(
            lambda: state.joining_witnesses or ledger.connections.keys() - state.membership.names
        )
        if state.joining_witnesses:
            with contextlib.suppress(RefusalError):
                # The previous witnesses decide until a majority of them has stored the first record.
                await wait_for_commit()
                core.send_event(EnrolmentDecided([WitnessesAdded(names=state.joining_witnesses)]))
        elif (names := state.choose_witness_additions(list_ready_witnesses(ledger))) and ledger.can_commit(
            ledger.connections.keys() - ledger.list_stalled_witnesses(), names
        ):
            with contextlib.suppress(RefusalError):
                core.send_event(EnrolmentDecided([WitnessesJoining(names=tuple(names))]))
                continue
        await asyncio.sleep(POLL_S)
