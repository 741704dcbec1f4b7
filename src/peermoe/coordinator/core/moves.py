"""Defers each move until its clinic has the destination's version, so that no round waits for a download."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from peermoe.coordinator.core.context import Context
from peermoe.durations import DEFERRAL_S
from peermoe.matching.protocol import Move, Split
from peermoe.protocol.control import Head, Prefetch, Prefetched


@dataclass
class _Proposal:
    destination: int
    # Of the destination's version that the clinic has downloaded.
    digest: str | None = None


class MoveTracker:
    """Proposals are not in the ledger. After a restart, the matcher's next fit repeats them."""

    def __init__(self, context: Context) -> None:
        # Each commit adds a version to its destination, so clinics that become ready together share one.
        self.commit_at = math.inf
        self._context = context
        self._state = context.state
        # By clinic and expert.
        self._proposals: dict[tuple[str, int], _Proposal] = {}
        self._unanswered: set[tuple[str, int]] = set()

    def propose_changes(
        self, changes: Sequence[Split | Move], refitted_clinics: Iterable[str]
    ) -> list[Split]:
        """Return the splits, which need no download. Earlier proposals for `refitted_clinics` are dropped."""
        refitted = set(refitted_clinics)
        previous = self._proposals
        self._proposals = {key: proposal for key, proposal in previous.items() if key[0] not in refitted}
        for change in changes:
            for key in ((clinic, change.expert) for clinic in change.clinics):
                if isinstance(change, Split):
                    self._proposals.pop(key, None)
                else:
                    is_repeated = key in previous and previous[key].destination == change.destination
                    self._proposals[key] = previous[key] if is_repeated else _Proposal(change.destination)
        return [change for change in changes if isinstance(change, Split)]

    def request_prefetches(self) -> None:
        """Send each live clinic the current heads of its destinations, unless it has them."""
        self._drop_obsolete_proposals()
        self._unanswered = set()
        heads: dict[str, list[Head]] = defaultdict(list)
        for (clinic, expert), proposal in self._proposals.items():
            if (
                self._context.fleet.is_live(clinic)
                and proposal.digest != self._state.get_head(proposal.destination).digest
            ):
                heads[clinic].append(self._context.heads.describe_head(proposal.destination))
                self._unanswered.add((clinic, expert))
        for clinic, destinations in heads.items():
            self._context.outbox.send_message(clinic, Prefetch(destinations))

    def handle_prefetched(self, clinic: str, message: Prefetched) -> None:
        key, now = (clinic, message.expert), self._context.fleet.now
        if (proposal := self._proposals.get(key)) and proposal.destination == message.lineage:
            proposal.digest = message.digest
            self._unanswered.discard(key)
            self.commit_at = min(self.commit_at, now + DEFERRAL_S if self._unanswered else now)

    def forget_downloads(self, clinic: str) -> None:
        """Call this for a new session, because a restarted clinic has lost its prefetched versions."""
        for expert in self._state.versions if self._proposals else ():
            if proposal := self._proposals.get((clinic, expert)):
                proposal.digest = None

    def drop_proposals(self) -> None:
        """Call this after a rollback: they compare withdrawn weights, and would undo a release's cohorts."""
        self._proposals, self._unanswered, self.commit_at = {}, set(), math.inf

    def take_ready_moves(self) -> list[Move]:
        """Return the moves whose clinics lack at most the last step, like any member of the destination."""
        self._drop_obsolete_proposals()
        self.commit_at = math.inf
        clinics: dict[tuple[int, int], list[str]] = defaultdict(list)
        recent = {
            lineage: self._list_recent_digests(lineage)
            for lineage in {p.destination for p in self._proposals.values()}
        }
        for (clinic, expert), proposal in self._proposals.items():
            if proposal.digest in recent[proposal.destination] and self._context.fleet.is_live(clinic):
                clinics[expert, proposal.destination].append(clinic)
        return [Move(expert, destination, names) for (expert, destination), names in clinics.items()]

    def _list_recent_digests(self, lineage: int) -> list[str]:
        """Return the digests of the last two distinct weights. Moves add versions with unchanged weights."""
        chain = self._state.lineages[lineage]
        versions = self._state.versions[chain.expert]
        return list(dict.fromkeys(versions[number].digest for number in reversed(chain.ancestry)))[:2]

    def _drop_obsolete_proposals(self) -> None:
        state = self._state
        self._proposals = {
            (clinic, expert): proposal
            for (clinic, expert), proposal in self._proposals.items()
            if proposal.destination in state.lineages
            and proposal.destination != state.get_lineage(clinic, expert)
            and clinic in state.keys.get("clinic", ())
        }
