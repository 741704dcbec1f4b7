"""A coordinator's wrong clock must leave no certificate that is unusable on a correct one."""

import subprocess
import sys
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes

from peermoe.cli.node_api import load_node_config
from peermoe.clinic import renewal
from peermoe.config import Credentials
from peermoe.enrolment import authority
from peermoe.enrolment.messages import IssuedCertificate
from peermoe.errors import InputError
from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment

RUN_60_DAYS_AHEAD = """
import time, types
from datetime import datetime
get_time = time.time
time.time = lambda: get_time() + 60 * 86400
from peermoe.enrolment import authority
authority.datetime = types.SimpleNamespace(now=lambda zone: datetime.fromtimestamp(time.time(), zone))
from peermoe.__main__ import main
main()
"""


def issue_as_release_0_1(issuer, certificate, offset_days):
    issued_at = datetime.now(UTC) + timedelta(offset_days)
    validity = issued_at - timedelta(1), issued_at + timedelta(90)
    builder = x509.CertificateBuilder(
        certificate.issuer, certificate.subject, certificate.public_key(), 2**63, *validity
    )
    return builder.sign(issuer.key, hashes.SHA256())


def restart_and_train(deployment):
    deployment.start_coordinator()
    deployment.wait_for_round(deployment.wait_for_ready(COORDINATOR, timeout_s=120)["round"] + 2)
    deployment.kill_node(COORDINATOR)


@pytest.fixture
def issuer(tmp_path):
    return authority.create_authority(tmp_path / "ca.crt", tmp_path / "ca.key")


def issue_with_clock_offset(issuer, monkeypatch, offset_days):
    clock = SimpleNamespace(now=lambda zone: datetime.now(zone) + timedelta(offset_days))
    monkeypatch.setattr(authority, "datetime", clock)
    return issuer.issue_certificate("north", "clinic", authority.generate_key().public_key(), 90)


def test_training_continues_after_a_coordinator_start_60_days_ahead(tmp_path):
    with Deployment(
        tmp_path, "--witnesses", 3, "--round-interval", 1, *SMALL_MODEL, clinic_count=3
    ) as deployment:
        deployment.start_founders(3)
        deployment.kill_node(COORDINATOR)
        config_file = deployment.get_config_file(COORDINATOR)
        command = [sys.executable, "-c", RUN_60_DAYS_AHEAD, "coordinator", "run", "--config", config_file]
        deployment.processes[COORDINATOR] = subprocess.Popen(command)
        deployment.wait_for_round(deployment.wait_for_ready(COORDINATOR)["round"] + 1)
        deployment.kill_node(COORDINATOR)
        restart_and_train(deployment)


def test_a_postdated_certificate_of_release_0_1_is_replaced_at_start(tmp_path):
    with Deployment(tmp_path, *SMALL_MODEL, clinic_count=3) as deployment:
        config = load_node_config(deployment.get_config_file(COORDINATOR))
        issuer = authority.load_authority(config.credentials.ca_file, config.enrolment.ca_key_file)
        path = config.credentials.certificate_file
        postdated = issue_as_release_0_1(issuer, authority.load_certificate(path), 60)
        assert (
            authority.compute_renewal_time(postdated)
            == (postdated.not_valid_after_utc - timedelta(45)).timestamp()
        )
        authority.write_certificate(path, postdated)
        deployment.start_coordinator()
        assert authority.load_certificate(path).not_valid_before_utc < datetime.now(UTC)


def test_a_clinic_certificate_issued_on_a_clock_that_is_ahead_is_valid_now(issuer, monkeypatch):
    assert issue_with_clock_offset(issuer, monkeypatch, 10).not_valid_before_utc < datetime.now(UTC)


def test_a_clinic_keeps_its_certificate_if_the_new_one_has_expired(issuer, monkeypatch, tmp_path):
    credentials = Credentials(
        ca_file=tmp_path / "ca.crt", certificate_file=tmp_path / "node.crt", key_file=tmp_path / "node.key"
    )
    issuer.issue_credentials("north", "clinic", credentials, 90)
    expected = credentials.certificate_file.read_bytes()
    reply = IssuedCertificate(
        authority.encode_certificate(issue_with_clock_offset(issuer, monkeypatch, -100))
    )
    monkeypatch.setattr(renewal.EnrolmentClient, "send_request", lambda *_: reply)
    with pytest.raises(InputError, match="check this clock and the coordinator's"):
        renewal._renew_certificate(SimpleNamespace(enrolment_addresses=[], source_host=None), credentials)
    assert credentials.certificate_file.read_bytes() == expected
