"""Everything that code outside the core may read of it."""

from collections import Counter
from collections.abc import Iterable, Set
from typing import NamedTuple

from peermoe.config import RoundConfig
from peermoe.coordinator.core.cohorts import count_users, find_largest_lineages
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.promotions import describe_approval, describe_release
from peermoe.coordinator.core.releases import count_kept_checkpoints, list_expiring_checkpoints
from peermoe.coordinator.core.replicas import ReplicaIndex
from peermoe.coordinator.core.scheduler import Scheduler
from peermoe.coordinator.core.stragglers import StragglerTimer
from peermoe.errors import RefusalError
from peermoe.ledger.records import MAX_STALENESS, format_expert
from peermoe.ledger.state import LedgerState
from peermoe.model.protocol import SHARED
from peermoe.protocol.byte_limits import compute_clinic_allowance
from peermoe.protocol.control import AdoptModel, Health, ReleaseContents, SharedHeads
from peermoe.protocol.reports import ClinicView, CohortView, FleetView, LineageView
from peermoe.transport.endpoint import Peer


class Progress(NamedTuple):
    round: int = 0
    sequence: int = 0
    run_round_count: int = 0
    phase: str = "waiting"

    @property
    def is_round_unserved(self) -> bool:
        return self.phase in ("saving", "merging", "serving")


class RoundView(NamedTuple):
    """The round that is open in this epoch. The deadlines are monotonic times."""

    number: int
    opened_at_unix: float
    elapsed_s: float
    seal_deadline: float
    merge_deadline: float
    is_extended: bool


def has_surplus_checkpoints(state: LedgerState, retention_days: int) -> bool:
    return len(list_expiring_checkpoints(state)) > count_kept_checkpoints(retention_days)


