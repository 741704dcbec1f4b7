"""A host remembers that its witness's key is revoked, so that it needs no ledger to know that again."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Container
from pathlib import Path

import msgspec

from peermoe.config import ClinicConfig, Credentials
from peermoe.durations import POLL_S
from peermoe.errors import InputError
from peermoe.storage.files import read_file, replace_file
from peermoe.transport.tls import load_identity

logger = logging.getLogger(__name__)


def _get_marker_file(witness: Credentials) -> Path:
    """It holds the fingerprint of the revoked key, so a later `join` outdates it."""
    return witness.key_file.with_suffix(".revoked")


def is_witness_revoked(witness: Credentials) -> bool:
    path = _get_marker_file(witness)
    is_marked = path.exists() and witness.certificate_file.exists()
    return is_marked and read_file(path) == load_identity(witness.certificate_file).key.encode()


def remove_revoked_witness(config: ClinicConfig) -> ClinicConfig:
    is_revoked = config.witness and is_witness_revoked(config.witness)
    return msgspec.structs.replace(config, witness=None) if is_revoked else config


async def record_revocation(witness: Credentials, get_revoked_keys: Callable[[], Container[str]]) -> None:
    identity = load_identity(witness.certificate_file)
    while identity.key not in get_revoked_keys():
        await asyncio.sleep(POLL_S)
        if identity.key in get_revoked_keys():
            # The key may have been rotated.
            with contextlib.suppress(InputError):
                identity = load_identity(witness.certificate_file)
    logger.info("the key of %s is revoked, so this clinic no longer hosts it", identity.name)
    try:
        await asyncio.to_thread(replace_file, _get_marker_file(witness), identity.key.encode())
    except InputError as error:
        logger.error("cannot record the revocation of %s: %s", identity.name, error)
