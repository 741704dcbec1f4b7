"""Extends the oracle's model of the ledger with pauses, rounds, releases, promotions and membership."""

import math
from typing import NamedTuple

from peermoe.ledger import records
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import Heads
from tests.deterministic.oracle import Oracle


class LedgerFacts(NamedTuple):
    """What an operator's command can change, as of one record."""

    is_paused: bool
    round: int
    releases: frozenset
    revoked: frozenset


class Promotion(NamedTuple):
    version: int
    release: str
    # (clinic, expert) -> the digest of its weights in the release
    digests: dict


class OperatorOracle(Oracle):
    def __init__(self, genesis, nodes, blobs, rounds, get_time):
        super().__init__(genesis, nodes, blobs)
        self.facts = [LedgerFacts(False, 0, frozenset(), frozenset())]
        self.requested_rounds, self.joined_names = set(), set()
        # clinic -> its promotions, oldest first; when the first was committed; when it first adopted one
        self.promotions = {name: [] for name in nodes}
        self.promoted_at, self.adopted_at = {}, {}
        # clinic -> expert -> the last rollback that the clinic has been told of, and that head's digest
        self.announced_rollbacks = {name: {} for name in nodes}
        # Called with each record, before it changes this model.
        self.on_record = lambda _: None
        # The releases whose deletion the operator has requested.
        self.requested_deletions, self.requested_restorations = set(), set()
        self._rounds, self._get_time = rounds, get_time
        # The shared parts' last rollback, and when a rollback was committed if no round has opened since.
        self._min_shared_version, self._rolled_back_at = 0, math.inf
        self._min_checkpoint_count = 0
        self._is_paused, self._opened = False, None
        # name -> `Promotion.digests`
        self._releases = {}
        self.enrolled_keys, self.revoked_keys = set(), set()
        # The release that is promoted for all clinics, and those of them that no later promotion has named.
        self._general_release, self._general_names = None, set()
        # The sequences of each round's close, and of each (expert, version).
        self._closing_sequences, self._version_sequences = {0: 1}, {}

    def check_message(self, clinic, message):
        super().check_message(clinic, message)
        for head in message.heads if isinstance(message, Heads) else ():
            # The root lineage gets the lowest number of a rollback.
            announced = self.announced_rollbacks[clinic]
            for version in self.chains[head.expert]:
                is_rollback = isinstance(version, records.VersionRolledBack) and not version.replaces_model
                if is_rollback and announced.get(head.expert, (0,))[0] < version.version <= head.version:
                    announced[head.expert] = version.version, head.digest

    def get_weights(self, expert, version):
        assert (expert, version) in self._digests, f"P4: expert {expert} has no version {version}"
        return self._blobs[self._digests[expert, version]]

    def check_round_restored(self, round_number, sequence):
        """The rollback at `sequence` has the weights that its lineage had when `round_number` closed."""
        record, closed_at = self.records[sequence], self._closing_sequences.get(round_number, sequence)
        earlier = [
            version.digest
            for version in self.chains.get(record.lineage, ())
            if self._version_sequences[version.expert, version.version] < min(closed_at, sequence)
        ]
        if record.lineage in self.chains:
            expected = earlier[-1] if earlier else self._digests[record.expert, 0]
            assert record.digest == expected, f"{record} does not restore round {round_number}"

    def _check_paused_record(self, record, previous):
        """An empty version that moves no clinic only renumbers a head, and changes nobody's weights."""
        if isinstance(record, records.VersionCommitted):
            is_empty = record.digest == self._digests[record.expert, record.parent_version]
            assert is_empty and not record.contributions, f"{record} during a pause"
        is_move = isinstance(record, records.ClinicsMoved) and isinstance(previous, records.VersionCommitted)
        assert not is_move, f"{record} during a pause"

    def _apply_record(self, record):
        self.on_record(record)
        super()._apply_record(record)
        sequence = len(self.records)
        if self._is_paused and self.round == self.facts[-1].round:
            self._check_paused_record(record, self.records[sequence - 1])
        match record:
            case records.TrainingPaused() | records.TrainingResumed():
                self._is_paused = isinstance(record, records.TrainingPaused)
            case records.RoundOpened():
                self._check_opening(record)
            case records.RoundClosed():
                self._closing_sequences[record.round] = sequence
                kept_count = self._rounds.checkpoint_days + bool(self._rounds.checkpoint_days)
                self._min_checkpoint_count = min(kept_count, self._count_checkpoints())
            case records.VersionCommitted() | records.VersionRolledBack():
                self._version_sequences[record.expert, record.version] = sequence
            case records.ReleaseCreated():
                self._releases[record.name] = {
                    (name, expert): self.get_head(self.assignments.get((name, expert), expert))[1]
                    for name in self._nodes
                    for expert in self._genesis.initial_digests
                }
            case records.ReleaseDeleted():
                promoted = {items[-1].release for items in self.promotions.values() if items}
                assert record.name not in promoted, f"the promoted release {record.name} is deleted"
                del self._releases[record.name]
                # A waiting rollback defers the expiry, so the last round may have counted this checkpoint.
                min_count = self._min_checkpoint_count - (record.name in self.requested_restorations)
                is_due = record.name in self.requested_deletions or self._count_checkpoints() >= min_count
                assert is_due, f"the checkpoint {record.name} expires early"
            case records.ClinicsMoved() if not self.revoked.issuperset(record.clinics):
                assert self._get_time() <= self._rolled_back_at, f"{record} was proposed before a rollback"
            case records.ReleasePromoted():
                for name in self._list_promoted_clinics(record):
                    self.promotions[name].append(
                        Promotion(sequence, record.name, self._releases[record.name])
                    )
                    self.promoted_at.setdefault(name, self._get_time())
            case records.PromotionAdopted():
                self.adopted_at.setdefault(record.clinic, self._get_time())
            case records.NodeRevoked():
                self.revoked_keys.update(record.keys)
            case records.NodeEnrolled():
                self.enrolled_keys.add(record.key)
                self.revoked.discard(record.name)
            case records.ClinicJoined():
                assert record.key not in self.revoked_keys, f"{record} has a revoked key"
                self.joined_names.add(record.clinic)
            case records.ContributionSaved():
                assert record.clinic not in self.revoked, f"{record} is from a revoked clinic"
                self._check_shared_version(record)
        if isinstance(record, records.VersionRolledBack):
            self._min_shared_version = record.version if record.expert == SHARED else self._min_shared_version
            self._rolled_back_at = self._get_time() if record.is_after_round else math.inf
        round_number = self._opened.round if self._opened else 0
        self.facts.append(
            LedgerFacts(self._is_paused, round_number, frozenset(self._releases), frozenset(self.revoked))
        )

    def _list_promoted_clinics(self, record):
        """A promotion for some clinics also renumbers the general one of its release."""
        if not record.clinics:
            self._general_release, self._general_names = record.name, set(self._nodes)
        self._general_names -= set(record.clinics)
        return [*record.clinics, *(self._general_names if record.name == self._general_release else ())]

    def _count_checkpoints(self):
        promoted = {items[-1].release for items in self.promotions.values() if items}
        return sum(name.startswith("daily-") for name in self._releases.keys() - promoted)

    def _check_shared_version(self, saved):
        """Only the author knows the shared parts with which it has trained."""
        for submission in self._nodes[saved.clinic].service.author.core.submissions:
            version = submission.declaration.shared_version
            if submission.pin.digest == saved.digest and version is not None:
                assert version >= self._min_shared_version, f"{saved} is from withdrawn shared parts"

    def _check_opening(self, record):
        assert not self._is_paused, f"{record} during a pause"
        if self._opened and record.round not in self.requested_rounds:
            elapsed_s = record.opened_at - self._opened.opened_at
            assert elapsed_s >= self._rounds.interval_s - 1e-6, f"{record} follows after only {elapsed_s} s"
        self._opened, self._rolled_back_at = record, math.inf
