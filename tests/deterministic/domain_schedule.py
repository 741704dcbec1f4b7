"""A system schedule on three failure domains, which adds witnesses and destroys whole domains."""

from collections import Counter

from msgspec.structs import replace

from peermoe.coordinator.core.events import EnrolmentDecided
from peermoe.ledger.membership import count_shortfall
from peermoe.ledger.records import NodeEnrolled
from tests.deterministic import durability, failover
from tests.deterministic.nodes import create_credentials
from tests.deterministic.operator_commands import DOMAINS
from tests.deterministic.system_schedule import FAULT_NAMES, SystemSchedule, run_nodes

# These two assume the founding witnesses, and five inbound clinics in no domain.
_OTHER_FAULT_NAMES = [name for name in FAULT_NAMES if name not in ("wipe_witnesses", "revoke_clinic")]
# Without any other fault, from the loss of a domain until two more rounds have closed.
_MAX_OUTAGE_S = 40.0


class DomainSchedule(SystemSchedule):
    CLINIC_COUNTS, INBOUND_COUNT = (6, 9), 9

    def __init__(self, seed, directory):
        super().__init__(seed, directory, variant=("masked", "dense")[seed % 2])
        nodes = sorted(self.clinics.values(), key=lambda node: not node.config.witness)
        for index, node in enumerate(nodes):
            node.config = replace(node.config, domain=DOMAINS[index % 3])
        self._lost_nodes = []

    def run_domain_faults(self):
        """Faults during the additions of witnesses, then around the loss of domains, then one loss alone."""
        other_names = self.random.sample(_OTHER_FAULT_NAMES, self.random.randint(2, 4))
        self.run_faults([*other_names, *["add_witness"] * len(other_names)])
        self._wait_until(lambda: self.add_witness() is None and self._find_tolerant_view())
        self.run_faults([*other_names, *["lose_domain"] * len(other_names)], started_at=self.world.now)
        self.check_liveness()
        self._wait_until(self._is_calm)
        self.wait_for_step(self.random.choice(("put_blobs", "Merge", "Assignment")))
        self._wait_until(lambda: self.lose_domain(2 * _MAX_OUTAGE_S))
        self.trace.append(f"{self.world.now:.3f} s: {self._lost_nodes[0].config.domain} is lost alone")
        min_round = self.oracle.round + 2
        self._wait_until(lambda: self.oracle.round >= min_round, _MAX_OUTAGE_S)
        for node in self.list_nodes():
            if not node.is_running:
                node.start_process(node.stop_process())
        self.oracle.counts["survived_domains"] += 1

    def add_witness(self):
        """As `invite --witness`, `join` and a restart."""
        node = next((node for node in self.clinics.values() if not node.config.witness), None)
        if node is None or not (active := failover.find_active(self)):
            return None
        name, view = f"witness-{node.name}", active.service.get_core().view
        if not view.state.get_keys("witness", name):
            record = NodeEnrolled(name=name, role="witness", key=f"key-{name}", invitation=name)
            active.process.run_function(active.service.get_core().send_event, EnrolmentDecided([record]))
        elif any(
            isinstance(item, NodeEnrolled) and item.name == name for item in self.oracle.records.values()
        ):
            node.config = replace(node.config, witness=create_credentials("witness", name))
            node.start_process(node.stop_process())
        return name

    def lose_domain(self, downtime_s=None):
        """Its disks return empty, except perhaps an old one. The last loss may leave all of them old."""
        if self._loss or self._lost_nodes or not self._find_tolerant_view():
            return None
        domain = self.random.choice(DOMAINS)
        nodes = [node for node in self.clinics.values() if node.config.domain == domain]
        positions = {node: node.get_witness_reply() for node in nodes}
        servers = [
            node
            for node, own in zip(self.coordinators, DOMAINS, strict=False)
            if own == domain and node.process
        ]
        old_nodes = self.random.sample(
            nodes, self.random.choice((0, 1, len(nodes)) if downtime_s else (0, 1))
        )
        downtime_s, notice_s = downtime_s or self.draw_duration(), self.random.choice((0, 3))
        for node in (*nodes, *servers):
            node.stop_process(notice_s)
        for node in (*nodes, *servers):
            node.start_process(self.random.choice(node.old_images) if node in old_nodes else {}, downtime_s)
            node.is_unrepaired = node in nodes
        self._lost_nodes = nodes
        self._loss = nodes[0], lambda: all(self._has_rejoined(*item) for item in positions.items())
        return f"{domain} for {downtime_s:.2f} s, with old disks at {[node.name for node in old_nodes]}"

    def advance_time(self, duration_s):
        # A rollback would make a head of a released blob whose third holder of record is still the lost disk.
        pending_loss, self._loss = self._loss, None
        super().advance_time(duration_s)
        self._loss = pending_loss
        if pending_loss and pending_loss[1]() and self._do_released_holders_exist():
            super().advance_time(0)
        while self._lost_nodes and not self._loss:
            self._lost_nodes.pop().is_unrepaired = False

    def _do_released_holders_exist(self):
        digests = durability.list_required_digests(self)
        return all(
            any(pin.digest == digest for pin in self.clinics[name].pins)
            for (_, digest), holders in self.oracle.blob_holders.items()
            if digest in digests
            for name in holders
        )

    def _has_rejoined(self, node, before):
        after = node.get_witness_reply()
        return (
            node.service.context.link.joined_sequence is not None
            and after.is_voter
            and after.promised_epoch >= before.promised_epoch
            and after.position.first_index == 1
            and (after.position.last_epoch, after.position.last_index)
            >= (before.position.last_epoch, before.position.last_index)
        )

    def _find_tolerant_view(self):
        """Return the active coordinator's view if it reports nothing that forbids the loss of a domain."""
        if not (active := failover.find_active(self)):
            return None
        view = active.service.get_core().view
        members, domains = view.state.membership, view.state.domains
        is_tolerant = (
            len(members.names) == len(self.clinics)
            and not members.previous
            and not count_shortfall(list(map(domains.get_witness_domain, members.names)))
            and domains.available == set(DOMAINS)
            and not (view.list_under_replicated() or active.service.list_ledger_gaps())
            and durability.is_fully_replicated(self)
        )
        return view if is_tolerant else None

    def _is_calm(self):
        self.start_other_coordinator()
        return (
            all(node.is_running for node in self.list_nodes())
            and all(until <= self.world.now for until in self.world.blocked_until.values())
            and all(len(node.service.ledger.connections) == len(self.clinics) for node in self.coordinators)
        )

    def _wait_until(self, predicate, timeout_s=120.0):
        deadline = self.world.now + timeout_s
        while not predicate():
            assert self.world.now < deadline, (
                f"liveness: line {predicate.__code__.co_firstlineno} still waits"
            )
            self.advance_time(0.05)


def run_domain_schedule(seed: int) -> Counter[str]:
    """Return event counts. Any exception is a violation."""
    with run_nodes(seed, lambda directory: DomainSchedule(seed, directory)) as schedule:
        schedule.run_domain_faults()
        schedule.check_liveness()
    return schedule.oracle.counts + Counter(virtual_ms=round(1000 * schedule.world.now))
