"""Access keys, which restrict a contribution to its holders and reducers.

A contribution's digest is public: the ledger lists it. Its key is the next 8 bytes of the same BLAKE3 output,
so only a node that has the content can compute it. Holders report the key to the coordinator, which keeps it
out of the ledger and passes it on in merge plans alone.
"""

from typing import Annotated

import msgspec
from blake3 import blake3

AccessKey = Annotated[bytes, msgspec.Meta(max_length=8)]

# The key of every blob that is not a contribution.
PUBLIC = b""


def compute_digest_and_key(data: bytes | memoryview) -> tuple[str, bytes]:
    output = blake3(data).digest(40)
    return output[:32].hex(), output[32:]


def compute_access_key(data: bytes | memoryview) -> bytes:
    return compute_digest_and_key(data)[1]


def is_expected_content(data: bytes | memoryview, digest: str, access_key: bytes) -> bool:
    actual_digest, actual_key = compute_digest_and_key(data)
    return actual_digest == digest and access_key in (PUBLIC, actual_key)
