"""Tells the top relays where each lineage's next step will be computed, so that they subscribe there."""

import math

from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.core.placement import Placement
from peermoe.coordinator.core.relays import RelayTree
from peermoe.protocol.control import StepRoute, StepRoutes

# A smaller fleet has few lineages that lose a root in a round, and a small byte allowance.
_MIN_CLINIC_COUNT = 64
_UPDATE_INTERVAL_S = 0.1


class StepRouter:
    def __init__(self, outbox: Outbox, fleet: Fleet, placement: Placement, tree: RelayTree) -> None:
        self._outbox = outbox
        self._fleet = fleet
        self._placement = placement
        self._tree = tree
        # lineage -> the names of all its roots, and its route
        self._routes: dict[int, tuple[list[str], StepRoute]] = {}
        # The top relays whose session has had all of `_routes`.
        self._informed_relays: set[str] = set()
        self._updated_at = -math.inf

    def start_session(self, clinic: str) -> None:
        self._informed_relays.discard(clinic)

    def update_routes(self, *, is_forced: bool = False) -> None:
        """Send the changed routes to the top relays, and all routes to a new one."""
        fleet = self._fleet
        is_due = is_forced or fleet.now >= self._updated_at + _UPDATE_INTERVAL_S
        if not is_due or (len(fleet.members) < _MIN_CLINIC_COUNT and not self._routes):
            return
        self._updated_at = fleet.now
        relays = set(filter(fleet.is_live, self._tree.list_top_relays()))
        previous, self._routes, changed = self._routes, {}, []
        for lineage, roots in self._placement.iterate_roots():
            known_roots, route = previous.get(lineage, ([], None))
            if route is None or roots != known_roots or not self._is_usable(route, relays):
                known_route, route = route, self._create_route(lineage, roots)
                changed += [route] if route != known_route else []
            self._routes[lineage] = roots, route
        complete = [route for _, route in self._routes.values()]
        for name in sorted(relays):
            if routes := changed if name in self._informed_relays else complete:
                self._outbox.send_message(name, StepRoutes(routes))
        self._informed_relays = relays

    def _is_usable(self, route: StepRoute, relays: set[str]) -> bool:
        members = self._fleet.members
        return all(peer.name in relays for peer in route.gateways) and all(
            members[peer.name].peer == peer for peer in route.roots
        )

    def _create_route(self, lineage: int, roots: list[str]) -> StepRoute:
        rates = {name: self._fleet.members[name].uplink_mbps for name in roots}
        best_mbps = max(rates.values())
        fastest = self._fleet.list_peers(sorted(name for name in roots if 2 * rates[name] > best_mbps))
        return StepRoute(lineage, tuple(fastest), self._tree.choose_gateways(lineage, best_mbps))
