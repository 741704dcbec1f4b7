"""Tells clinics about heads, with a download path for each."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from peermoe.coordinator.core.fleet import Fleet, Member
from peermoe.coordinator.core.holdings import Holdings
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.core.placement import Placement, Router
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import MAX_STEP_COUNT, Head


class HeadPublisher:
    def __init__(self, outbox: Outbox, fleet: Fleet, holdings: Holdings, placement: Placement) -> None:
        self._outbox = outbox
        self._state = outbox.state
        self._fleet = fleet
        self._holdings = holdings
        self._placement = placement
        self._followers: dict[int, set[str]] = defaultdict(set)
        self._routers: dict[tuple[int, int], Router] = {}

    def invalidate_routes(self) -> None:
        self._routers.clear()

    def follow_experts(self, member: Member, experts: set[int]) -> None:
        """Replace the experts whose merges the clinic receives at once."""
        for expert in member.followed - experts:
            self._followers[expert].remove(member.name)
        for expert in experts - member.followed:
            self._followers[expert].add(member.name)
        member.followed = experts

    def describe_head(self, clinic: str, lineage: int) -> Head:
        expert, head = self._state.lineages[lineage].expert, self._state.get_head(lineage)
        key = (lineage, head.number)
        if key not in self._routers:
            confirmed = self._holdings.find_digest_holders(expert, head.digest)
            names = sorted(confirmed.union(head.holders), key=lambda name: (name not in head.holders, name))
            live = [name for name in names if name in confirmed and self._fleet.is_live(name)]
            self._routers[key] = self._placement.create_router(lineage, (live or names)[:3])
        sources = self._routers[key].get_sources(clinic)
        return Head(
            expert,
            lineage,
            head.number,
            head.digest,
            head.parent_digest,
            head.step_digest,
            sources,
            step_size=head.step_size,
        )

    def send_head(self, clinic: str, expert: int, known_version: int = -1) -> None:
        """Send the head if it is newer than `known_version`, with the steps between them if they are few."""
        lineage = self._state.get_lineage(clinic, expert)
        ancestry, versions = self._state.lineages[lineage].ancestry, self._state.versions[expert]
        if ancestry[-1] <= known_version:
            return
        head = self.describe_head(clinic, lineage)
        missed = [versions[number] for number in ancestry[:-1] if number > max(known_version, 0)]
        if 0 < len(missed) < MAX_STEP_COUNT:
            missed_steps = tuple(
                (version.digest, version.parent_digest, version.step_digest, version.step_size)
                for version in missed
                if version.parent_digest and version.step_digest
            )
            head = msgspec.structs.replace(head, missed_steps=missed_steps)
        self._outbox.send_message(clinic, head)

    def publish_head(self, lineage: int, clinics: Iterable[str] | None = None) -> None:
        """Send a new head to the lineage's members among `clinics`, by default its expert's followers."""
        expert = self._state.lineages[lineage].expert
        if clinics is None:
            clinics = self._fleet.members if expert == SHARED else self._followers[expert]
        for clinic in clinics:
            member = self._fleet.members.get(clinic)
            if member and member.is_connected and self._state.get_lineage(clinic, expert) == lineage:
                self._outbox.send_message(clinic, self.describe_head(clinic, lineage))
        self._holdings.release_obsolete_pins(expert)
