"""The schedule's actions and rules for `under_replicated_count`, repair, releases and rollbacks."""

import contextlib

import numpy as np

from peermoe.coordinator.core import events
from peermoe.errors import RefusalError
from peermoe.ledger import records
from peermoe.model.mean_aggregator import MeanAggregator
from peermoe.model.protocol import SHARED
from tests.deterministic.failover import find_active
from tests.deterministic.oracle import get_blob_digest


def _list_retained(schedule):
    """Return the records of the versions after version 0 that a rollback may restore."""
    retained = []
    for lineage, chain in schedule.oracle.chains.items():
        merge_count = 0
        for index, version in reversed(list(enumerate(chain))):
            if merge_count > schedule.genesis.retained_versions:
                break
            retained.append(version)
            if getattr(version, "replaces_model", False):
                break
            if isinstance(version, records.VersionRolledBack):
                initial_digest = schedule.genesis.initial_digests[version.expert]
                merge_count += version.digest != (chain[index - 1].digest if index else initial_digest)
            else:
                merge_count += bool(version.contributions) or lineage == SHARED
    released = (head for heads, _ in schedule.observer.releases.values() for head in heads.values())
    return [*retained, *filter(None, released)]


def _list_digests(schedule, version):
    """Return the blobs that a merge on `version` needs."""
    if not version.holders:
        # The oracle accepts that only for seeded initial weights.
        return []
    digests = [get_blob_digest(version), version.remainder_digest]
    return [*filter(None, digests), *schedule.oracle.list_deferred_remainders(version)]


class ReleaseModel:
    """The releases that the acknowledged records define."""

    def __init__(self):
        # name -> the heads' records by lineage, and the lineages by (clinic, expert)
        self.releases = {}
        self._heads, self._assignments = {}, {}
        self._has_conversions = False

    def apply_record(self, record):
        match record:
            case records.VersionCommitted() | records.VersionRolledBack():
                self._heads[record.lineage] = record
            case records.LineageClosed():
                del self._heads[record.lineage]
            case records.ClinicsMoved():
                self._assignments |= {(clinic, record.expert): record.lineage for clinic in record.clinics}
            case records.ReleaseCreated():
                self.releases[record.name] = dict(self._heads), dict(self._assignments)
                if self._has_conversions:
                    self._share_equal_weights(record)
            case records.ModelReplaced():
                self._has_conversions = True
            case records.ReleaseDeleted():
                del self.releases[record.name]

    def _share_equal_weights(self, record):
        """A conversion stores equal weights in another blob. All releases then keep one of the two."""
        all_heads = [heads for heads, _ in self.releases.values()]
        for head in self._heads.values():
            entries = [
                (heads, lineage)
                for heads in all_heads
                for lineage, other in heads.items()
                if (other.expert, other.digest) == (head.expert, head.digest)
            ]
            kept = entries[0][0][entries[0][1]] if head.digest in record.kept_digests else head
            for heads, lineage in entries:
                heads[lineage] = kept


def list_required_digests(schedule):
    """Return the blobs of the heads and of the releases."""
    heads = [chain[-1] for chain in schedule.oracle.chains.values() if chain]
    heads += [head for released, _ in schedule.observer.releases.values() for head in released.values()]
    return {digest for head in heads for digest in _list_digests(schedule, head)}


def check_releases_held(schedule):
    held = {pin.digest for node in schedule.clinics.values() for pin in node.pins}
    for name, (heads, _) in schedule.observer.releases.items():
        assert all(held.issuperset(_list_digests(schedule, head)) for head in heads.values()), (
            f"P1: a version of {name} has no copy left"
        )
    for chain in filter(None, schedule.oracle.chains.values()):
        assert held.issuperset(_list_digests(schedule, chain[-1])), f"P1: a remainder of {chain[-1]} is lost"


def control_releases(schedule):
    """Create or delete a release, or roll back to one."""
    name = schedule.random.choice(("first", "second"))
    if name not in schedule.observer.releases:
        event = events.ReleaseRequested(name)
    elif schedule.random.random() < 0.15:
        event = events.ReleaseDeletionRequested(name)
    else:
        event = events.RollbackRequested(name, 1.0)
    return event if schedule.call_coordinator(event) else None


def _check_restored_release(schedule, name):
    """Every clinic has the weights that it had in the release."""
    oracle = schedule.oracle
    if name not in (releases := schedule.observer.releases):
        return
    heads, assignments = releases[name]
    oracle.counts["restored_releases"] += 1
    for clinic in schedule.clinics.keys() - oracle.revoked:
        for expert, initial_digest in schedule.genesis.initial_digests.items():
            head = heads.get(assignments.get((clinic, expert), expert))
            digest = oracle.get_head(oracle.assignments.get((clinic, expert), expert))[1]
            assert digest == (head.digest if head else initial_digest), (
                f"{clinic} lacks expert {expert} of {name}"
            )


