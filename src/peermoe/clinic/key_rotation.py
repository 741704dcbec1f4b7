"""Replaces the keys of a running clinic and its witness. See journal/key-rotation.md."""

import asyncio
import logging
from pathlib import Path
from typing import Literal

import msgspec
from aiohttp import web

from peermoe.clinic.renewal import credentials_lock, send_enrolment_request
from peermoe.config import ClinicConfig, Credentials
from peermoe.durations import MAX_SLEEP_S, POLL_S
from peermoe.enrolment import authority
from peermoe.enrolment.messages import IssuedCertificate, KeyRequest, RotationRequest
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response, decode_body
from peermoe.http_api.operations import Operation
from peermoe.runtime.tasks import TaskOwner
from peermoe.storage.files import read_file, replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.tls import load_identity

logger = logging.getLogger(__name__)


class _Rotation(msgspec.Struct):
    """Stored from before the first file changes until the ledger has revoked the old key."""

    request: RotationRequest
    old_fingerprint: str
    new_fingerprint: str
    # In PEM.
    key: bytes
    certificate: bytes
    format_version: Literal[1] = 1


class _ShareSecret(msgspec.Struct):
    """That of the process which rotated the key. Authors encrypt to it until the next process has joined."""

    secret: bytes
    format_version: Literal[1] = 1


def _get_share_secret_file(credentials: Credentials) -> Path:
    return credentials.key_file.with_suffix(".share")


def read_earlier_share_secrets(credentials: Credentials) -> list[bytes]:
    """Raises InputError."""
    path = _get_share_secret_file(credentials)
    return [read_json_file(path, _ShareSecret, "delete it").secret] if path.exists() else []


def _get_rotation_file(credentials: Credentials) -> Path:
    return credentials.key_file.with_suffix(".rotation")


def install_rotated_key(credentials: Credentials) -> _Rotation | None:
    """Return the stored rotation, unless `join` has replaced the key since. Raises InputError."""
    if not (path := _get_rotation_file(credentials)).exists():
        return None
    try:
        rotation = msgspec.json.decode(read_file(path), type=_Rotation)
    except msgspec.DecodeError:
        raise InputError(f"{path} is damaged; delete it, and run `rotate-key` again") from None
    if (fingerprint := load_identity(credentials.certificate_file).key) == rotation.old_fingerprint:
        replace_file(credentials.key_file, rotation.key)
        replace_file(credentials.certificate_file, rotation.certificate, 0o644)
    return rotation if fingerprint in (rotation.old_fingerprint, rotation.new_fingerprint) else None


def begin_rotation(config: ClinicConfig, credentials: Credentials, request: RotationRequest) -> None:
    """Enrol a new key beside the present one, and store the rotation."""
    key = authority.generate_key()
    body = KeyRequest(authority.create_signing_request(key))
    issued = send_enrolment_request(config, credentials, "/v1/keys", body, IssuedCertificate)
    fingerprints = (
        load_identity(credentials.certificate_file).key,
        authority.compute_fingerprint(key.public_key()),
    )
    rotation = _Rotation(request, *fingerprints, authority.encode_key(key), issued.certificate)
    replace_file(_get_rotation_file(credentials), msgspec.json.encode(rotation))


class KeyRotation:
    def __init__(
        self, config: ClinicConfig, endpoint: Endpoint, tasks: TaskOwner, share_secret: bytes
    ) -> None:
        self._config, self._endpoint, self._tasks = config, endpoint, tasks
        self._share_secret = _ShareSecret(share_secret)
        self._credentials = list(filter(None, (config.credentials, config.witness)))
        if any(_get_rotation_file(item).exists() for item in self._credentials):
            tasks.start_task(self._resume_rotations())

    @Operation("Replace the keys of this clinic and its witness", body=RotationRequest)
    async def rotate_keys(self, request: web.Request) -> web.Response:
        body = await decode_body(request, RotationRequest)
        if not self._config.enrolment_addresses:
            raise RefusalError(
                "bad_request", "this node has no enrolment_addresses at which to certify a key"
            )
        try:
            async with credentials_lock:
                path = _get_share_secret_file(self._config.credentials)
                await asyncio.to_thread(replace_file, path, encode_json_file(self._share_secret))
                for credentials in self._credentials:
                    await self._finish_rotation(credentials)
                    await asyncio.to_thread(begin_rotation, self._config, credentials, body)
                    await self._finish_rotation(credentials)
        except (InputError, RefusalError) as error:
            self._tasks.start_task(self._resume_rotations())
            message = f"an old key may still be valid, so repeat the command: {error}"
            raise RefusalError("coordinator_unreachable", message) from error
        identities = (load_identity(item.certificate_file) for item in self._credentials)
        return create_json_response({"keys": {identity.name: identity.key for identity in identities}})

    async def _finish_rotation(self, credentials: Credentials) -> None:
        # On the event loop, so that no connection loads the new key with the old certificate.
        if rotation := install_rotated_key(credentials):
            self._endpoint.reload_credentials()
            await asyncio.to_thread(
                send_enrolment_request, self._config, credentials, "/v1/rotations", rotation.request, dict
            )
        try:
            _get_rotation_file(credentials).unlink(missing_ok=True)
        except OSError as error:
            raise InputError(f"cannot delete {error.filename}: {error.strerror}") from error

    async def _resume_rotations(self) -> None:
        retry_s = POLL_S
        while True:
            try:
                async with credentials_lock:
                    for credentials in self._credentials:
                        await self._finish_rotation(credentials)
                return
            except (InputError, RefusalError) as error:
                logger.warning("cannot finish the key rotation: %s", error)
            await asyncio.sleep(retry_s := min(2 * retry_s, MAX_SLEEP_S))
