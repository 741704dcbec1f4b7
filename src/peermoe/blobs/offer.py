"""A blob on its way to a peer."""

from collections.abc import Callable

from peermoe.blobs.download import Transfer
from peermoe.errors import RefusalError
from peermoe.transport.connection import BulkData, Connection


class TransferFlow(BulkData):
    """Sends a transfer's bytes from `offset` on, as they arrive."""

    def __init__(self, transfer: Transfer, offset: int, priority: int) -> None:
        super().__init__(transfer.data, priority, offset, transfer.size)
        self.transfer = transfer
        if not transfer.is_verified:
            transfer.readers[self] = None

    def count_available_bytes(self) -> int:
        return max(self.transfer.received - self.offset, 0)

    def read_chunk(self, length: int) -> memoryview:
        self.data = self.transfer.data
        return super().read_chunk(length)

    def handle_end(self) -> None:
        self.transfer.readers.pop(self, None)


class Offer:
    """A blob that this node has asked a peer to take. Its `priority` may change during the upload."""

    def __init__(self, transfer: Transfer, priority: int) -> None:
        self.transfer = transfer
        self.served_bytes = 0
        # The holder that was asked last, and the last one that began to receive when it was asked.
        self.requested_holder: Connection | None = None
        self.receiver: Connection | None = None
        self.flows: dict[OfferFlow, None] = {}
        self._priority = priority

    @property
    def priority(self) -> int:
        return self._priority

    @priority.setter
    def priority(self, priority: int) -> None:
        self._priority = priority
        for flow in self.flows:
            flow.set_priority(priority)

    def is_open_to(self, connection: Connection) -> bool:
        """Once another holder receives the blob, an earlier one may not fetch it, to avoid two uploads."""
        return connection is self.requested_holder or self.receiver in (None, connection)

    def start_flow(self, connection: Connection, offset: int) -> "OfferFlow":
        if connection is self.requested_holder:
            self.receiver = connection
            self.abort_flows(lambda other: other is not connection)
        return OfferFlow(self, connection, offset)

    def abort_flows(self, predicate: Callable[[Connection], bool]) -> None:
        for flow in [flow for flow in self.flows if predicate(flow.connection)]:
            flow.abort(RefusalError("not_found", f"blob {self.transfer.digest} is not on offer"))


class OfferFlow(TransferFlow):
    def __init__(self, offer: Offer, connection: Connection, offset: int) -> None:
        super().__init__(offer.transfer, offset, offer.priority)
        self.connection = connection
        self._offer = offer
        offer.flows[self] = None

    def read_chunk(self, length: int) -> memoryview:
        self._offer.served_bytes += length
        return super().read_chunk(length)

    def handle_priority_request(self, priority: int) -> None:
        """The order of a node's uploads is its own decision."""

    def handle_end(self) -> None:
        super().handle_end()
        self._offer.flows.pop(self, None)
