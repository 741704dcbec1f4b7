"""A cluster with a standby under client load, and the faults that a schedule can apply to it from outside."""

import http.client
import itertools
import json
import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import safetensors.numpy
from blake3 import blake3

from benchmarks.faults.approved_answers import ApprovedAnswers
from benchmarks.faults.directed import model
from peermoe.model.synthetic import TENSOR_NAME
from peermoe.storage.files import replace_file
from peermoe.testing.checker.workload import TEXTS
from tests.support.cluster import LocalCluster
from tests.support.commands import format_contribution_path, wait_until

TIMEOUT_S = 60
HOUR_S = 3600
SLOT_LENGTH = 128
TRACER_AMPLITUDE = 2.0**-7
# Clients contribute to both experts with trainers, one that can split, and one that does neither.
LOADED_EXPERTS = (0, 1, 2, 16)
_MIN_EXAMPLE_COUNT = 20


@dataclass(eq=False)
class Tracer:
    """An API delta with random signs in its own slot. Its `example_count` identifies it in the ledger."""

    expert: int
    slot: int
    base: dict
    # The clinic, the status and the body of each answer. The status is 0 if there was none.
    answers: list = field(default_factory=list)

    @property
    def example_count(self):
        return _MIN_EXAMPLE_COUNT + self.slot

    @property
    def indices(self):
        return slice(self.slot * SLOT_LENGTH, (self.slot + 1) * SLOT_LENGTH)

    @property
    def values(self):
        return np.random.default_rng(self.slot).choice([-TRACER_AMPLITUDE, TRACER_AMPLITUDE], SLOT_LENGTH)

    @property
    def receipt(self):
        return next((body for _, status, body in self.answers if status in (200, 201)), None)


