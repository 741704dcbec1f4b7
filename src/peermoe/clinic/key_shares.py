"""The seeds of masked contributions. They are the metadata of a pin, so they share its fsync and its fate."""

from collections.abc import Collection, Mapping

import msgspec

from peermoe.blobs.store import Pin
from peermoe.masking.contribution import MaskedBlob
from peermoe.masking.norms import compute_sketch
from peermoe.masking.primitives import KeyPair, compute_hash
from peermoe.masking.shares import Seeds, can_unmask, create_seed_set
from peermoe.protocol.control import Declaration


class KeyShare(msgspec.Struct, frozen=True):
    """What a holder stores with a masked contribution. An unmasked one has its norm instead."""

    seeds: Seeds = {}
    sketch: bytes = b""


class OwnCopy(msgspec.Struct, frozen=True, array_like=True):
    """What an author stores with a masked contribution. An unmasked one has only its declaration."""

    declaration: Declaration
    seeds: Seeds


def derive_share_secret(private_key: bytes) -> bytes:
    """It follows from the node's TLS key, so a share that is encrypted to it outlives process and disk."""
    return compute_hash(b"peermoe share key 1", private_key)


def read_own_copy(metadata: bytes) -> OwnCopy:
    fields = msgspec.msgpack.decode(metadata)
    return msgspec.convert(fields if isinstance(fields[0], list) else [fields, {}], OwnCopy)


def encode_own_copy(declaration: Declaration, seeds: Seeds) -> bytes:
    return msgspec.msgpack.encode(OwnCopy(declaration, seeds) if seeds else declaration)


def read_key_share(metadata: bytes) -> KeyShare:
    """`metadata` is that of any contribution. Its author has all seeds."""
    fields = msgspec.msgpack.decode(metadata)
    if isinstance(fields, list):
        return KeyShare(read_own_copy(metadata).seeds)
    return msgspec.convert(fields, KeyShare) if isinstance(fields, dict) else KeyShare()


def find_seeds(pins: Mapping[Pin, bytes], digests: Collection[str]) -> dict[str, Seeds]:
    return {
        pin.digest: read_key_share(metadata).seeds
        for pin, metadata in pins.items()
        if pin.clinic and pin.digest in digests
    }


def extend_key_share(stored: KeyShare, blob: MaskedBlob, key_pair: KeyPair, offered_seeds: Seeds) -> KeyShare:
    """Add this clinic's envelope, and the seeds that a keeper has sent. Raises ValueError."""
    blob.check_seeds(offered_seeds)
    decrypted = blob.decrypt_share(key_pair)
    seeds = stored.seeds | decrypted | offered_seeds
    if can_unmask([create_seed_set(seeds)]):
        raise ValueError("this clinic already has another share of the contribution")
    return KeyShare(seeds, stored.sketch or (compute_sketch(blob, decrypted) if decrypted else b""))
