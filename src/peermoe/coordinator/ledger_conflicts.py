"""Records a loss when a witness or a standby has committed batches that the running ledger contradicts."""

from peermoe.coordinator.core.events import EnrolmentDecided
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.ledger.losses import create_loss


async def report_conflicts(ledger: LedgerDriver, core: CoreDriver) -> None:
    """Runs for one epoch. Those copies stay unchanged until the operator accepts the loss."""
    state, conflicts = core.view.state, ledger.get_replication().conflicts
    losses = state.losses
    await ledger.changed.wait_until(
        lambda: conflicts and not losses.unaccepted and losses.accepted_epoch < state.epoch
    )
    core.send_event(EnrolmentDecided([create_loss(state.sequence, conflicts)]))
