"""X25519, HKDF-SHA256, AES-GCM and AES-CTR, as the masks use them."""

from typing import Annotated, Final

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256, Hash
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

KEY_BYTES: Final = 32
HASH_BYTES: Final = 32
TAG_BYTES: Final = 16

# Every AES-GCM key encrypts one message.
_NONCE: Final = bytes(12)

PublicKey = Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]


class KeyPair:
    """Its methods raise ValueError for an unusable `peer_key`."""

    def __init__(self, private_bytes: bytes) -> None:
        self._private_key = X25519PrivateKey.from_private_bytes(private_bytes)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    def derive_secret(self, peer_key: bytes, context: bytes) -> bytes:
        """Return the secret that the owner of `peer_key` derives from this public key and `context`."""
        secret = self._private_key.exchange(X25519PublicKey.from_public_bytes(peer_key))
        info = b"".join([*sorted([self.public_key, peer_key]), context])
        return HKDF(SHA256(), KEY_BYTES, None, info).derive(secret)

    def encrypt_content(self, peer_key: bytes, context: bytes, content: bytes) -> bytes:
        """Call at most once for each `peer_key` and `context`."""
        return AESGCM(self.derive_secret(peer_key, context)).encrypt(_NONCE, content, None)

    def decrypt_content(self, peer_key: bytes, context: bytes, ciphertext: bytes) -> bytes:
        try:
            return AESGCM(self.derive_secret(peer_key, context)).decrypt(_NONCE, ciphertext, None)
        except InvalidTag as error:
            raise ValueError("the envelope is not for this key and context") from error


def expand_seed(seed: bytes, size: int) -> bytes:
    return Cipher(algorithms.AES(seed), modes.CTR(bytes(16))).encryptor().update(bytes(size))


def compute_hash(context: bytes, data: bytes | memoryview) -> bytes:
    hasher = Hash(SHA256())
    hasher.update(context)
    hasher.update(data)
    return hasher.finalize()