class CoreView:
    """As of the latest event, so ahead of the ledger: nothing may be shown before the next commit."""

    def __init__(
        self, context: Context, config: RoundConfig, scheduler: Scheduler, replicas: ReplicaIndex
    ) -> None:
        self.state = context.state
        self._context = context
        self._fleet = context.fleet
        self._config = config
        self._scheduler = scheduler
        self._replicas = replicas
        self._clinic_allowance_bytes = compute_clinic_allowance(self.state.genesis)

    @property
    def deadline_s(self) -> float:
        return self._scheduler.deadline_s

    @property
    def period_s(self) -> float:
        """The longest time from one round's opening to the next's, if it meets its deadline."""
        return max(self._config.interval_s, self._scheduler.deadline_s)

    @property
    def wall_clock_offset(self) -> float:
        return self._scheduler.wall_clock_offset

    @property
    def wait_reason(self) -> str:
        return self._scheduler.detail

    @property
    def member_count(self) -> int:
        return len(self._fleet.members)

    @property
    def problem_counts(self) -> Counter[str]:
        """Of this epoch."""
        return self._fleet.problem_counts

    @property
    def shared_sample(self) -> Set[str]:
        """Empty once the round no longer waits for the shared parts."""
        return self._scheduler.shared_sample

    @property
    def clinic_count(self) -> int:
        """Those that count for the byte allowance."""
        return max(
            len(self.state.joined_sequences) - len(self.state.domains.storage_peers),
            self._config.minimum_clinics,
        )

    @property
    def allowance_bytes(self) -> int:
        return int(self.clinic_count * self._clinic_allowance_bytes)

    def get_progress(self) -> Progress:
        state, scheduler = self.state, self._scheduler
        return Progress(
            state.round_number, state.sequence, scheduler.count_run_rounds(), scheduler.get_phase()
        )

    def get_round(self) -> RoundView | None:
        if (current := self._scheduler.round) is None:
            return None
        return RoundView(
            current.number,
            current.record.opened_at,
            current.elapsed_s,
            current.seal_deadline,
            current.merge_deadline,
            current.is_extended,
        )

    def is_delivering(self) -> bool:
        return self._scheduler.round is not None and self._scheduler.round.is_delivering()

    def is_at_peak(self) -> bool:
        return self._scheduler.is_at_peak()

    def count_contributions(self) -> tuple[int, int]:
        """Return the open round's expected and saved contributions."""
        return self._scheduler.round.count_contributions() if self._scheduler.round else (0, 0)

    def list_author_warnings(self) -> list[str]:
        warning = self.state.genesis.is_masked and self._context.authors.describe_shortage()
        return [warning] if warning else []

    def count_live_clinics(self) -> tuple[int, int]:
        """Return the number of live clinics, and of those that are inbound."""
        fleet = self._fleet
        return len(fleet.members) - len(fleet.absent_names), len(fleet.inbound_names - fleet.absent_names)

    def is_live(self, clinic: str) -> bool:
        return self._fleet.is_live(clinic)

    def is_awaited(self, clinic: str) -> bool:
        return self._scheduler.round is not None and self._scheduler.round.is_awaited(clinic)

    def has_unsaved_work(self, clinic: str) -> bool:
        return self._scheduler.round is not None and self._scheduler.round.has_unsaved_work(clinic)

    def list_urgent_clinics(self) -> set[str]:
        return self._scheduler.list_urgent_clinics()

    def list_stragglers(self) -> set[str]:
        return self._scheduler.round.list_stragglers() if self._scheduler.round else set()

    def list_needed_relays(self) -> Set[str]:
        """Empty unless the round's merges are being served, or soon will be."""
        current = self._scheduler.round
        if current is None or current.are_most_saving() or self._scheduler.get_phase() == "closing":
            return set()
        return self._context.heads.tree.relays

    def create_straggler_timer(self) -> StragglerTimer:
        assert self._scheduler.round
        return self._scheduler.round.create_timer()

    def list_unmaskers(self) -> list[str]:
        return list(self._scheduler.unmasking_keys)

    def list_shared_sources(self) -> list[str]:
        """Return the live clinics, those likeliest to have the shared head first."""
        holders = self.state.get_head(SHARED).holders
        live = sorted(
            (member for member in self._fleet.members.values() if member.is_live),
            key=lambda item: (item.name not in holders, not item.has_initial_weights),
        )
        return [member.name for member in live]

    def is_shared_head_isolated(self) -> bool:
        """Whether a holder is cut off from its peers. In a small network the other may be too, unlisted."""
        return not self._fleet.isolated_names.isdisjoint(self.state.get_head(SHARED).holders)

    def list_under_replicated(self) -> list[str]:
        return self._replicas.list_under_replicated()

    def list_lost(self) -> list[str]:
        return self._replicas.list_lost()

    def list_destroyed(self) -> list[str]:
        return self._replicas.list_destroyed()

    def find_lost_releases(self) -> set[str]:
        lost = self._replicas.find_lost_versions()
        return {
            name
            for name, release in self.state.releases.by_name.items()
            if any((item.expert, item.digest) in lost for item in release.lineages)
        }

    def list_holders(self) -> set[str]:
        return self._replicas.list_holders()

    def list_accepting_holders(self) -> list[str]:
        return list(filter(self._fleet.can_accept, self._fleet.inbound_names))

    def list_peers(self, names: Iterable[str]) -> list[Peer]:
        return self._context.fleet.list_peers(names)

    def is_reachable(self, clinic: str) -> bool:
        return self._fleet.is_reachable(clinic)

    def has_capacity(self, clinic: str) -> bool:
        """Whether it has declared one."""
        return clinic in self._fleet.capacities

    def list_version_digests(self, expert: int) -> list[str]:
        """Return those of the blobs of the expert's retained and released versions."""
        is_known = expert in self.state.versions
        return list(filter(None, self._context.holdings.list_retained_digests(expert))) if is_known else []

    def list_shared_heads(self, clinic: str) -> SharedHeads:
        largest, are_sizes_known = find_largest_lineages(self._context)
        heads = [self._context.heads.describe_head(lineage) for lineage in largest]
        return SharedHeads(heads, self.state.list_head_numbers(clinic), are_sizes_known)

    def describe_model(self, clinic: str) -> AdoptModel:
        return AdoptModel(self.state.genesis, describe_approval(self.state, clinic))

    def describe_release(self, name: str, clinic: str) -> ReleaseContents:
        return describe_release(self._context, name, clinic)

    def describe_fleet(self) -> FleetView:
        state, user_counts = self.state, count_users(self._context)
        lost = self._replicas.find_lost_versions()
        lineages = [
            LineageView(
                expert=format_expert(chain.expert),
                lineage=lineage,
                version=state.get_head(lineage).number,
                digest=state.get_head(lineage).digest,
                holders=state.get_head(lineage).holders,
                user_count=user_counts[lineage],
                unmerged_count=len(chain.pending),
                oldest_retained_round=self._find_oldest_round(lineage, lost),
            )
            for lineage, chain in state.lineages.items()
        ]
        return FleetView(
            clinics=[self._describe_clinic(name) for name in sorted(state.keys.get("clinic", ()))],
            lineages=lineages,
            under_replicated=self.list_under_replicated(),
            lost=self.list_lost(),
            problem_counts=dict(self._fleet.problem_counts),
        )

    def _find_oldest_round(self, lineage: int, lost: Set[tuple[int, str]]) -> int:
        """Return the round from which on a rollback can restore every round."""
        expert = self.state.lineages[lineage].expert
        *earlier, oldest = self.state.list_retained_versions(lineage)
        while earlier and (expert, earlier[-1].digest) not in lost:
            oldest = earlier.pop()
        return max(oldest.round, self.state.min_rollback_round)

    def list_health(self) -> dict[str, Health | None]:
        members = self._fleet.members
        return {
            name: members[name].health if name in members else None for name in self.state.joined_sequences
        }

    def count_lineage_users(self) -> dict[int, int]:
        """Empty from the start of an epoch until its first round."""
        return dict(count_users(self._context))

    def map_used_experts(self) -> dict[str, Set[int]]:
        return {name: member.usage.keys() | member.followed for name, member in self._fleet.members.items()}

    def map_absences(self) -> dict[str, float]:
        """Map each enrolled clinic that is not live to the seconds for which this process has missed it."""
        absent = (name for name in self.state.keys.get("clinic", ()) if not self._fleet.is_live(name))
        return {name: self._fleet.get_absence_s(name) for name in absent}

    def map_absent_witness_hosts(self) -> dict[str, float]:
        """Map each witness whose clinic is not live to the monotonic time at which that began."""
        absent = (self._fleet.members[name] for name in self._fleet.absent_names & self._fleet.members.keys())
        return {
            member.health.witness: member.absent_since
            for member in absent
            if member.health and member.health.witness and member.name in self.state.joined_sequences
        }

    def describe_member(
        self, name: str, remembered_experts: Iterable[int] = ()
    ) -> tuple[ClinicView, list[CohortView]]:
        """Return the clinic's state, and its cohort for each expert that it uses or, if unknown, used."""
        if name not in self.state.keys.get("clinic", ()):
            raise RefusalError("unknown_node", f"no clinic is named {name[:64]!r}")
        member, user_counts = self._fleet.members.get(name), count_users(self._context)
        experts = sorted((member and member.usage.keys() | member.followed) or remembered_experts)
        lineages = {expert: self.state.get_lineage(name, expert) for expert in experts}
        return self._describe_clinic(name), [
            CohortView(expert=expert, lineage=lineage, user_count=user_counts[lineage])
            for expert, lineage in lineages.items()
        ]

    def _describe_clinic(self, name: str) -> ClinicView:
        member = self._fleet.members.get(name)
        if member is None or not member.is_connected:
            state = "disconnected" if name in self.state.joined_sequences else "never_connected"
        else:
            state = "unresponsive" if not member.is_live else "leaving" if member.is_leaving else "live"
        problem_round, problem = member.last_problem if member and member.last_problem else (None, None)
        round_number = self.state.round_number
        is_storage = name in self.state.domains.storage_peers
        lag = round_number - member.current_round if member and member.is_live and not is_storage else 0
        if lag > MAX_STALENESS and (problem_round or 0) < round_number - 1:
            problem_round = round_number
            problem = f"behind: it has not served a current model for {lag} rounds"
        health = member.health if member else None
        promoted = None if is_storage else self.state.promotions.get_promotion(name)
        adoption = self.state.promotions.adoptions.get(name)
        served = adoption.promotion if adoption else None
        if member and member.lost_approval:
            problem_round, problem = round_number, member.lost_approval
        # Only `promote --clinic` renumbers an adoption, and it lists the clinic in `by_clinic`.
        is_version_known = served == promoted and name not in self.state.promotions.by_clinic
        if member and member.is_connected and member.served_promotion != served:
            served = None
        elif (
            member and (reported := member.served_promotion) and served and reported.release == served.release
        ):
            # The coordinator itself records the adoption of a renumbered promotion.
            served, is_version_known = reported, True
        return ClinicView(
            name=name,
            state=state,
            absent_s=None if self._fleet.is_live(name) else round(self._fleet.get_absence_s(name), 1),
            inbound=bool(member and member.peer),
            domain=self.state.domains.by_clinic.get(name),
            role="storage" if is_storage else "clinic",
            uplink_mbps=member.uplink_mbps if member else None,
            downlink_mbps=member.downlink_mbps if member else None,
            held_blob_count=len(self._context.holdings.pins_by_clinic.get(name, ())),
            promoted_release=promoted.release if promoted else None,
            promoted_version=promoted.version if promoted else None,
            served_release=served.release if served else None,
            served_version=served.version if served and is_version_known else None,
            last_problem=problem,
            last_problem_round=problem_round,
            export_problem=health.export_problem if health else None,
            incompatible_columns=health.incompatible_columns if health else (),
            software_version=health.software_version if health else None,
        )
