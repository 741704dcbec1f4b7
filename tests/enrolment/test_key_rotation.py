"""Keys are rotated on a network of real processes."""

import shutil

import msgspec
import pytest

from peermoe.clinic.key_rotation import begin_rotation, read_earlier_share_secrets
from peermoe.clinic.renewal import send_enrolment_request
from peermoe.config import ClinicConfig, load_config
from peermoe.enrolment.messages import RotationRequest
from peermoe.errors import RefusalError
from peermoe.masking.primitives import KeyPair
from peermoe.transport.tls import load_identity
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, Deployment


def wait_for_members(deployment, count):
    deployment.wait_for_json(
        COORDINATOR,
        "/v1/status",
        lambda status: status["live_clinic_count"] == len(status["connected_witnesses"]) == count,
    )


def test_rotation_keeps_contributions_and_votes_and_survives_a_crash(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=3) as deployment:
        shutil.rmtree(tmp_path / "data")
        deployment.start_founders(3)
        first, second, crashed = names = deployment.clinic_names
        wait_until(lambda: deployment.read_ledger("round_closed"))
        wait_for_members(deployment, 3)
        saved_ids = {deployment.save_constant_delta(name, 0, 1e-3, 10) for name in names}
        backup = shutil.copytree(
            tmp_path / first, tmp_path / "backup", ignore=shutil.ignore_patterns("state")
        )
        old = load_config(backup / "clinic.toml", ClinicConfig)
        joins = deployment.read_ledger("clinic_joined")

        for name in (first, second):
            deployment.run_command(name, "rotate-key", "--reason", "a drill")
            wait_for_members(deployment, 3)
        records = deployment.read_ledger("node_revoked")
        assert [record["name"] for record in records] == [first, "witness-1", second, "witness-2"]
        assert all(r["actor"] and r["time"] and r["operator_reason"] == "a drill" for r in records)
        assert deployment.read_ledger("clinic_joined") == joins
        # The next process must open what authors encrypt to the key in the ledger until then.
        (secret,) = read_earlier_share_secrets(
            load_config(deployment.get_config_file(first), ClinicConfig).credentials
        )
        share_keys = {record["clinic"]: msgspec.convert(record["share_key"], bytes) for record in joins}
        assert KeyPair(secret).public_key == share_keys[first]
        deployment.wait_for_json(
            first, "/v1/status", lambda status: status["connected"] and status["caught_up"]
        )
        for credentials, record in zip((old.credentials, old.witness), records, strict=False):
            assert record["keys"] == [load_identity(credentials.certificate_file).key]
            with pytest.raises(RefusalError, match="revoked"):
                send_enrolment_request(old, credentials, "/v1/rotations", RotationRequest(), dict)

        # The crash follows a lost answer, and leaves the new key beside the old certificate.
        config = load_config(deployment.get_config_file(crashed), ClinicConfig)
        deployment.kill_node(crashed)
        for _ in range(2):
            begin_rotation(config, config.credentials, RotationRequest("ada", "interrupted"))
        rotation_file = config.credentials.key_file.with_suffix(".rotation")
        stored = msgspec.json.decode(rotation_file.read_bytes())
        config.credentials.key_file.write_bytes(msgspec.convert(stored["key"], bytes))
        deployment.start_node(crashed)
        wait_until(lambda: not rotation_file.exists())
        record = deployment.read_ledger("node_revoked")[-1]
        assert (record["actor"], len(record["keys"])) == (f"{crashed} (ada)", 2)
        assert stored["old_fingerprint"] in record["keys"]

        deployment.kill_node(COORDINATOR)
        assert "repeat" in deployment.run_command(first, "rotate-key", expected_code=1).stderr
        config_file = deployment.get_config_file(COORDINATOR)
        config_file.write_text(config_file.read_text().replace("interval_s = 3600", "interval_s = 1"))
        deployment.start_coordinator()

        def list_merged_ids():
            records = deployment.read_ledger("version_committed")
            return {entry["contribution_id"] for record in records for entry in record["contributions"]}

        deployment.wait_for_ready(COORDINATOR)
        wait_until(lambda: list_merged_ids() == saved_ids)
        # Only the two rotated witnesses remain to commit this.
        deployment.kill_node(crashed)
        deployment.run_command(COORDINATOR, "pause")
