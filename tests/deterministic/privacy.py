"""P5 as assertions over the whole history of each node, across its restarts and disks.

A node knows a seed that it has expanded, that any of its keys can decrypt, or that has reached it in any
frame. Each mask sum that it receives is traced as a linear combination of seeds, so what a node could compute
is decided by linear algebra, and not by the product's rules.
"""

import asyncio
import contextlib
import contextvars
import re
import weakref
from collections import Counter, defaultdict
from typing import NamedTuple
from unittest import mock

import numpy as np

from peermoe.blobs.mask_sums import MaskSums
from peermoe.blobs.store import compute_digest
from peermoe.clinic import author
from peermoe.clinic.key_shares import read_key_share
from peermoe.ledger import records
from peermoe.masking.contribution import FRACTION_BITS, MaskedBlob
from peermoe.masking.primitives import KeyPair
from peermoe.masking.ring import RingVector, Shape
from tests.deterministic.runtime import Stream
from tests.deterministic.share_domains import Restriction, ShareDomains

# Any 16 bytes in MessagePack.
_SEED_PATTERN = re.compile(rb"(?=\xc4\x10(.{16}))", re.DOTALL)
_OPENER = contextvars.ContextVar("opener")


class Masked(NamedTuple):
    author: str
    seeds: tuple[bytes, ...]
    # The coordinates, in units.
    values: np.ndarray
    restriction: Restriction
    masked_at: float
    # Of its envelopes, in their order.
    holder_keys: list[bytes]


def _get_node_name():
    return asyncio.get_running_loop().node


def _get_rank(rows, columns):
    matrix = np.array([[row.get(column, 0) for column in columns] for row in rows], float)
    return np.linalg.matrix_rank(matrix) if matrix.size else 0


