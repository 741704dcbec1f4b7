"""The state that the coordinator's rules share."""

import math

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.coordinator.core.authors import AuthorAdmission
from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.heads import HeadPublisher
from peermoe.coordinator.core.holdings import Holdings
from peermoe.coordinator.core.keepers import KeyDirectory
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.core.placement import Placement
from peermoe.coordinator.core.selections import Selections
from peermoe.coordinator.core.step_routes import StepRouter
from peermoe.ledger.delta_history import History
from peermoe.ledger.state import LedgerState


class Context:
    def __init__(self, state: LedgerState, now: float, history: History | None = None) -> None:
        self.history = history or History()
        self.state = state
        self.codec = UpdateCodec(state.genesis.model, state.genesis.encoding)
        self.outbox = Outbox(state)
        self.fleet = Fleet(self.outbox, now, self.codec.merge_size)
        self.selections = Selections(state)
        self.holdings = Holdings(self.outbox, self.fleet)
        self.placement = Placement(self.fleet, state, self.codec)
        self.authors = AuthorAdmission(state, self.fleet)
        self.keys = KeyDirectory(self.fleet, state.domains)
        self.heads = HeadPublisher(self.outbox, self.fleet, self.holdings, self.codec)
        self.step_router = StepRouter(self.outbox, self.fleet, self.placement, self.heads.tree)
        # `Assignment.step_key` of the open round, or else of the next one.
        self.step_key = b""
        # lineage -> a version number that its head is to reach, because a client has seen it elsewhere
        self.required_numbers: dict[int, int] = {}
        # release -> when a rollback to it last had to wait
        self.rollback_times: dict[str, float] = {}
        # Until then, a replacement of the model waits for the saved contributions' merges.
        self.draining_until = -math.inf
