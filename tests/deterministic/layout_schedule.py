"""A masked system schedule on one of several domain layouts, with overlapping outages and peer partitions."""

from collections import Counter

from msgspec.structs import replace

from tests.deterministic import failover
from tests.deterministic.system_schedule import SystemSchedule, run_nodes

# Each letter is a clinic's domain, and a capital is inbound. "+" is an undeclared inbound clinic.
LAYOUTS = {
    "three": "NSWNSWnsw",
    "mixed": "N++N+++nn",
    "two": "NSNSNSnsn",
    "storage": "NSWnswnsw",
    # The west becomes inbound during the faults.
    "growing": "NSwNSwnsw",
}
_FAULT_NAMES = (
    "cut_off_domain",
    "pause_node",
    "crash_coordinator",
    "read_replica_count",
    "submit_contribution",
)
_CHECK_INTERVAL_S = 0.1
# From the failure of a domain until the others have merged what they have trained since.
_MAX_STALL_S, _DETECTION_S = 90.0, 5.0


class LayoutSchedule(SystemSchedule):
    CLINIC_COUNTS = (9,)

    def __init__(self, seed, directory):
        super().__init__(seed, directory, variant="masked")
        self.layout = list(LAYOUTS)[seed % len(LAYOUTS)]
        # The first nodes host the witnesses, so that most outages leave a majority.
        witnesses = [node.config.witness for node in self.clinics.values() if node.config.witness]
        for node, letter in zip(self.clinics.values(), LAYOUTS[self.layout], strict=True):
            node.config = replace(
                node.config,
                domain=letter.lower() if letter.isalpha() else None,
                listen_address=None if letter.islower() else f"{node.name}:1",
                witness=witnesses.pop() if witnesses else None,
            )

    def run_layout_faults(self):
        names = ["stop_domain", "pause_domains_in_turn", *self.random.sample(_FAULT_NAMES, 2)]
        names += ["open_domain"] * (self.layout == "growing")
        for _ in range(2):
            self.run_faults(names, started_at=self.world.now)
            self.check_liveness()
        if self.layout in ("three", "mixed", "storage"):
            self._check_training_without_domain()

    def _choose_domain(self):
        """Return the nodes of one domain, often of that which has just taken a protocol step."""
        first = self.choose_node(self.clinics.values())
        domain = first.config.domain
        return [
            node
            for node in self.clinics.values()
            if node is first or (domain and node.config.domain == domain)
        ]

    def _draw_outage_s(self):
        return self.random.choice((self.draw_duration(), self.random.uniform(5, 15)))

    def stop_domain(self):
        """All of its nodes, or only the inbound ones, pause or lose power. Their disks stay."""
        nodes, duration_s, is_pause = self._choose_domain(), self._draw_outage_s(), self.random.random() < 0.5
        if self.random.random() < 0.5:
            nodes = [
                node for node in nodes if node.config.listen_address and not node.config.witness
            ] or nodes
        for node in nodes:
            if is_pause:
                node.process.pause(duration_s)
            else:
                node.start_process(node.stop_process(self.random.choice((0, 3))), duration_s)
        return f"{[node.name for node in nodes]} for {duration_s:.2f} s"

    def pause_domains_in_turn(self):
        """The first one resumes first, with uploads whose authors have failed since."""
        self.wait_for_step("put_blobs")
        paused = []
        for duration_s in (self.random.uniform(3, 6), self.random.uniform(8, 12)):
            self._active_clinic = None
            for node in self._choose_domain():
                node.process.pause(duration_s)
                paused.append(node.name)
            self.advance_time(self.random.uniform(0, 0.8))
        self.advance_time(self.random.uniform(0, 12))
        return paused

    def cut_off_domain(self):
        """It still reaches the coordinators."""
        names, duration_s = [node.name for node in self._choose_domain()], self._draw_outage_s()
        self._cut_links(names, duration_s)
        return f"{names} for {duration_s:.2f} s"

    def _cut_links(self, names, duration_s):
        for name in names:
            for other in sorted(self.clinics.keys() - set(names)):
                for pair in ((name, other), (other, name)):
                    self.world.blocked_until[pair] = self.world.now + duration_s

    def open_domain(self):
        """The west's first inbound node starts while the south's are away."""
        node = self.clinics["clinic-2"]
        deadline = self.world.now + 5
        while not node.config.listen_address and not self.oracle.pending and self.world.now < deadline:
            self.advance_time(0.01)
        if node.config.listen_address or not self.oracle.pending:
            return None
        for name in ("clinic-1", "clinic-4"):
            self.clinics[name].process.pause(self.random.uniform(8, 20))
        node.config = replace(node.config, listen_address=f"{node.name}:1")
        node.start_process(node.stop_process(), self.random.uniform(0, 6))
        return node.name

    def advance_time(self, duration_s):
        deadline = self.world.now + duration_s
        while True:
            super().advance_time(min(max(deadline - self.world.now, 0), _CHECK_INTERVAL_S))
            self._check_status()
            if self.world.now >= deadline:
                return

    def _check_status(self):
        """Status lists each save that the clinics which it considers live do not protect."""
        if not (self.oracle.pending and (active := failover.find_active(self))):
            return
        view = active.service.get_core().view
        if view.state.sequence != len(self.oracle.records):
            return
        live, listed = (
            [node for name, node in self.clinics.items() if view.is_live(name)],
            view.list_under_replicated(),
        )
        for identity, (saved, _) in self.oracle.pending.items():
            if not self.oracle.survives_one_loss(live, saved):
                assert identity in listed, f"P6: status does not list the exposed {identity}"
                self.oracle.counts["exposed_saves"] += 1

    def _check_training_without_domain(self):
        nodes, first_sequence = self._choose_domain(), len(self.oracle.records)
        names, deadline = [node.name for node in nodes], self.world.now + _MAX_STALL_S
        if is_cut_off := self.random.random() < 0.5:
            self._cut_links(names, _MAX_STALL_S)
        else:
            for node in nodes:
                node.process.pause(_MAX_STALL_S)
        self.trace.append(f"{self.world.now:.3f} s, sequence {first_sequence}: {names} away, {is_cut_off=}")
        self.advance_time(_DETECTION_S)
        # Earlier saves do not count. Cohorts of three with an absent member slow the others down.
        min_count = self.oracle.counts["merged_contributions"] + len(self.oracle.pending) + len(self.clinics)
        while self.oracle.counts["merged_contributions"] < min_count:
            assert self.world.now < deadline, "liveness: training has stopped while one domain is away"
            self.advance_time(0.5)
        self.oracle.counts["trained_without_domain"] += 1


def run_layout_schedule(seed: int) -> Counter[str]:
    """Return event counts. Any exception is a violation."""
    with run_nodes(seed, lambda directory: LayoutSchedule(seed, directory)) as schedule:
        schedule.run_layout_faults()
    return schedule.oracle.counts + Counter(virtual_ms=round(1000 * schedule.world.now))