class PrivacyOracle:
    def __init__(self, counts):
        self.domains = ShareDomains()
        # By the digest of the blob, whether or not it was saved.
        self.contributions = {}
        # contribution id -> the sequence of its batch; sequence -> the multiplier of each term's digest
        self.batch_sequences, self._batches = {}, {}
        self._counts = counts
        self._digests_by_seed, self._sequences_by_digest, self._key_owners = {}, {}, {}
        self._known_seeds = defaultdict(set)
        # (opener, batch) -> the mask sums that it has received
        self._answers = defaultdict(list)
        # id of a vector's array -> seed -> the multiple of its mask in the vector
        self._combinations = {}

    def add_batch(self, sequence, record, pending):
        identities = record.contribution_ids
        assert self.batch_sequences.keys().isdisjoint(identities), f"P5: {record} overlaps an earlier batch"
        saves = [pending[identity][0] for identity in identities]
        clinics = {saved.clinic for saved, value in zip(saves, record.multipliers, strict=True) if value}
        assert len(clinics) >= 3, f"P5: {record} has fewer than three clinics"
        self.batch_sequences |= dict.fromkeys(identities, sequence)
        self._batches[sequence] = dict(zip((item.digest for item in saves), record.multipliers, strict=True))
        self._sequences_by_digest |= dict.fromkeys(self._batches[sequence], sequence)

    def check_merge(self, terms):
        """`terms` are the masked saves of one version, with their coefficients."""
        weights = {saved.digest: coefficient * saved.masking.unit for saved, coefficient in terms}
        for sequence in {self._sequences_by_digest.get(digest) for digest in weights}:
            assert sequence, "P5: a masked contribution is merged without a batch"
            units = {
                weights.get(digest, 0) / value for digest, value in self._batches[sequence].items() if value
            }
            assert len(units) == 1, f"P5: the version shows another sum than that of batch {sequence}"
            self._counts["merged_batches"] += 1

    def list_stored_seeds(self, node, pin):
        """Return the indices of the contribution's true seeds that are on the node's disk."""
        stored = read_key_share(node.pins[pin]).seeds if pin in node.pins else {}
        return {
            index for index, seed in stored.items() if seed == self.contributions[pin.digest].seeds[index]
        }

    def list_envelope_seeds(self, name, digest):
        """Return the indices of the seeds that the member's current key decrypts from the blob."""
        keys, key = self.contributions[digest].holder_keys, self.domains.share_keys.get(name)
        return {(keys.index(key) + step) % 3 for step in (0, 1)} if key in keys else set()

    def check_histories(self):
        for name, known in self._known_seeds.items():
            for digest, item in self.contributions.items():
                is_hidden = name == item.author or not known.issuperset(item.seeds)
                assert is_hidden, f"P5: {name} has had all seeds of {digest[:8]} from {item.author}"
        self._check_domains()
        for (name, sequence), answers in self._answers.items():
            self._check_answers(name, sequence, answers)

    def apply_record(self, sequence, record):
        # A clinic that changes its domain leaves the check of the earlier contributions.
        if isinstance(record, (records.DomainAssigned, records.ClinicJoined, records.NodeRevoked)):
            self._check_domains()
        self.domains.apply_record(sequence, record)

    def _check_domains(self):
        for item in self.contributions.values():
            self.domains.exempt_domain(item.restriction, item.author)
            readers = self.domains.list_readers(item.restriction, item.seeds, self._known_seeds)
            assert not readers, (
                f"P5: the domain {readers[0]} has had two key shares of what {item.author} masked "
                f"at {item.masked_at:.3f} s"
            )

    def _check_answers(self, name, sequence, answers):
        """The only combination of the terms whose masks the node can cancel is the sealed sum."""
        known, batch = self._known_seeds[name], self._batches[sequence]
        terms = [dict.fromkeys(self.contributions[digest].seeds, 1) for digest in batch]
        total = {seed: value for term, value in zip(terms, batch.values(), strict=True) for seed in term}
        columns = list({seed for row in (*terms, *answers) for seed in row} - known)
        rows = [total, *answers]
        shared_rank = _get_rank(rows, columns) + _get_rank(terms, columns) - _get_rank(rows + terms, columns)
        assert shared_rank <= 1, f"P5: {name} can open a second sum within batch {sequence}"
        self._counts["openers"] += 1

    def _add_answer(self, opener, combination):
        digests = {self._digests_by_seed[seed] for seed in combination if seed in self._digests_by_seed}
        sequences = {self._sequences_by_digest.get(digest) for digest in digests}
        assert len(sequences) == 1 and None not in sequences, f"P5: {opener} gets masks of no sealed batch"
        self._counts["blinded_answers"] += not self._digests_by_seed.keys() >= combination.keys()
        self._answers[opener, sequences.pop()].append(dict(combination))

    def _get_combination(self, vector):
        if (key := id(vector.values)) not in self._combinations:
            self._combinations[key] = Counter()
            weakref.finalize(vector.values, self._combinations.pop, key)
        return self._combinations[key]

    @contextlib.contextmanager
    def observe_nodes(self):
        def create_key_pair(original, key_pair, private_bytes):
            original(key_pair, private_bytes)
            self._key_owners[key_pair.public_key] = _get_node_name()

        def mask_contribution(original, plaintext, *arguments):
            masked = original(plaintext, *arguments)
            blob = MaskedBlob(masked.blob, Shape(len(plaintext.vector.values), len(plaintext.vector.buffers)))
            values = blob.remove_masks(masked.seeds).values.view(np.int32)
            error = np.abs(values - plaintext.vector.values.view(np.int32)).max()
            assert error <= 2 ** (FRACTION_BITS - 1), f"the masks change a value by {error}"
            digest, seeds = compute_digest(masked.blob), tuple(map(masked.seeds.__getitem__, range(3)))
            assert self._digests_by_seed.keys().isdisjoint(seeds), "P5: a seed masks two contributions"
            self.contributions[digest] = Masked(
                name := _get_node_name(),
                seeds,
                values / 2**FRACTION_BITS,
                self.domains.create_restriction(name),
                asyncio.get_running_loop().time(),
                blob.list_holder_keys(),
            )
            self._counts["restricted_domains"] += len(self.contributions[digest].restriction.members)
            self._digests_by_seed |= dict.fromkeys(seeds, digest)
            for position, key in enumerate(blob.list_holder_keys()):
                self._known_seeds[self._key_owners[key]].update(
                    seeds[(position + step) % 3] for step in (0, 1)
                )
            return masked

        def create_mask(original, seed, shape):
            self._known_seeds[_get_node_name()].add(seed)
            self._get_combination(mask := original(seed, shape))[seed] = 1
            return mask

        def add_vector(original, vector, other, multiplier=1, **options):
            original(vector, other, multiplier, **options)
            combination = self._get_combination(vector)
            for seed, value in self._get_combination(other).items():
                combination[seed] += multiplier * value

        def encode_vector(original, vector):
            self._add_answer(_OPENER.get(), self._get_combination(vector))
            return original(vector)

        async def serve_seed_sum(original, mask_sums, connection, request):
            _OPENER.set(connection.identity.name)
            return await original(mask_sums, connection, request)

        def receive_data(original, stream, data):
            self._known_seeds[stream.process.node].update(_SEED_PATTERN.findall(data or b""))
            original(stream, data)

        with contextlib.ExitStack() as patches:
            for owner, name, wrapper in [
                (KeyPair, "__init__", create_key_pair),
                (author, "mask_contribution", mask_contribution),
                (RingVector, "create_mask", create_mask),
                (RingVector, "add_vector", add_vector),
                (RingVector, "encode_vector", encode_vector),
                (MaskSums, "serve_seed_sum", serve_seed_sum),
                (Stream, "receive_data", receive_data),
            ]:
                patches.enter_context(_wrap_function(owner, name, wrapper))
            yield


def _wrap_function(owner, name, wrapper):
    original = getattr(owner, name)
    return mock.patch.object(
        owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options)
    )
