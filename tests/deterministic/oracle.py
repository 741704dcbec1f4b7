"""The promises as assertions over acknowledged records, real disks and what clinics are told.

It keeps its own model of the ledger, and uses none of LedgerState's rules.
"""

import math
from collections import Counter, defaultdict

import numpy as np

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.package import PackageCodec, read_generation
from peermoe.blobs.store import Pin, compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.ledger import records
from peermoe.model.protocol import SHARED
from peermoe.protocol import control
from tests.deterministic.privacy import PrivacyOracle

# Deltas are about 1e-3, so a missing or doubled one is far above this.
_WEIGHT_TOLERANCE = 2e-6
# The coordinates of an earlier generation are rounded to 8 bits, and leave no remainder.
_FOLD_TOLERANCE = 5e-5


def get_pin(saved):
    return Pin(saved.expert, saved.base_version, saved.digest, saved.clinic)


def compute_merge_error(codec, expert, blobs, parent_digests, child_digests, terms):
    """Return parent + sum of coefficient x contribution - child.

    A version is the digests of its weights and of remainders, and stands for their sum. `terms` are (digest,
    coefficient). If each contribution has arrived exactly once, the result is zero.
    """

    def decode_version(digest, *remainder_digests):
        weights = codec.layout.view_vector(blobs[digest]).astype(np.float64)
        return weights + sum(
            codec.decode_sum(blobs[digest], expert) for digest in filter(None, remainder_digests)
        )

    change = sum(coefficient * codec.decode_update(blobs[digest]) for digest, coefficient in terms)
    return decode_version(*parent_digests) + change - decode_version(*child_digests)


def _has_two_copies(seeds, get_domain):
    """Whether each seed is in two domains. `seeds` has the indices at each clinic."""
    return all(len({get_domain(name) for name in seeds if index in seeds[name]}) >= 2 for index in range(3))


def get_blob_digest(version):
    return version.package_digest or version.digest


