"""X25519, HKDF-SHA256, AES-GCM and AES-CTR, as the masks use them."""

from functools import lru_cache
from typing import Annotated, Final

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256, Hash
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

KEY_BYTES: Final = 32
HASH_BYTES: Final = 32
TAG_BYTES: Final = 16
NONCE_BYTES: Final = 12

# Above the trainers of the largest network. A key exchange costs ten times the rest of an envelope.
_MAX_CACHED_SECRET_COUNT: Final = 16384
_BLOCK_BYTES: Final = 16
_COUNTER_MODE: Final = modes.CTR(bytes(_BLOCK_BYTES))
_ZEROS: Final = memoryview(bytes(128 << 10))

PublicKey = Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]


class KeyPair:
    """Its methods raise ValueError for an unusable `peer_key`."""

    def __init__(self, private_bytes: bytes) -> None:
        self._private_key = X25519PrivateKey.from_private_bytes(private_bytes)
        self.public_key = self._private_key.public_key().public_bytes_raw()
        self._derive_cached_secret = lru_cache(_MAX_CACHED_SECRET_COUNT)(self.derive_secret)

    def derive_secret(self, peer_key: bytes, context: bytes) -> bytes:
        """Return the secret that the owner of `peer_key` derives from this public key and `context`."""
        secret = self._private_key.exchange(X25519PublicKey.from_public_bytes(peer_key))
        info = b"".join([*sorted([self.public_key, peer_key]), context])
        return HKDF(SHA256(), KEY_BYTES, None, info).derive(secret)

    def encrypt_content(self, peer_key: bytes, context: bytes, content: bytes, nonce: bytes = b"") -> bytes:
        """Call at most once for each `peer_key`, `context` and `nonce`."""
        return self._create_cipher(peer_key, context, nonce).encrypt(
            nonce or bytes(NONCE_BYTES), content, None
        )

    def decrypt_content(
        self, peer_key: bytes, context: bytes, ciphertext: bytes, nonce: bytes = b""
    ) -> bytes:
        cipher = self._create_cipher(peer_key, context, nonce)
        try:
            return cipher.decrypt(nonce or bytes(NONCE_BYTES), ciphertext, None)
        except InvalidTag as error:
            raise ValueError("the envelope is not for this key and context") from error

    def _create_cipher(self, peer_key: bytes, context: bytes, nonce: bytes) -> AESGCM:
        """Without `nonce`, the key encrypts one message, and is not cached."""
        return AESGCM((self._derive_cached_secret if nonce else self.derive_secret)(peer_key, context))


def expand_seed(seed: bytes, size: int) -> memoryview:
    """Return `size` writable bytes of the seed's key stream."""
    encryptor = Cipher(algorithms.AES(seed), _COUNTER_MODE).encryptor()
    stream = np.empty(size + _BLOCK_BYTES, np.uint8).data
    for offset in range(0, size, len(_ZEROS)):
        encryptor.update_into(_ZEROS[: size - offset], stream[offset:])
    return stream[:size]


def compute_hash(context: bytes, data: bytes | memoryview) -> bytes:
    hasher = Hash(SHA256())
    hasher.update(context)
    hasher.update(data)
    return hasher.finalize()