def _list_deficits(schedule, nodes):
    """Name each unmerged contribution and retained version that `nodes` have in fewer than two domains."""
    nodes = [node for node in nodes if node.name not in schedule.oracle.revoked]
    digests = {node.name: {pin.digest for pin in node.pins} for node in nodes}
    count_domains = schedule.oracle.privacy.domains.count_domains
    return {
        identity
        for identity, (saved, _) in schedule.oracle.pending.items()
        if not schedule.oracle.survives_one_loss(nodes, saved)
    } | {
        f"version {version.version} of expert {version.expert}"
        for version in _list_retained(schedule)
        for digest in _list_digests(schedule, version)
        if count_domains(name for name, held in digests.items() if digest in held) < 2
    }


def is_fully_replicated(schedule):
    return schedule.oracle.is_fully_replicated() and not _list_deficits(schedule, schedule.clinics.values())


def read_replica_count(schedule):
    """Read the count, often just after a holder has stopped in a way that the coordinator cannot see."""
    holder = schedule.choose_node(schedule.clinics.values())
    match fault := schedule.random.choice(("nothing", "pause", "power loss")):
        case "pause":
            holder.process.pause(schedule.draw_duration())
        case "power loss":
            holder.start_process(holder.stop_process(notice_s=3), schedule.draw_duration())
    _start_count_check(schedule)
    return f"after {fault} at {holder.name}"


def wipe_clinics_in_turn(schedule):
    """No version expires in a pause, so each loss relies on the repair of the one before it."""
    if not schedule.call_coordinator(events.PauseRequested(True)):
        return None
    names = []
    for _ in range(40):
        names += filter(None, [len(names) < 3 and schedule.lose_disk(is_empty=True)])
        schedule.advance_time(0.2)
        _start_count_check(schedule)
    while not (node := find_active(schedule)) or node.service.get_core().view.state.is_paused:
        schedule.call_coordinator(events.PauseRequested(False))
        schedule.advance_time(0.2)
    return names


def _start_count_check(schedule):
    world, oracle = schedule.world, schedule.oracle
    coordinator = next((node for node in schedule.coordinators if node.is_running), None)
    if coordinator is None:
        return
    # Not the nodes that run now: one that resumes or rejoins during the read may confirm its copies.
    resume_times = {node: node.process.paused_until for node in schedule.clinics.values()}
    deficits_by_resume_time = {
        limit: _list_deficits(schedule, [node for node in resume_times if resume_times[node] <= limit])
        for limit in {world.now, *(time for time in resume_times.values() if time > world.now)}
    }
    earlier_records = list(oracle.records.values())

    async def check_count():
        with contextlib.suppress(RefusalError):
            epoch = coordinator.service.get_core().view.state.epoch
            subjects = await coordinator.service.list_under_replicated()
            assert not _has_later_epoch(earlier_records, epoch), "a replaced coordinator reports its count"
            # A coordinator that is superseded during the read cannot know of later records.
            if subjects or _has_later_epoch(oracle.records.values(), epoch):
                return
            oracle.counts["zero_replica_counts"] += 1
            limit = max(limit for limit in deficits_by_resume_time if limit <= world.now)
            running = [node for node in resume_times if resume_times[node] <= world.now]
            deficits = deficits_by_resume_time[limit] & _list_deficits(schedule, running)
            assert not deficits, (
                f"P1: the count is 0, but {sorted(deficits)} lack running holders in two domains"
            )

    coordinator.process.run_function(coordinator.process.create_task, check_count()).add_done_callback(
        lambda task: task.cancelled() or task.exception() is None or world.errors.append(task.exception())
    )


def _has_later_epoch(ledger_records, epoch):
    return any(isinstance(item, records.EpochStarted) and item.epoch > epoch for item in ledger_records)


class StatefulAggregator(MeanAggregator):
    """Stands for one with momentum, which is valid only on the weights that its last step produced."""

    last_result = None

    def apply_sums(self, round_number, shared, summaries, sums):
        for name, tensor in (self.last_result or {}).items():
            assert np.array_equal(tensor, shared[name]), "the aggregator has the state of a reverted step"
        self.last_result = super().apply_sums(round_number, shared, summaries, sums)
        return self.last_result


def check_rollbacks(schedule, new_records, earlier_ids):
    """Nothing that was computed before a rollback may take effect after it."""
    if rollbacks := [record for record in new_records if isinstance(record, records.VersionRolledBack)]:
        if not any(isinstance(record, records.VersionCommitted) for record in new_records):
            _check_restored_release(schedule, rollbacks[-1].release)
        unretired_ids = earlier_ids & schedule.oracle.pending.keys()
        assert not unretired_ids, f"{sorted(unretired_ids)} are still unmerged after a rollback"
