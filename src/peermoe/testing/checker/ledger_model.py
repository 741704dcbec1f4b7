"""An independent model of the ledger, which reports each record that breaks a documented rule."""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import takewhile

from peermoe.testing.checker.history import Record
from peermoe.testing.checker.report import Report

SHARED = -1
_NAMED_EXPERTS = {"shared": SHARED, "frozen": -2}
MAX_MERGES_BEHIND = 8
MIGRATION_PROTOCOL = 4
# A merge that was planned while a remainder's holders were away need not add it.
MAX_SKIPPING_MERGES = 3


@dataclass
class Version:
    expert: int
    number: int
    lineage: int
    digest: str
    sequence: int
    parent: "Version | None" = field(default=None, repr=False)
    restored: "Version | None" = field(default=None, repr=False)  # set by a rollback
    coefficients: dict[str, float] = field(default_factory=dict)
    is_remainder_lost: bool = False  # no holder of its carried rounding error was left
    remainder_digest: str | None = None
    # The earlier rounding errors that its weights lack, and those that its merge has added.
    remainder_ids: frozenset[str] = frozenset()
    added_remainder_ids: frozenset[str] = frozenset()

    def iterate_ancestry(self) -> Iterator["Version"]:
        """Yield this version and those whose changes it has, newest first."""
        version: Version | None = self
        while version:
            yield version
            version = version.restored or version.parent


@dataclass
class Contribution:
    record: Record
    merged_version: Version | None = None


@dataclass
class Claim:
    """A record's statement that `holders` hold `digest`, valid until the record at `release_sequence`."""

    sequence: int
    digest: str
    holders: list[str]
    release_sequence: int | None = None


def get_expert(record: Record) -> int:
    return _NAMED_EXPERTS.get(record["expert"]) or int(record["expert"])


def get_identity(record: Record) -> tuple[str, int, int]:
    return record["clinic"], record["expert"], record["base_version"]


