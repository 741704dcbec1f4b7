"""A real cluster whose rounds advance on demand, and whose contributions can be traced in its weights."""

import contextlib
import itertools
import json
import shutil
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy
from blake3 import blake3

from peermoe.config import ClinicConfig, load_config
from peermoe.enrolment.config_file import write_config
from peermoe.storage.files import replace_file
from tests.faults import scripted_model
from tests.faults.scripted_model import TENSOR_NAME
from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import format_contribution_path, wait_until

# Far above every timeout in these tests, so a round that waits for its deadline fails its test.
ROUND_DEADLINE_S = 240
TIMEOUT_S = 45
_UNLIMITED_ROUND = 1 << 30


@dataclass(eq=False)
class Tracer:
    """One contribution through the API. `receipt` is set once a clinic has answered "saved"."""

    clinic: str
    expert: int
    base_version: int
    base_digest: str
    delta: np.ndarray
    receipt: dict | None = None

    @property
    def contribution_id(self):
        return f"{self.clinic}:{self.expert}:{self.base_version}"

    @property
    def path(self):
        return format_contribution_path(self.expert, self.base_version, self.base_digest, 10)


class TracerCluster(LocalCluster):
    """No lineage merges except in `run_round`, or after `release_rounds`.

    It also checks, on every call, that no ledger record changes and that no served version decreases.
    """

    def __init__(
        self,
        directory,
        *arguments,
        encoding="int4",
        expert_bytes=512 << 10,
        inbound_count=5,
        outbound_count=2,
        holder_uplink_mbps=100,
        deadline_s=ROUND_DEADLINE_S,
    ):
        self.model_directory = directory / "model"
        self.model_directory.mkdir()
        model_file = shutil.copy(scripted_model.__file__, self.model_directory)
        self._script = {}
        self.update_script(
            expert_bytes=expert_bytes,
            last_allowed_round=0,
            example_counts={},
            blocked_trainers=[],
            trains_shared=False,
        )
        super().__init__(
            directory,
            *("--model", f"{model_file}:create_model", "--encoding", encoding),
            *("--round-deadline", deadline_s, *arguments),
            clinic_count=inbound_count + outbound_count,
            note_limit=10,
        )
        # Scoring them would make every clinic fetch experts that no test has asked it for.
        for path in self.data_directory.glob("*/test.csv"):
            path.unlink()
        self.outbound_names = self.write_test_links(inbound_count, holder_uplink_mbps)
        self.encoding = encoding
        self.element_count = expert_bytes // 4
        self.model = scripted_model.create_scripted_model(list("12345"), expert_bytes)
        self.coordinator = COORDINATOR
        self.tracers = []
        self._unused_experts = iter(range(scripted_model.EXPERT_COUNT - 1))
        self._tracer_keys = itertools.count()
        self._seen_records = []
        self._seen_versions = {}

    def __enter__(self):
        super().__enter__()
        self.wait_for_round(1)
        return self

    def __exit__(self, *_):
        # A clinic exits only after its trainer returns.
        self.update_script(last_allowed_round=_UNLIMITED_ROUND, blocked_trainers=[])
        super().__exit__()

    # Rounds

    def update_script(self, **fields):
        self._script |= fields
        replace_file(self.model_directory / "script.json", json.dumps(self._script).encode())

    def get_status(self):
        return self.wait_for_json(self.coordinator, "/v1/status", timeout_s=TIMEOUT_S)

    def allow_round(self):
        """Let the current round proceed, and return its number."""
        round_number = self.get_status()["round"]
        self.update_script(last_allowed_round=round_number)
        return round_number

    def block_trainer(self, clinic, expert):
        """Let the current round proceed until `clinic` is training `expert`, and return its number."""
        marker_file = self.model_directory / f"training-{clinic}"
        marker_file.unlink(missing_ok=True)
        self.update_script(example_counts={clinic: {expert: 10}}, blocked_trainers=[clinic])
        round_number = self.allow_round()
        wait_until(marker_file.exists)
        return round_number

    def run_round(self):
        """Return the number of the round that has closed."""
        round_number = self.allow_round()
        self.wait_for_json(
            self.coordinator, "/v1/status", lambda status: status["round"] > round_number, TIMEOUT_S
        )
        return round_number

    def run_rounds_until(self, condition, description):
        return wait_until(lambda: self.run_round() and condition(), TIMEOUT_S, description)

    def merge_contributions(self):
        self.run_rounds_until(lambda: not self.list_unmerged(), "the merge of every saved contribution")

    def release_rounds(self):
        self.update_script(last_allowed_round=_UNLIMITED_ROUND)

    def list_round_results(self):
        return self.get_json(self.coordinator, "/v1/rounds")["rounds"]

    # Contributions

    def allocate_expert(self):
        """Return an expert at version 0, so that tests which share the cluster stay independent."""
        return next(self._unused_experts)

    def create_tracer(self, clinic, expert, base=None):
        """`base` has a version and a digest. By default it is the head."""
        base = base or self.get_head(expert)
        delta = scripted_model.create_tracer(self.element_count, next(self._tracer_keys))
        self.tracers.append(Tracer(clinic, expert, base["version"], base["digest"], delta))
        return self.tracers[-1]

    def submit_tracer(self, tracer):
        body = safetensors.numpy.save({TENSOR_NAME: tracer.delta})
        response = self.send_request(tracer.clinic, "POST", tracer.path, body)
        if response.status < 300:
            assert tracer.receipt in (None, response.parse_json()), "the receipt of a repeat differs"
            tracer.receipt = response.parse_json()
        return response

    def save_tracer(self, tracer):
        """Retry while the outcome is unknown, as a client does. Return the status of the receipt."""

        def find_final_response():
            response = self.submit_tracer(tracer)
            return response.status != 503 and response

        response = wait_until(find_final_response, TIMEOUT_S, f"the receipt of {tracer.contribution_id}")
        assert response.status in (200, 201), response.body
        return response.status

    def save_contribution(self, clinic, expert, base=None):
        self.save_tracer(tracer := self.create_tracer(clinic, expert, base))
        return tracer

    def commit_version(self, clinic, expert):
        """Save one contribution and merge it. Return the new head."""
        self.save_contribution(clinic, expert)
        self.merge_contributions()
        return self.get_head(expert)

    # Observations

    def list_records(self, record_type=None, **fields):
        def read_records():
            records = []
            while (page := self._read_ledger_page(len(records))) is not None:
                if not page:
                    return records
                records += page

        records = wait_until(read_records, TIMEOUT_S, "the whole ledger")
        assert records[: len(self._seen_records)] == self._seen_records, "a committed record changed"
        self._seen_records = records
        fields |= {"type": record_type} if record_type else {}
        return [record for record in records if fields.items() <= record.items()]

    def _read_ledger_page(self, after):
        response = self.send_request(self.coordinator, "GET", f"/v1/ledger?after={after}")
        return None if response.status == 503 else response.parse_json()["records"]

    def list_versions(self, expert):
        """Return the expert's versions from 0 on, with the holders that each has now."""
        records = self.list_records()
        versions = [{"version": 0, "digest": records[0]["initial_digests"][str(expert)], "holders": []}]
        for record in (record for record in records if record.get("expert") == expert):
            if record["type"] == "version_committed":
                versions.append(record)
            elif record["type"] == "holders_changed" and record["contribution_id"] is None:
                versions = [
                    version | {"holders": record["holders"]}
                    if version["version"] == record["version"]
                    else version
                    for version in versions
                ]
        return versions

    def get_head(self, expert):
        return self.list_versions(expert)[-1]

    def get_saved_record(self, tracer):
        (record,) = self.list_records("contribution_saved", contribution_id=tracer.contribution_id)
        return record

    def get_holders(self, tracer):
        """Return the contribution's holders of record, after any repair."""
        return self.list_records(contribution_id=tracer.contribution_id)[-1]["holders"]

    def list_unmerged(self):
        records = self.list_records()
        saved = {record["contribution_id"] for record in records if record["type"] == "contribution_saved"}
        merged = (entry["contribution_id"] for record in records for entry in record.get("contributions", ()))
        return sorted(saved.difference(merged))

    def list_blobs(self, clinic):
        return self.get_json(clinic, "/v1/blobs")["blobs"]

    def find_blob_file(self, clinic, digest):
        """Return the blob's own file, or the pack that has its record, even a released one."""
        directory = Path(self.nodes[clinic].state_directory)
        for path in directory.glob("blobs/*.pack"):
            with contextlib.suppress(FileNotFoundError):
                if bytes.fromhex(digest) in path.read_bytes():
                    return path
        return next(directory.rglob(digest), None)

    def locate_blob(self, clinic, digest):
        """Return its file, and its range in that."""
        if (path := self.find_blob_file(clinic, digest)).name == digest:
            return path, slice(0, None)
        start = (content := path.read_bytes()).index(bytes.fromhex(digest)) + 40
        return path, slice(start, start + int.from_bytes(content[start - 8 : start], "little"))

    def get_problem_count(self, code):
        return self.get_json(self.coordinator, "/v1/fleet")["problem_counts"].get(code, 0)

    def get_clinic_state(self, clinic):
        clinics = self.get_json(self.coordinator, "/v1/fleet")["clinics"]
        return next(view["state"] for view in clinics if view["name"] == clinic)

    def wait_for_clinics(self):
        """Wait until the coordinator has a live session with every clinic and every witness."""
        self.wait_for_json(
            self.coordinator,
            "/v1/status",
            lambda status: (
                status["live_clinic_count"] == len(self.clinic_names)
                and len(status["connected_witnesses"]) == status["witness_count"]
            ),
            TIMEOUT_S,
        )

    def wait_for_error(self, name, path, text):
        def find_error():
            response = self.send_request(name, "GET", path)
            return response.status >= 400 and text in response.parse_json()["message"] and response

        return wait_until(find_error, TIMEOUT_S, f"{text!r} from {name}")

    def read_weights(self, clinic, expert, min_version=None):
        """Return the served version, its digest and its weights, after retrying any 503."""
        query = "" if min_version is None else f"?min_version={min_version}"

        def find_weights():
            response = self.send_request(clinic, "GET", f"/v1/experts/{expert}/weights{query}")
            return response.status != 503 and response

        response = wait_until(find_weights, TIMEOUT_S, f"expert {expert} at {clinic}")
        assert response.status == 200, response.body
        version, digest = int(response.headers["X-Version"]), response.headers["X-Digest"]
        assert blake3(response.body).hexdigest() == digest
        assert version >= self._seen_versions.get((clinic, expert), 0), f"{clinic} went backwards"
        self._seen_versions[clinic, expert] = version
        return version, digest, safetensors.numpy.load(response.body)[TENSOR_NAME]

    # Faults

    def find_process(self, pid):
        """Return the process if `start_node` started it, and None if the launcher did."""
        return next((process for process in self.processes.values() if process.pid == pid), None)

    def restart_nodes(self, *names, change_disk=lambda name: None):
        """Kill all of `names` before any restarts. Return their new processes by name."""
        self.kill_nodes(*names)
        for name in names:
            change_disk(name)
        processes = {name: self.start_node(name, wait=False) for name in names}
        for name in names:
            self.wait_for_ready(name)
        self.wait_for_clinics()
        return processes

    def reconfigure_clinics(self, names, **fields):
        for name in names:
            path = Path(self.nodes[name].config_file)
            write_config(path, msgspec.structs.replace(load_config(path, ClinicConfig), **fields))
        self.restart_nodes(*names)
