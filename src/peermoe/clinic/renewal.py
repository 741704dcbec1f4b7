"""Renews a clinic's and its witness's certificates while the node runs."""

import asyncio
import logging
import random
import time
from collections.abc import Callable
from typing import TypeVar

from cryptography import x509

from peermoe.config import ClinicConfig, Credentials
from peermoe.durations import MAX_SLEEP_S, POLL_S
from peermoe.enrolment.authority import compute_renewal_time, load_certificate
from peermoe.enrolment.client import EnrolmentClient, create_node_context
from peermoe.enrolment.messages import IssuedCertificate
from peermoe.errors import InputError, RefusalError
from peermoe.storage.files import replace_file

logger = logging.getLogger(__name__)

T = TypeVar("T")

# A renewal must not write the old key's certificate over that of a rotation.
credentials_lock = asyncio.Lock()


def send_enrolment_request(
    config: ClinicConfig, credentials: Credentials, path: str, body: object, reply_type: type[T]
) -> T:
    client = EnrolmentClient(config.enrolment_addresses, create_node_context(credentials), config.source_host)
    return client.send_request(path, body, reply_type)


def _renew_certificate(config: ClinicConfig, credentials: Credentials) -> None:
    """The key stays the same, so the ledger needs no record and a revocation covers every certificate."""
    issued = send_enrolment_request(config, credentials, "/v1/renewals", {}, IssuedCertificate)
    expires_at = x509.load_pem_x509_certificate(issued.certificate).not_valid_after_utc
    if expires_at.timestamp() <= time.time():
        raise InputError(
            f"the new certificate expired at {expires_at}; check this clock and the coordinator's"
        )
    replace_file(credentials.certificate_file, issued.certificate, 0o644)


async def _keep_renewed(
    config: ClinicConfig, credentials: Credentials, reload_credentials: Callable[[], None]
) -> None:
    retry_s = POLL_S
    while True:
        try:
            renewal_time = compute_renewal_time(load_certificate(credentials.certificate_file))
            if time.time() < renewal_time:
                retry_s = POLL_S
                await asyncio.sleep(min(MAX_SLEEP_S, renewal_time - time.time()))
                continue
            async with credentials_lock:
                await asyncio.to_thread(_renew_certificate, config, credentials)
            reload_credentials()
            logger.info("renewed %s", credentials.certificate_file)
        except (InputError, RefusalError) as error:
            logger.warning("cannot renew %s: %s", credentials.certificate_file, error)
        # Also after a success: on a clock that is far ahead, every certificate is due at once.
        await asyncio.sleep(retry_s * random.uniform(0.5, 1))
        retry_s = min(2 * retry_s, MAX_SLEEP_S)


async def renew_certificates(config: ClinicConfig, reload_credentials: Callable[[], None]) -> None:
    """Run until cancelled."""
    async with asyncio.TaskGroup() as tasks:
        for credentials in filter(None, (config.credentials, config.witness)):
            tasks.create_task(_keep_renewed(config, credentials, reload_credentials))