class LedgerModel:
    def __init__(self, report: Report) -> None:
        self.report = report
        self.records: list[Record] = []
        self.encoding = ""
        self.versions: dict[int, dict[int, Version]] = {}  # by expert and number, in commit order
        self.heads: dict[int, dict[int, Version]] = {}  # by expert and lineage
        self.closed_lineages: set[tuple[int, int]] = set()
        self.contributions: dict[str, Contribution] = {}
        self.unmerged: dict[str, Contribution] = {}
        self.identities: dict[tuple[str, int, int], Contribution] = {}
        self.claims: dict[int, Claim] = {}  # by sequence
        self.open_claims: dict[str | tuple[int, int], Claim] = {}  # by contribution or (expert, version)
        # By clinic: the sequence of each `clinic_joined`, and the heads of its lineages at that point.
        self.joins: dict[str, list[tuple[int, dict[int, int]]]] = defaultdict(list)
        self.open_round: Record | None = None
        # By expert: the norms of the latest contributions of trainers.
        self.trainer_norms: dict[int, deque[float]] = defaultdict(lambda: deque(maxlen=15))
        # By (expert, remainder id): the sequence of the merge that could not add it.
        self.deferred_remainders: dict[tuple[int, str], int] = {}
        self._round = 0
        self._is_converting = False
        self._protocol_version = MIGRATION_PROTOCOL
        self._sized_remainders: set[str] = set()
        self._assignments: dict[tuple[str, int], int] = {}  # the lineage by clinic and expert, once moved
        self._split_sources: dict[tuple[int, int], int] = {}

    @property
    def last_sequence(self) -> int:
        return int(self.records[-1]["sequence"]) if self.records else 0

    def get_open_heads(self, expert: int) -> list[Version]:
        heads = self.heads[expert].items()
        return [head for lineage, head in heads if (expert, lineage) not in self.closed_lineages]

    def list_overdue_remainders(
        self, cutoff_sequence: int, since_sequence: int = 0
    ) -> list[tuple[Version, str]]:
        """Return each open head's remainders, deferred up to `cutoff_sequence`, that merges have skipped.

        Only merges after `since_sequence` count as skipping one.
        """
        overdue = []
        for head in (head for expert in self.heads for head in self.get_open_heads(expert)):
            for key in ((head.expert, remainder_id) for remainder_id in sorted(head.remainder_ids)):
                first_sequence = max(since_sequence, self.deferred_remainders[key])
                later = takewhile(lambda item: item.sequence > first_sequence, head.iterate_ancestry())  # noqa: B023
                is_skipped = sum(bool(item.coefficients) for item in later) > MAX_SKIPPING_MERGES
                if self.deferred_remainders[key] <= cutoff_sequence and is_skipped:
                    overdue.append((head, key[1]))
        return overdue

    def get_lineage(self, clinic: str, expert: int) -> int:
        return self._assignments.get((clinic, expert), expert)

    def apply_record(self, record: Record) -> None:
        previous_sequence = self.last_sequence
        self.records.append(record)
        if len(self.records) > 1 and record["sequence"] != previous_sequence + 1:
            self._reject_record("ledger sequence_gap", f"follows record {previous_sequence}")
        if record["type"] != "version_rolled_back":
            self._is_converting = record["type"] == "model_replaced" and not record["release"]
        retired_ids = record.get("retired_contributions", ())
        match record["type"]:
            case "network_created":
                self._create_network(record)
            case "contribution_saved":
                self._save_contribution(record)
            case "version_committed":
                self._commit_version(record)
            case "version_rolled_back":
                if record.get("replaces_lost_head"):
                    self._reject_record("P1 head_lost", f"replaces version {record['parent_version']}")
                self._roll_back_version(record)
            case "holders_changed":
                self._change_holders(record)
            case "remainder_lost" if not record["remainder_id"]:
                for version in self.versions[get_expert(record)].values():
                    version.is_remainder_lost |= version.remainder_digest == record["digest"]
                self.report.counts["carried rounding errors that were lost"] += 1
            case "remainder_lost":
                self._reject_record("P1 remainder_lost", f"drops the blob {record['digest']}")
            case "contribution_lost":
                self._reject_record("P1 contribution_lost", f"retires {record['contribution_id']}")
                retired_ids = [record["contribution_id"]]
            case "epoch_started":
                self._start_epoch(record.get("protocol_version") or 0)
            case "lineage_split":
                self._split_sources[get_expert(record), record["lineage"]] = record["source"]
            case "lineage_closed":
                self._close_lineage(get_expert(record), record["lineage"])
            case "clinic_joined":
                self._join_clinic(record["clinic"])
            case "clinics_moved":
                moves = {(clinic, get_expert(record)): record["lineage"] for clinic in record["clinics"]}
                self._assignments.update(moves)
            case "round_opened":
                if self.open_round or record["round"] != self._round + 1:
                    self._reject_record(
                        "ledger round_order", f"opens round {record['round']} after {self._round}"
                    )
                self.open_round, self._round = record, record["round"]
            case "round_closed":
                self.open_round = None
        for contribution_id in retired_ids:
            self.unmerged.pop(contribution_id, None)
            self._release_claim(contribution_id)

    def _reject_record(self, rule: str, reason: str) -> None:
        self.report.add_violation(rule, f"record {self.last_sequence} ({self.records[-1]['type']}) {reason}")

    def _create_network(self, record: Record) -> None:
        self.encoding = record["encoding"]
        for key, digest in record["initial_digests"].items():
            expert = int(key)
            initial = Version(expert, 0, expert, digest, record["sequence"])
            self.versions[expert] = {0: initial}
            self.heads[expert] = {expert: initial}

    def _start_epoch(self, protocol_version: int) -> None:
        """The upgrade of a `lowrank` network lists each remainder with a size under its digest."""
        is_upgrade = self._protocol_version < MIGRATION_PROTOCOL <= protocol_version
        self._protocol_version = protocol_version
        for versions in self.versions.values() if is_upgrade and self.encoding == "lowrank" else ():
            for version in versions.values():
                if (digest := version.remainder_digest or "") in self._sized_remainders:
                    version.remainder_digest, version.remainder_ids = None, version.remainder_ids | {digest}
                    self.deferred_remainders[version.expert, digest] = self.last_sequence

    def _join_clinic(self, clinic: str) -> None:
        min_versions = {
            expert: heads[self.get_lineage(clinic, expert)].number for expert, heads in self.heads.items()
        }
        self.joins[clinic].append((self.last_sequence, min_versions))

    def _open_claim(self, key: str | tuple[int, int], record: Record, author: str | None = None) -> None:
        if len(set(record["holders"]) - {author}) < 2:
            self._reject_record("P1 too_few_holders", f"has holders {record['holders']} and author {author}")
        self._release_claim(key)
        claim = Claim(record["sequence"], record["digest"], record["holders"])
        self.claims[claim.sequence] = self.open_claims[key] = claim

    def _release_claim(self, key: str | tuple[int, int]) -> None:
        if claim := self.open_claims.pop(key, None):
            claim.release_sequence = self.last_sequence

    def _change_holders(self, record: Record) -> None:
        if contribution_id := record.get("contribution_id"):
            if contribution := self.unmerged.get(contribution_id):
                self._open_claim(contribution_id, record, contribution.record["clinic"])
            return
        # Lineages whose heads have equal weights share the blob.
        for head in self.get_open_heads(get_expert(record)):
            if head.digest == record["digest"] and (head.expert, head.number) in self.open_claims:
                self._open_claim((head.expert, head.number), record)

    def _close_lineage(self, expert: int, lineage: int) -> None:
        self.closed_lineages.add((expert, lineage))
        if head := self.heads[expert].get(lineage):
            self._release_claim((expert, head.number))

    def _save_contribution(self, record: Record) -> None:
        contribution_id, identity = record["contribution_id"], get_identity(record)
        if identity in self.identities or contribution_id in self.contributions:
            self._reject_record("P2 saved_twice", f"repeats identity {identity} or id {contribution_id}")
        if record["lineage"] != (lineage := self.get_lineage(record["clinic"], get_expert(record))):
            self._reject_record(
                "P4 wrong_lineage", f"is on lineage {record['lineage']}; its author is on {lineage}"
            )
        self._check_base(get_expert(record), record["lineage"], record["base_version"])
        contribution = Contribution(record)
        self.contributions[contribution_id] = self.unmerged[contribution_id] = contribution
        self.identities[identity] = contribution
        if "norm" in record and not record.get("is_external"):
            self.trainer_norms[get_expert(record)].append(record["norm"])
        self._open_claim(contribution_id, record, record["clinic"])

    def _check_base(self, expert: int, lineage: int, base_version: int) -> None:
        if (expert, lineage) in self.closed_lineages:
            self._reject_record("P4 closed_lineage", f"saves on closed lineage {lineage}")
        version, merge_count = self.heads[expert].get(lineage), 0
        while version and version.number > base_version and not version.restored:
            merge_count += bool(version.coefficients or version.added_remainder_ids)
            version = version.parent
        if version is None or version.number != base_version:
            self._reject_record("P4 invalid_base", f"has base {base_version}, not valid on lineage {lineage}")
        elif merge_count > MAX_MERGES_BEHIND:
            self._reject_record("P4 stale_base", f"has base {base_version}, {merge_count} merges behind")

    def _append_version(self, record: Record) -> Version:
        expert, number, lineage = get_expert(record), record["version"], record["lineage"]
        versions, heads = self.versions[expert], self.heads[expert]
        if number <= (highest := next(reversed(versions))):
            self._reject_record("P2 version_not_rising", f"numbers expert {expert} {number} after {highest}")
        head = heads.get(lineage)
        expected_parent = head or heads.get(self._split_sources.get((expert, lineage), int(lineage)))
        if expected_parent is None or expected_parent.number != record["parent_version"]:
            self._reject_record(
                "P4 fork", f"has parent {record['parent_version']}; the head is {expected_parent}"
            )
        parent = versions.get(record["parent_version"])
        version = Version(expert, number, lineage, record["digest"], record["sequence"], parent)
        version.remainder_digest = record.get("remainder_digest")
        if self._protocol_version < MIGRATION_PROTOCOL and record.get("remainder_size"):
            self._sized_remainders.add(record["remainder_digest"])
        versions[number] = heads[lineage] = version
        if head:
            self._release_claim((expert, head.number))
        # An empty version on top of the initial weights has no blob: every node derives it from the seed.
        if version.digest != versions[0].digest:
            self._open_claim((expert, number), record)
        if (expert, lineage) in self.closed_lineages:
            self._release_claim((expert, number))
        return version

    def _commit_version(self, record: Record) -> None:
        version = self._append_version(record)
        for entry in record["contributions"]:
            self._merge_contribution(version, entry["contribution_id"], entry["coefficient"])
        self._defer_remainders(version, record)
        is_empty = not (record["contributions"] or version.added_remainder_ids) and version.expert != SHARED
        if is_empty and version.parent and version.digest != version.parent.digest:
            self._reject_record("P2 unexplained_change", "lists no contribution but changes the digest")
        elif is_empty and version.parent:
            self._check_remainder(version, version.parent)

    def _check_remainder(self, version: Version, source: Version) -> None:
        # Release 0.1.0 dropped it.
        is_required = self._protocol_version and not source.is_remainder_lost
        if is_required and version.remainder_digest != source.remainder_digest:
            self._reject_record("P2 remainder_dropped", f"lacks the remainder of version {source.number}")

    def _defer_remainders(self, version: Version, record: Record) -> None:
        inherited_ids = version.parent.remainder_ids if version.parent else frozenset()
        version.added_remainder_ids = frozenset(added_ids := record.get("added_remainder_ids", ()))
        if len(version.added_remainder_ids & inherited_ids) < len(added_ids):
            self._reject_record(
                "P2 remainder_added_twice", f"adds {added_ids}; its parent lacks {set(inherited_ids)}"
            )
        version.remainder_ids = inherited_ids - version.added_remainder_ids
        # Only release 0.2 wrote the first field.
        for field_name, suffix in (("defers_remainder", ""), ("defers_parent_remainder", "-parent")):
            if record.get(field_name):
                version.remainder_ids |= {key := f"{version.number}{suffix}"}
                self.deferred_remainders[version.expert, key] = version.sequence

    def _merge_contribution(self, version: Version, contribution_id: str, coefficient: float) -> None:
        if not 0 < coefficient <= 1:
            self._reject_record("P2 coefficient_range", f"gives {contribution_id} coefficient {coefficient}")
        version.coefficients[contribution_id] = coefficient
        contribution = self.unmerged.pop(contribution_id, None)
        if contribution is None:
            rule = "P2 merged_twice" if contribution_id in self.contributions else "P1 merged_unsaved"
            self._reject_record(rule, f"lists {contribution_id}, which is not saved and unmerged")
            return
        saved = contribution.record
        if (saved["expert"], saved["lineage"]) != (version.expert, version.lineage):
            self._reject_record("P4 wrong_lineage", f"lists {contribution_id} of lineage {saved['lineage']}")
        contribution.merged_version = version
        self._release_claim(contribution_id)

    def _roll_back_version(self, record: Record) -> None:
        version = self._append_version(record)
        if record.get("replaces_model") and self._is_converting:
            # Converted weights start a new ancestry.
            version.parent = None
            if any(item.record["lineage"] == version.lineage for item in self.unmerged.values()):
                self._reject_record("P1 contribution_lost", "converts a lineage with unmerged contributions")
            return
        version.restored = self.versions[version.expert].get(record["restored_version"])
        if version.restored is None or version.restored.digest != version.digest:
            self._reject_record(
                "P4 rollback_digest", f"lacks the digest of version {record['restored_version']}"
            )
        else:
            version.remainder_ids = version.restored.remainder_ids
            self._check_remainder(version, version.restored)


def replay_records(records: Iterable[Record]) -> LedgerModel:
    """The result's `report` has the violations."""
    ledger = LedgerModel(Report())
    for record in records:
        ledger.apply_record(record)
    return ledger