class Oracle:
    def __init__(self, genesis, nodes, blobs):
        """`nodes` maps a clinic's name to its Node; `blobs` maps a digest to every blob that has existed."""
        self.counts = Counter()
        self.privacy = PrivacyOracle(self.counts)
        self.records = {1: genesis}
        self.pending = {}
        self.revoked = set()
        # lineage -> the records of its versions after version 0, oldest first
        self.chains = {expert: [] for expert in genesis.initial_digests}
        # (expert, digest of a version's blob) -> holder -> the sequence that named it
        self.blob_holders = {}
        self.assignments = {}
        self.round = 0
        self._genesis, self._nodes, self._blobs = genesis, nodes, blobs
        self._codec = UpdateCodec(genesis.model, genesis.encoding)
        self._dense_size = get_encoding(genesis.encoding).get_size(self._codec.layout.element_count)
        # (expert, version) -> the digest of what its ancestry has merged, but its weights do not contain yet
        self._remainder_digests = {}
        # (expert, version) -> id -> the digest of an earlier rounding error that it lacks
        self._deferred = {}
        digests = genesis.initial_digests
        self._packages = PackageCodec(
            self._codec, digests, lambda expert: self._codec.layout.view_tensors(blobs[digests[expert]])
        )
        self._digests = {(expert, 0): digest for expert, digest in genesis.initial_digests.items()}
        # (expert, version) -> the trainers' typical norm, if it is known
        self._typical_norms = {}
        self._saved_ids = set()
        self._saved = set()
        self._refused = {}
        self._resubmitted, self._refused_training = set(), defaultdict(set)
        # The ledger's sequence at a contribution's first submission, and at a (clinic, expert)'s last move.
        self._submission_sequences = {}
        self._move_sequences = {}
        self._served = {}
        # By (expert, base digest, digest): the save, and the sequences of the last refusal and open request.
        self._saved_deltas, self._delta_refusals, self._requests = {}, {}, {}
        self._open_request_counts = Counter()
        self._retired_ids = set()
        # (clinic, expert, content) -> the identity of that update, since the last rollback
        self._trained = {}
        # digest of a masked contribution that repair has extended -> clinic -> the index of its share
        self._share_indices = {}

    def get_head(self, lineage):
        """Return the head's number, digest and remainder digest."""
        if not self.chains[lineage]:
            return 0, self._digests[lineage, 0], None
        head = self.chains[lineage][-1]
        return head.version, head.digest, self._remainder_digests[head.expert, head.version]

    def list_deferred_remainders(self, version):
        return list(self._deferred[version.expert, version.version].values())

    def list_missing_copies(self):
        """Return (clinic, subject, the sequence that named the holder) for each copy that does not exist."""
        missing = [
            (name, identity, sequence)
            for identity, (saved, holders) in self.pending.items()
            for name, sequence in holders.items()
            if not self.has_copy(self._nodes[name], saved)
        ]
        return missing + [
            (name, f"blob {digest} of a head", sequence)
            for digest, holders in self._list_head_blobs()
            for name, sequence in holders.items()
            if not any(pin.digest == digest for pin in self._nodes[name].pins)
        ]

    def _list_held_heads(self):
        """Seeded initial weights have no holders, also after a rollback."""
        return [chain[-1] for chain in self.chains.values() if chain and chain[-1].holders]

    def list_head_holders(self):
        heads = self._list_held_heads()
        return [self.blob_holders[head.expert, get_blob_digest(head)] for head in heads]

    def has_copy(self, node, saved):
        """A copy of a masked contribution needs a key share."""
        if saved.masking:
            return len(self.privacy.list_stored_seeds(node, get_pin(saved))) >= 2
        return get_pin(saved) in node.pins

    def survives_one_loss(self, nodes, saved):
        """Whether two domains of `nodes` have a copy besides the author's own, and two have each seed."""
        domains = self.privacy.domains
        holders = [node.name for node in nodes if node.name != saved.clinic and self.has_copy(node, saved)]
        return domains.count_domains(holders) >= 2 and (
            not saved.masking
            or _has_two_copies(
                {node.name: self.privacy.list_stored_seeds(node, get_pin(saved)) for node in nodes},
                domains.get_domain,
            )
        )

    def _list_head_blobs(self):
        heads = self._list_held_heads()
        digests = [(head.expert, get_blob_digest(head)) for head in heads]
        digests += [(head.expert, self._remainder_digests[head.expert, head.version]) for head in heads]
        return [(digest, self.blob_holders[expert, digest]) for expert, digest in digests if digest]

    def is_fully_replicated(self):
        holders = [holders for _, holders in (*self._list_head_blobs(), *self.pending.values())]
        return not self.list_missing_copies() and all(map(self.revoked.isdisjoint, holders))

    def check_holdings(self):
        """P1: a holder of record has the blob, unless it was named before it returned with a lost disk."""
        for name, subject, sequence in self.list_missing_copies():
            node = self._nodes[name]
            is_exempt = (
                node.is_unrepaired and (node.service.context.link.joined_sequence or math.inf) > sequence
            )
            assert is_exempt, f"P1: {name} does not hold {subject}, although record {sequence} says so"
        for identity, (saved, _) in self.pending.items():
            if saved.masking:
                stored = (
                    self.privacy.list_stored_seeds(node, get_pin(saved)) for node in self._nodes.values()
                )
                encrypted = (self.privacy.list_envelope_seeds(name, saved.digest) for name in self._nodes)
                has_blob = any(self.has_copy(node, saved) for node in self._nodes.values())
                seeds = set().union(*stored, *(encrypted if has_blob else ()))
                assert len(seeds) == 3, f"P1: a seed of {identity} is on no disk"

    def _record_holders(self, record):
        return dict.fromkeys(record.holders, len(self.records))

    def acknowledge_records(self, numbered_records):
        for sequence, record in numbered_records:
            if sequence in self.records:
                assert record == self.records[sequence], f"acknowledged record {sequence} changed to {record}"
                continue
            assert sequence == len(self.records) + 1, f"the records before {sequence} are missing"
            self.records[sequence] = record
            self.counts[type(record).__struct_config__.tag] += 1
            self.privacy.apply_record(sequence, record)
            self._apply_record(record)
        self.check_holdings()

    def check_message(self, clinic, message):
        """Nothing is shown before it is acknowledged."""
        match message:
            case control.Receipt():
                saved = self.records.get(message.sequence)
                is_saved = isinstance(saved, records.ContributionSaved) and (
                    (saved.contribution_id, saved.digest) == (message.original_id, message.pin.digest)
                    or get_pin(saved) == message.pin
                )
                self.counts["duplicate_receipts"] += bool(message.original_id)
                assert is_saved, f"P1: {message} is not in the ledger"
                self._check_same_base(message.pin, saved)
            case control.RoundOpen():
                self.privacy.domains.record_opening(clinic, message.round)
            case control.Heads():
                for head in message.heads:
                    digest = self._digests.get((head.expert, head.version))
                    assert digest == head.digest, f"P4: {head} is not in the ledger"
            case control.Refusal() if message.code != "catching_up" and not message.sequence:
                self.counts[message.code] += 1
                key = (message.declaration.get_pin(clinic), message.declaration.base_digest)
                # Training again with the restored shared parts can give the same digest.
                if not self._is_shared_version_withdrawn(message.declaration.shared_version):
                    self._refused[key] = message.code
                    self._resubmitted.discard(key)
                    if not message.declaration.is_external:
                        self._submission_sequences.setdefault(key, len(self.records))
                        self._refused_training[clinic].add(key)
                assert key not in self._saved, f"a saved contribution of {clinic} got {message}"

    def _check_same_base(self, pin, saved):
        """A rollback republishes weights without the delta, so it separates two bases with one digest."""
        low, high = sorted((pin.base_version, saved.base_version))
        if low < high and self._digests.get((pin.expert, pin.base_version)) == saved.base_digest:
            self.counts["renumbered_receipts"] += 1
            assert not any(
                isinstance(version, records.VersionRolledBack) and low < version.version <= high
                for version in self.chains[pin.expert]
            ), f"P1: {pin} gets the receipt of {saved.contribution_id} from across a rollback"

    def check_conflict(self, clinic, declaration):
        identity = records.format_contribution_id(clinic, declaration.expert, declaration.base_version)
        assert identity in self._saved_ids, f"the unused {identity} is refused as conflicting"

    def list_equal_versions(self, expert, digest):
        return [key[1] for key, item in self._digests.items() if (key[0], item) == (expert, digest)]

    def _is_shared_version_withdrawn(self, version):
        return version is not None and any(
            isinstance(record, records.VersionRolledBack) and record.version > version
            for record in self.chains[SHARED]
        )

    def record_submission(self, clinic, declaration):
        key = (declaration.get_pin(clinic), declaration.base_digest)
        self._submission_sequences.setdefault(key, len(self.records))
        if key in self._refused:
            self._resubmitted.add(key)

    def check_served(self, clinic, expert, served):
        previous = self._served.get((clinic, expert), 0)
        assert served.version >= previous, f"P2: {clinic} went from version {previous} to {served.version}"
        self._served[clinic, expert] = served.version
        expected = self._blobs[self._digests[expert, served.version]]
        assert served.weights == expected, f"P4: {clinic} serves other weights as version {served.version}"

    def _apply_record(self, record):
        match record:
            case records.ContributionSaved():
                self._check_save(record)
            case records.VersionCommitted() | records.VersionRolledBack():
                self._check_version(record)
            case records.BatchSealed():
                self.privacy.add_batch(len(self.records), record, self.pending)
            case records.KeyShareAssigned():
                self._check_share_assignment(record)
            case records.RemainderLost() | records.ContributionLost():
                raise AssertionError(f"P1: one failure lost a blob in {record}")
            case records.HoldersChanged() if record.contribution_id:
                assert record.contribution_id in self.pending, (
                    f"P2: the blob of {record} is not unmerged here"
                )
                saved, _ = self.pending[record.contribution_id]
                assert len(set(record.holders) - {saved.clinic}) == 2, f"P1: bad holders in {record}"
                self.pending[record.contribution_id] = saved, self._record_holders(record)
            case records.HoldersChanged():
                self.blob_holders[record.expert, record.blob_digest] = self._record_holders(record)
            case records.LineageSplit():
                self.chains[record.lineage] = list(self.chains[record.source])
                self._digests.setdefault((record.lineage, 0), self._digests[record.expert, 0])
            case records.ClinicsMoved():
                self.assignments |= {(clinic, record.expert): record.lineage for clinic in record.clinics}
                self._move_sequences |= {(name, record.expert): len(self.records) for name in record.clinics}
            case records.LineageClosed():
                assert all(saved.lineage != record.lineage for saved, _ in self.pending.values())
                del self.chains[record.lineage]
            case records.NodeRevoked() if record.role != "rotation":
                self.revoked.add(record.name)
                self._retired_ids.update(record.retired_contributions)
                for identity in record.retired_contributions:
                    assert self._retire_contribution(identity).clinic == record.name
                    assert identity not in self.privacy.batch_sequences, (
                        f"P5: the sealed {identity} is retired"
                    )
            case records.ContributionRefused():
                self._delta_refusals[record.expert, record.base_digest, record.digest] = len(self.records)
            case records.ClinicJoined():
                # A crash can precede the release of a refused copy, which the next process then resumes.
                self._resubmitted |= self._refused_training[record.clinic]
            case records.RoundClosed():
                self.round = record.round

    def _check_save(self, record):
        assert len(set(record.holders) - {record.clinic} - self.revoked) == 2, f"P1: bad holders in {record}"
        assert self.privacy.domains.count_domains(record.holders) == 2, f"P6: one domain holds {record}"
        assert record.contribution_id not in self._saved_ids, f"P2: {record.contribution_id} is saved twice"
        bases = {(0, self._digests[record.expert, 0])}
        for version in self.chains[record.lineage]:
            if isinstance(version, records.VersionRolledBack):
                bases.clear()
            bases.add((version.version, version.digest))
        assert (record.base_version, record.base_digest) in bases, f"P4: {record} has a foreign base"
        key = (get_pin(record), record.base_digest)
        if code := self._refused.get(key):
            # Only a move to the base's lineage makes a refused base valid, and only for a new request.
            assert key in self._resubmitted, f"{record} was refused as {code}, and not submitted again"
            move_sequence = self._move_sequences.get((record.clinic, record.expert), 0)
            assert move_sequence > self._submission_sequences[key], f"{record} was refused as {code}"
            self.counts["saved_after_refusal_and_move"] += 1
        if record.is_external:
            self._check_delta(record)
        elif self._genesis.is_masked:
            assert record.masking and record.digest in self.privacy.contributions, f"P5: {record} is unmasked"
            is_exempt = any(node.is_unrepaired for node in self._nodes.values())
            assert is_exempt or self._has_protected_seeds(record), f"P6: {record} lacks a seed"
        if not record.is_external:
            self._check_training(record)
        self._saved.add(key)
        self._saved_ids.add(record.contribution_id)
        self.pending[record.contribution_id] = record, self._record_holders(record)

    def _has_protected_seeds(self, record):
        """With two domains besides the author's, its seeds survive any domain. An envelope then counts."""
        seeds = {
            name: self.privacy.list_stored_seeds(node, get_pin(record)) for name, node in self._nodes.items()
        }
        if not _has_two_copies(seeds, str):
            return False
        for name, indices in seeds.items():
            indices |= self.privacy.list_envelope_seeds(name, record.digest)
        domains = self.privacy.domains
        return domains.count_other_domains(record.clinic) < 2 or _has_two_copies(seeds, domains.get_domain)

    def _check_share_assignment(self, record):
        """If all domains besides the author's had the same share, no repair could protect the third seed."""
        saved, get_domain = self.pending[record.contribution_id][0], self.privacy.domains.get_domain
        indices = self._share_indices.setdefault(
            saved.digest, {name: position % 3 for position, name in enumerate(saved.masking.key_holders)}
        )
        shares = {
            (get_domain(name), i)
            for name, i in indices.items()
            if get_domain(name) != get_domain(saved.clinic)
        }
        is_new_domain = get_domain(record.clinic) not in {get_domain(saved.clinic), *dict(shares)}
        is_duplicate = is_new_domain and {index for _, index in shares} == {record.share_index}
        assert not is_duplicate, f"P6: {record} repeats the only share outside the author's domain"
        indices[record.clinic] = record.share_index

    def _check_training(self, record):
        """A synthetic update follows from its clinic, expert and round, so an equal one is a repeat."""
        masked = self.privacy.contributions.get(record.digest)
        content = np.signbit(masked.values[:64]).tobytes() if masked else record.digest
        earlier = self._trained.get(key := (record.clinic, record.expert, content))
        assert not earlier or earlier in self._retired_ids, f"P2: {record} repeats the training of {earlier}"
        self._trained[key] = record.contribution_id

    def _check_delta(self, record):
        key = (record.expert, record.base_digest, record.digest)
        refused_sequence, requested_sequence = self._delta_refusals.get(key, 0), self._requests.get(key, 0)
        assert requested_sequence >= refused_sequence, f"{record} was refused, and not requested again"
        if earlier := self._saved_deltas.get(key):
            rollbacks = (v for v in self.chains[record.lineage] if isinstance(v, records.VersionRolledBack))
            is_undone = earlier.contribution_id in self._retired_ids or any(
                earlier.base_version < rollback.version <= record.base_version for rollback in rollbacks
            )
            assert is_undone, f"P2: {record} repeats the delta of {earlier}"
        self._saved_deltas[key] = record

    def record_request(self, declaration, count_change):
        """A client's request for the delta opens or ends."""
        key = (declaration.expert, declaration.base_digest, declaration.digest)
        self._open_request_counts[key] += count_change
        self._requests[key] = math.inf if self._open_request_counts[key] else len(self.records)

    def _check_version(self, record):
        parent_version, parent_digest, parent_remainder = self.get_head(record.lineage)
        assert record.parent_version == parent_version, f"P4: {record} does not extend {parent_version}"
        assert all(number < record.version for expert, number in self._digests if expert == record.expert)
        is_seeded = (
            self._genesis.model.seeded and record.digest == self._genesis.initial_digests[record.expert]
        )
        if record.holders or not (is_seeded and isinstance(record, records.VersionRolledBack)):
            assert len(set(record.holders) - self.revoked) == 2, f"P1: bad holders in {record}"
        if isinstance(record, records.VersionCommitted) and record.digest != parent_digest:
            assert self.privacy.domains.count_domains(record.holders) == 2, f"P6: one domain holds {record}"
        # A version without contributions inherits its source's remainder, whatever its record says.
        remainder_digest = parent_remainder
        deferred = dict(self._deferred.get((record.expert, parent_version), {}))
        if record.package_digest:
            weights = self._packages.materialise_weights(record.expert, self._blobs[record.package_digest])
            assert compute_digest(weights) == record.digest, f"P4: the package of {record} has other weights"
            self._blobs[record.digest] = bytes(weights)
        if isinstance(record, records.VersionRolledBack):
            assert record.digest == self._digests[record.expert, record.restored_version]
            remainder_digest = self._remainder_digests.get((record.expert, record.restored_version))
            deferred = self._deferred.get((record.expert, record.restored_version), {})
            for identity in record.retired_contributions:
                self._retire_contribution(identity)
            self._trained.clear()
        elif record.contributions:
            self._check_merge(record, parent_digest, parent_remainder, deferred)
            remainder_digest = record.remainder_digest
        elif record.expert != SHARED:
            assert record.digest == parent_digest, f"P4: the empty {record} changes the weights"
        self._check_typical_norm(record, parent_version)
        self._digests[record.expert, record.version] = record.digest
        self._remainder_digests[record.expert, record.version] = remainder_digest
        self._deferred[record.expert, record.version] = deferred
        self.chains[record.lineage].append(record)
        if record.holders:
            self.blob_holders[record.expert, get_blob_digest(record)] = self._record_holders(record)
        if getattr(record, "contributions", ()) and remainder_digest:
            self.blob_holders[record.expert, remainder_digest] = self._record_holders(record)

    def _check_typical_norm(self, record, parent_version):
        """The clipping bound changes gradually along an ancestry, which a rollback restores too."""
        source = self._typical_norms.get((record.expert, getattr(record, "restored_version", parent_version)))
        history = isinstance(record, records.VersionCommitted) and record.norm_history
        norm = history.typical_norm if history and history.is_from_trainers else source
        assert not source or 0.49 < norm / source < 3.01, f"the typical norm of {record} follows {source}"
        self._typical_norms[record.expert, record.version] = norm

    def _retire_contribution(self, identity):
        assert identity in self.pending, f"P2: the retired {identity} is not unmerged here"
        return self.pending.pop(identity)[0]

    def _check_merge(self, record, parent_digest, parent_remainder, deferred):
        """Turns the parent's `deferred` remainders into those of the new version."""
        terms, masked_terms = [], []
        for entry in record.contributions:
            saved, _ = self.pending.pop(entry.contribution_id, (None, None))
            assert saved and saved.lineage == record.lineage, f"P2: {entry} is not unmerged here"
            if saved.masking:
                masked_terms.append((saved, entry.coefficient))
                continue
            terms.append((saved.digest, entry.coefficient))
            self.counts["factored_contributions"] += len(self._blobs[saved.digest]) < self._dense_size / 2
        added = []
        for remainder_id in record.added_remainder_ids:
            assert remainder_id in deferred, f"P2: {record} may not add {remainder_id}"
            added.append(deferred.pop(remainder_id))
        if record.defers_parent_remainder:
            deferred[f"{record.version}-parent"] = parent_remainder
        elif parent_remainder:
            added.append(parent_remainder)
        child_digests = record.digest, record.remainder_digest
        error = compute_merge_error(
            self._codec, record.expert, self._blobs, (parent_digest, *added), child_digests, terms
        )
        self.privacy.check_merge(masked_terms)
        for saved, coefficient in masked_terms:
            values = coefficient * saved.masking.unit * self.privacy.contributions[saved.digest].values
            self._codec.get_layout(saved.expert).add_change(values, saved.masking.generation, error)
        peak = np.abs(error).max()
        generation = read_generation(self._blobs[record.package_digest or record.digest]) - record.folds
        is_late = any(saved.masking.generation != generation for saved, _ in masked_terms)
        changes_snapshot = self._genesis.model.fold_interval and (record.folds or is_late)
        tolerance = _FOLD_TOLERANCE if changes_snapshot else _WEIGHT_TOLERANCE
        assert peak < tolerance, f"P4: {record} is {peak} from its parent plus its contributions"
        self.counts["added_remainders"] += len(record.added_remainder_ids)
        self.counts["merged_contributions"] += len(record.contributions)
        self.counts["factored_steps"] += 0 < record.step_size < self._dense_size / 2