class Network(LocalCluster):
    """Every request and answer goes to `history.jsonl`. It must run in its own network namespace."""

    def __init__(
        self,
        directory,
        arguments=(),
        interval_s=1,
        inbound_count=6,
        row_count=256,
        is_hourly=False,
        is_flat=False,
        uplinks_mbps=(),
    ):
        """With `is_hourly`, rounds open only within `open_rounds`, so most faults hit an idle network."""
        self.interval_s, self.row_count = interval_s, row_count
        self.expert_shape = (row_count * model.COLUMN_COUNT,) if is_flat else (row_count, model.COLUMN_COUNT)
        self.is_hourly = is_hourly or not self.has_short_rounds
        interval_s = HOUR_S if is_hourly else interval_s
        self._last_clinic = f"clinic-{inbound_count + 1:04}"
        self._script_file = directory / "script.json"
        self.set_minority([])
        model_file = shutil.copy(model.__file__, directory)
        super().__init__(
            directory,
            *("--model", f"{model_file}:create_model", "--standbys", 1, "--round-interval", interval_s),
            *arguments,
            clinic_count=inbound_count + 2,
            inbound_count=inbound_count,
            note_limit=10,
        )
        self.write_test_links(inbound_count, uplinks_mbps=uplinks_mbps)
        self.records, self.tracers, self.reads, self.violations = [], [], [], []
        self.revoked_names = set()
        self.approved_answers, self.default_answer_counts = ApprovedAnswers(), Counter()
        self.started_at = time.monotonic()
        self._history = (directory / "history.jsonl").open("a", buffering=1)
        self._slots = [itertools.count() for _ in range(model.EXPERT_COUNT)]
        # By expert, over all clinics, as a client that moves between them would keep it.
        self._highest_versions = Counter()
        self._ledger_lock = threading.Lock()
        self._stop, self._threads = threading.Event(), []

    def __enter__(self):
        super().__enter__()
        self.coordinator_names = [name for name in self.nodes if name not in self.clinic_names]
        self.outbound_names = [name for name in self.clinic_names if name not in self.inbound_names]
        self.active_name = self.coordinator_names[0]
        wait_until(lambda: self.list_records("round_closed"), TIMEOUT_S, "the first round")
        return self

    def __exit__(self, *_):
        self._stop.set()
        super().__exit__()

    @property
    def has_short_rounds(self):
        return self.interval_s < TIMEOUT_S

    def log_event(self, text, **fields):
        event = {
            "time": time.time(),
            "elapsed_s": round(time.monotonic() - self.started_at, 2),
            "event": text,
        }
        self._history.write(json.dumps(event | fields) + "\n")

    def check_condition(self, condition, message):
        if not condition:
            self.violations.append(message)
            self.log_event("violation", message=message)

    # Requests

    def call_node(self, name, method, path, body=None, timeout_s=15):
        """Return the status and the JSON body, or 0 and {} without an answer."""
        try:
            response = self.send_request(name, method, path, body, timeout_s)
        except (OSError, http.client.HTTPException):
            status, answer = 0, {}
        else:
            status, answer = response.status, response.parse_json() if response.body else {}
        self.log_event("request", node=name, method=method, path=path, status=status, answer=answer)
        self.check_condition(
            status < 500 or status == 503, f"{name} answered {method} {path} with {status} {answer}"
        )
        return status, answer

    def try_coordinator(self, method, path, body=None, timeout_s=2):
        """Return the first definite answer of any coordinator, or None."""
        first_name = self.active_name
        for name in sorted(self.coordinator_names, key=lambda name: name != first_name):
            status, answer = self.call_node(name, method, path, body, timeout_s)
            if status not in (0, 503):
                # Another thread may have learnt of a takeover meanwhile.
                self.active_name = self.active_name if name == first_name else name
                return status, answer
        return None

    def call_coordinator(self, method, path, body=None):
        timeout_s = 2 if method == "GET" else 20
        status, answer = wait_until(
            lambda: self.try_coordinator(method, path, body, timeout_s), TIMEOUT_S, f"{method} {path}"
        )
        assert status < 300, (method, path, status, answer)
        return answer

    def get_status(self):
        return self.call_coordinator("GET", "/v1/status?confirm=false")

    def get_active_name(self):
        self.get_status()
        return self.active_name

    def get_standby_name(self):
        active_name = self.get_active_name()
        return next(name for name in self.coordinator_names if name != active_name)

    @contextmanager
    def open_rounds(self):
        """In an hourly network, act as an operator who asks for a round at the schedule's own interval."""
        has_ended = threading.Event()

        def request_rounds():
            while self.is_hourly and not has_ended.is_set():
                self.try_coordinator("POST", "/v1/rounds")
                has_ended.wait(min(max(self.interval_s, 0.1), 1))

        with ThreadPoolExecutor(1) as pool:
            requests = pool.submit(request_rounds)
            try:
                yield
            finally:
                has_ended.set()
            requests.result()

    def run_rounds_until(self, condition, description):
        with self.open_rounds():
            return wait_until(condition, TIMEOUT_S, description)

    def wait_for_rounds(self, count):
        target = self.get_status()["round"] + count
        self.run_rounds_until(lambda: self.get_status()["round"] >= target, f"round {target}")

    def wait_for_repair(self):
        def is_repaired():
            return self.call_coordinator("GET", "/v1/status")["under_replicated_count"] == 0

        wait_until(is_repaired, TIMEOUT_S, "under_replicated_count == 0")

    def pause_training(self):
        self.call_coordinator("POST", "/v1/pause")
        wait_until(lambda: self.get_status()["phase"] == "paused", TIMEOUT_S, "phase paused")

    def resume_training(self):
        self.call_coordinator("POST", "/v1/resume")

    # The ledger

    def follow_ledger(self):
        """Read one page, which overlaps the last known record. Return whether it was the last page."""
        with self._ledger_lock:
            after = max(len(self.records) - 1, 0)
            if not (result := self.try_coordinator("GET", f"/v1/ledger?after={after}")):
                return False
            page = result[1]["records"]
            if page and self.records:
                self.check_condition(page[0] == self.records[-1], f"record {after + 1} changed to {page[0]}")
            self.check_condition(
                page, f"{self.active_name} served a ledger that ends before record {after + 1}"
            )
            self.records += page[len(self.records) - after :]
            if len(page) > 1:
                return False
            # A page also ends before a large batch, so only an empty one is the end of the ledger.
            if not (result := self.try_coordinator("GET", f"/v1/ledger?after={len(self.records)}")):
                return False
            self.records += result[1]["records"]
            return not result[1]["records"]

    def list_records(self, record_type, **fields):
        wait_until(self.follow_ledger, TIMEOUT_S, "the end of the ledger")
        expected = (fields | {"type": record_type}).items()
        return [record for record in self.records if expected <= record.items()]

    def get_head(self, expert):
        """Return the root lineage's head, with the holders that it has now."""
        lineages = self.call_coordinator("GET", "/v1/fleet")["lineages"]
        return next(item for item in lineages if item["lineage"] == expert)

    # Clients

    def read_base(self, clinic, expert, min_version=0):
        def find_base():
            status, answer = self.call_node(clinic, "GET", f"/v1/experts/{expert}?min_version={min_version}")
            return status == 200 and answer

        return wait_until(find_base, TIMEOUT_S, f"expert {expert} >= {min_version} at {clinic}")

    def read_weights(self, clinic, expert, min_version=0):
        def find_weights():
            path = f"/v1/experts/{expert}/weights?min_version={min_version}"
            response = self.send_request(clinic, "GET", path, timeout_s=15)
            return response.status == 200 and response

        response = wait_until(find_weights, TIMEOUT_S, f"weights {expert} >= {min_version} at {clinic}")
        weights = safetensors.numpy.load(response.body)[TENSOR_NAME].reshape(-1)
        return int(response.headers["X-Version"]), blake3(response.body).hexdigest(), weights

    def create_tracer(self, expert, base):
        self.tracers.append(tracer := Tracer(expert, next(self._slots[expert]), base))
        return tracer

    def submit_tracer(self, tracer, clinic, timeout_s=15, after_refusal=None):
        delta = np.zeros(self.row_count * model.COLUMN_COUNT, np.float32)
        delta[tracer.indices] = tracer.values
        base = tracer.base
        path = format_contribution_path(tracer.expert, base["version"], base["digest"], tracer.example_count)
        path += f"&after_refusal={after_refusal}" if after_refusal else ""
        body = safetensors.numpy.save({TENSOR_NAME: delta.reshape(self.expert_shape)})
        status, answer = self.call_node(clinic, "POST", path, body, timeout_s)
        tracer.answers.append((clinic, status, answer))
        return status

    def resolve_tracer(self, tracer, *clinics, after_refusal=None):
        """Retry at each of `clinics` in turn until the answer is definite, and return its status."""
        names = itertools.cycle(clinics)
        wait_until(
            lambda: self.submit_tracer(tracer, next(names), after_refusal=after_refusal) not in (0, 503),
            TIMEOUT_S,
            f"a definite answer for slot {tracer.slot} of expert {tracer.expert} at {clinics}",
        )
        return tracer.answers[-1][1]

    def save_tracer(self, clinic, expert):
        tracer = self.create_tracer(expert, self.read_base(clinic, expert))
        assert self.resolve_tracer(tracer, clinic) in (200, 201), tracer.answers
        return tracer

    def commit_version(self, clinic, expert):
        """Save a tracer, and return the record that merged it once `clinic` serves it."""
        contribution_id = self.save_tracer(clinic, expert).receipt["contribution_id"]

        def find_merge():
            for record in self.list_records("version_committed", expert=expert):
                if any(entry["contribution_id"] == contribution_id for entry in record["contributions"]):
                    return record
            return None

        record = self.run_rounds_until(find_merge, f"the merge of {contribution_id}")
        self.read_base(clinic, expert, record["version"])
        return record

    def start_load(self):
        steps = [
            (self.follow_ledger, 0.2),
            *[(self._step_contributor, 0.5)] * (2 if self.has_short_rounds else 0),
        ]
        steps += [(lambda name=name: self._step_reader(name), 0.1) for name in self.clinic_names]
        self._threads = [threading.Thread(target=self._repeat_step, args=step, daemon=True) for step in steps]
        for thread in self._threads:
            thread.start()

    def stop_load(self):
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def _repeat_step(self, step, interval_s):
        while not self._stop.wait(interval_s):
            try:
                step()
            except Exception as error:
                self.check_condition(False, f"a client failed: {error!r}")

    def _step_reader(self, clinic):
        """One sequential reader per clinic, so the order of `reads` is the order of its answers."""
        expert = random.choice([*model.TRAINED_EXPERTS, random.randrange(model.USED_EXPERT_COUNT)])
        method, path, body = random.choice(
            [
                ("GET", "/v1/experts", None),
                ("GET", f"/v1/experts/{expert}/weights?min_version=0", None),
                ("GET", f"/v1/experts/{expert}/weights?min_version={self._highest_versions[expert]}", None),
                ("POST", "/v1/predict", {"texts": [f"pain {random.randrange(100)}"], "channel": "latest"}),
                ("POST", "/v1/predict", {"texts": TEXTS}),
            ]
        )
        try:
            response = self.send_request(clinic, method, path, body, timeout_s=3)
        except (OSError, http.client.HTTPException):
            return
        if response.status != 200:
            self.check_condition(response.status == 503, f"{clinic} answered {path} with {response.status}")
            return
        if "weights" in path:
            version, digest = int(response.headers["X-Version"]), blake3(response.body).hexdigest()
            served = [{"expert": expert, "version": version, "digest": digest}]
            self.check_condition(
                version >= int(path.rpartition("=")[2]), f"P2: {clinic} served {version} for {path}"
            )
            self._highest_versions[expert] = max(version, self._highest_versions[expert])
        else:
            answer = response.parse_json()
            if body and "channel" not in body:
                for rule, is_satisfied, detail in self.approved_answers.check_answer(clinic, answer):
                    self.check_condition(is_satisfied, f"{rule}: {detail}")
                self.default_answer_counts[clinic] += 1
                if answer["channel"] == "approved":
                    return
            served = answer["predictions"][0]["experts"] if body else answer["experts"]
        self.reads += [(clinic, path, item) for item in served]
        self.log_event(
            "read",
            node=clinic,
            path=path,
            served=[(item["expert"], item["version"]) for item in served[: model.USED_EXPERT_COUNT]],
        )

    def _step_contributor(self):
        """Submit a delta, and retry an unknown outcome at other clinics."""
        clinic, expert = random.choice(self.clinic_names), random.choice(LOADED_EXPERTS)
        status, base = self.call_node(clinic, "GET", f"/v1/experts/{expert}", timeout_s=1)
        if status == 200:
            tracer = self.create_tracer(expert, base)
            while self.submit_tracer(tracer, clinic, 2) in (0, 503) and not self._stop.wait(0.3):
                clinic = random.choice(self.clinic_names)

    # Faults

    def set_minority(self, names):
        """The matcher gives `names` their own cohort of every matched expert."""
        replace_file(
            self._script_file,
            json.dumps(
                {"minority": names, "expert_shape": self.expert_shape, "last_clinic": self._last_clinic}
            ).encode(),
        )

    def kill_nodes(self, *names):
        self.log_event("kill", nodes=names)
        super().kill_nodes(*names)

    def start_nodes(self, *names):
        self.log_event("start", nodes=names)
        for name in names:
            self.start_node(name, wait=False)

    def replace_disks(self, copies):
        """Kill the nodes in `copies`, and give each its copy, or an empty directory for None."""
        self.kill_nodes(*copies)
        self.log_event("replace_disks", copies={name: str(copy) for name, copy in copies.items()})
        for name, copy in copies.items():
            self.replace_state(name, copy)

    def replace_witness_database(self, name, copy):
        """Only the stopped node's ledger copy is lost or old; its blobs stay."""
        directory = Path(self.nodes[name].state_directory)
        for path in directory.glob("witness.sqlite*"):
            path.unlink()
        for path in copy.glob("witness.sqlite*") if copy else ():
            shutil.copy(path, directory)

    def wipe_nodes(self, *names):
        self.replace_disks(dict.fromkeys(names))
        self.start_nodes(*names)

    def wait_for_catch_up(self, *names):
        for name in names:
            self.wait_for_json(name, "/v1/status", lambda status: status["caught_up"], TIMEOUT_S)

    @contextmanager
    def pause_nodes(self, *names):
        self.log_event("pause", nodes=names)
        for name in names:
            self.pause_node(name)
        try:
            yield
        finally:
            self.log_event("resume", nodes=names)
            for name in names:
                self.resume_node(name)

    @contextmanager
    def block_packets(self, sources, destinations, verdict="drop"):
        """Apply an nftables `verdict` to packets from `sources` to `destinations`, in that direction only."""
        table = f"block_{random.getrandbits(32)}"
        source_set, destination_set = (
            ", ".join(self.nodes[name].address for name in names) for names in (sources, destinations)
        )
        rule = f"ip saddr {{ {source_set} }} ip daddr {{ {destination_set} }} ip protocol tcp {verdict}"
        script = f"table ip {table} {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}"
        self.log_event("block", sources=sources, destinations=destinations, verdict=verdict)
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        try:
            yield
        finally:
            self.log_event("unblock", sources=sources, destinations=destinations)
            subprocess.run(["nft", "delete", "table", "ip", table], check=True)
