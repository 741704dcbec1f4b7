"""Has peers connect between rounds, so that no handshake follows a seal. See journal/round-tail.md."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import chain

from peermoe.coordinator.core.context import Context
from peermoe.protocol.control import Connect
from peermoe.transport.endpoint import Peer


def request_connections(context: Context) -> None:
    """Each pair of live peers is asked once in their sessions."""
    fleet, members = context.fleet, context.fleet.members
    requests: dict[str, list[str]] = defaultdict(list)
    for name, others in _iterate_needed_peers(context):
        for other in sorted(others - members[name].connected_names - fleet.absent_names - {name}):
            members[name].connected_names.add(other)
            members[other].connected_names.add(name)
            requests[name].append(other)
    for name, names in requests.items():
        context.outbox.send_message(name, Connect(fleet.list_peers(names)))


def record_unreachable_peers(context: Context, reporter: str, names: tuple[str, ...]) -> None:
    """The reporter redials the addresses that it knows, and no role tells it a cut-off peer's new one."""
    fleet = context.fleet
    new_names = fleet.inbound_names.intersection(names).difference(fleet.unreachable_peers.get(reporter, ()))
    fleet.unreachable_peers[reporter] = names
    if new_names:
        context.outbox.send_message(reporter, Connect(fleet.list_peers(sorted(new_names))))


def announce_address(context: Context, name: str, address: str | None) -> None:
    """Send a changed `address` to the clinics that cannot reach `name`. Call before the fleet records it."""
    member = context.fleet.members.get(name)
    if address and not (member and member.peer == Peer(name, address)):
        for reporter, names in context.fleet.unreachable_peers.items():
            if name in names:
                context.outbox.send_message(reporter, Connect([Peer(name, address)]))


def _iterate_needed_peers(context: Context) -> Iterator[tuple[str, set[str]]]:
    """Substitutes are included, because they become holders and roots without notice."""
    tree = context.heads.tree
    relays = tree.list_top_relays()
    for lineage, groups in context.placement.iterate_candidates():
        for group in groups[1:]:
            yield from ((name, set(group)) for name in group)
        for root in groups[0]:
            yield root, set(chain.from_iterable(groups))
            gateways = tree.choose_gateways(lineage, context.fleet.members[root].uplink_mbps)
            yield root, {peer.name for peer in gateways} or relays
            yield from ((peer.name, relays) for peer in gateways)
