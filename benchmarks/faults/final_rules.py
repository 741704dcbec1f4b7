"""Checks of documented behaviour that `peermoe check` and `peermoe audit` do not make."""

import json
import socket
import ssl
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
import psutil
import safetensors.numpy
from blake3 import blake3

from benchmarks.faults.final_injector import SERVER, VERSION_TYPES, ClusterView

CANARY = "Zbigniewska-MRN-77301942"
UPLOAD_SLOT_LIMIT = 64
# A clinic can be paused for 60 s, twice in a row.
ANSWER_TIMEOUT_S = 130


class ExtraRules:
    def __init__(self, view: ClusterView) -> None:
        self.view = view
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []

    def check_rule(self, rule: str, is_satisfied: bool, detail: object) -> None:
        self.counts[rule] += 1
        if not is_satisfied:
            self.violations.append(f"{rule}: {detail}")

    def probe_partition(self, name: str, was_serving: bool) -> None:
        """A clinic that is cut off keeps serving the shared parts, and cannot save a new contribution."""
        status, body = self.view.send_request(name, "/v1/experts/shared/weights")
        if status and was_serving:
            self.check_rule("cut_off_clinic_serves", status == 200, (name, status, body[:200]))
        self.view.send_request(name, "/v1/predict", json.dumps({"texts": [f"{CANARY} pain"]}).encode(), 1)
        with self.view.lock:
            saves = [r for r in self.view.records[-20000:] if r.get("clinic") == name and "base_digest" in r]
        if not saves:
            return
        path = f"/v1/experts/{saves[-1]['expert']}"
        base = self.view.fetch_json(name, path)
        status, body = self.view.send_request(name, f"{path}/weights")
        if not base or status != 200:
            return
        rng = np.random.default_rng([len(self.view.records), *name.encode()])
        tensors = safetensors.numpy.load(body)
        delta = {key: rng.normal(0, 1e-4, value.shape).astype(np.float32) for key, value in tensors.items()}
        path += f"/contributions?base_version={base['version']}&base_digest={base['digest']}&example_count=1"
        status, body = self.view.send_request(name, path, safetensors.numpy.save(delta), 3)
        self.counts[f"answers of cut-off authors with status {status}"] += 1
        self.check_rule("cut_off_clinic_cannot_save", status not in (200, 201), (name, body))

    def check_ledger(self, coordinator_start_count: int) -> None:
        # `update_ledger` can return before the end of the ledger, for example on a timeout.
        last_sequence = json.loads(self.wait_for_answer(SERVER, "/v1/status")[1])["sequence"]
        deadline_s = time.monotonic() + ANSWER_TIMEOUT_S
        while (sequence := self.view.update_ledger()) < last_sequence and time.monotonic() < deadline_s:
            time.sleep(0.1)
        self.check_rule("whole_ledger_is_read", sequence >= last_sequence, (sequence, last_sequence))
        epochs = [record["epoch"] for record in self.view.records if record["type"] == "epoch_started"]
        is_rising = all(earlier < later for earlier, later in pairwise(epochs))
        self.check_rule("epochs_rise", is_rising and 1 < len(epochs) <= coordinator_start_count, epochs)
        for record in self.view.records:
            self.counts[f"records of type {record['type']}"] += 1
            if holders := record.get("holders"):
                is_inbound = all(self.view.clinics[name]["inbound"] for name in holders)
                self.check_rule("holders_are_inbound", is_inbound, record)
            if record["type"] == "holders_changed":
                self.check_rule("remainder_survives", not record["remainder_lost"], record)
        self.check_selection()
        self.check_moves()
        self.check_retirements()

    def check_selection(self) -> None:
        """A trainer saves at most 8 contributions a round. Late work makes only the total decidable."""
        save_counts: Counter[str] = Counter()
        round_number = 0
        for record in self.view.records:
            if record["type"] == "round_opened":
                round_number = record["round"]
            elif record["type"] == "contribution_saved" and not record["is_external"]:
                save_counts[record["clinic"]] += 1
                self.check_rule(
                    "at_most_8_experts", save_counts[record["clinic"]] <= 8 * round_number, record
                )

    def check_moves(self) -> None:
        """A move follows an empty version on its destination, and no merge of its round follows it."""
        has_moved = False
        for previous, record in pairwise(self.view.records):
            if record["type"] == "clinics_moved":
                is_empty = previous["type"] == "version_committed" and not previous["contributions"]
                is_valid = is_empty and previous["lineage"] == record["lineage"]
                self.check_rule("move_follows_empty_version", is_valid, record)
                has_moved = True
            elif record["type"] == "round_opened":
                has_moved = False
            elif record.get("contributions"):
                self.check_rule("moves_are_between_rounds", not has_moved, record["sequence"])

    def check_retirements(self) -> None:
        """Only its author's revocation or its lineage's rollback retires a save. A revocation is final."""
        saves, revoked_names = {}, set()
        for record in self.view.records:
            if revoked_names:
                names = {record.get("clinic"), *record.get("holders", ())}
                self.check_rule("revoked_clinic_takes_no_part", not names & revoked_names, record)
            if record["type"] == "contribution_saved":
                saves[record["contribution_id"]] = record
            elif record["type"] == "node_revoked":
                revoked_names.add(record["name"])
            for identity in record.get("retired_contributions", ()):
                saved = saves[identity]
                cause = record["type"], record.get("name", record.get("lineage"))
                allowed = ("node_revoked", saved["clinic"]), ("version_rolled_back", saved["lineage"])
                self.check_rule("retirement_has_a_cause", cause in allowed, (identity, cause))

    def check_revocation(self, name: str) -> None:
        """Revoke a holder. Its replicas must be rebuilt, and two more rounds must close."""
        status, body = self.view.send_request(
            SERVER, "/v1/revocations", json.dumps({"name": name}).encode(), 60
        )
        self.check_rule("revocation_is_accepted", status == 200, (status, body[:200]))
        self.view.update_ledger()
        last_round, deadline_s = self.view.closed_round + 2, time.monotonic() + ANSWER_TIMEOUT_S
        is_rebuilt = False
        while not is_rebuilt and time.monotonic() < deadline_s:
            time.sleep(0.5)
            self.view.update_ledger()
            records = [*self.view.unmerged.values(), *self.view.heads.values()]
            is_rebuilt = self.view.closed_round >= last_round and all(
                name not in r["holders"] for r in records
            )
        self.check_rule("revoked_holder_is_replaced", is_rebuilt, name)

    def check_coordinator(self) -> None:
        for path, body in (("/v1/experts/0/weights", None), ("/v1/experts/0/contributions", b"0")):
            status, _ = self.view.send_request(SERVER, path, body, ANSWER_TIMEOUT_S)
            self.check_rule("coordinator_has_no_expert_endpoint", status == 404, (path, status))

    def wait_for_answer(self, name: str, path: str) -> tuple[int, bytes]:
        deadline_s = time.monotonic() + ANSWER_TIMEOUT_S
        while (answer := self.view.send_request(name, path))[0] != 200 and time.monotonic() < deadline_s:
            time.sleep(0.5)
        return answer

    def check_heads(self, running_names: set[str]) -> None:
        """The last contributor to each lineage, traced or not, serves committed weights at its last merge."""
        authors: dict[str, str] = {}
        merges: dict[tuple[str, int], tuple[str, int]] = {}
        for record in self.view.records:
            if record["type"] == "contribution_saved":
                authors[record["contribution_id"]] = record["clinic"]
            elif record["type"] == "version_committed" and record["expert"] != "shared":
                for entry in record["contributions"]:
                    if (name := authors[entry["contribution_id"]]) in running_names:
                        merges[record["expert"], record["lineage"]] = name, record["version"]
        reads = [(name, expert, version) for (expert, _), (name, version) in merges.items()]

        def fetch_digest(read: tuple[str, str, int]) -> str:
            status, body = self.wait_for_answer(
                read[0], f"/v1/experts/{read[1]}/weights?min_version={read[2]}"
            )
            return blake3(body).hexdigest() if status == 200 else f"status {status}"

        with ThreadPoolExecutor(64) as pool:
            digests = list(pool.map(fetch_digest, reads))
        self.view.update_ledger()
        commits = [record for record in self.view.records if record["type"] in VERSION_TYPES]
        for (name, expert, version), digest in zip(reads, digests, strict=True):
            valid = {r["digest"] for r in commits if r["expert"] == expert and r["version"] >= version}
            self.check_rule("every_lineage_is_served", digest in valid, (name, expert, version, digest))

    def check_nodes(self) -> set[str]:
        """Check every node's process, listeners and token check. Return the names of those not paused."""
        listeners: dict[int | None, set[str]] = {}
        pids = {int(Path(node["pid_file"]).read_text()) for node in self.view.nodes.values()}
        endpoints = []
        for connection in psutil.net_connections("tcp"):
            if connection.status == psutil.CONN_LISTEN and connection.laddr and connection.pid in pids:
                endpoints.append((connection.laddr.ip, connection.laddr.port))
                listeners.setdefault(connection.pid, set()).add(connection.laddr.ip)
        running_names = set()
        for name, node in self.view.nodes.items():
            pid = int(Path(node["pid_file"]).read_text())
            if pid not in listeners and self.wait_for_answer(name, "/v1/status")[0] == 200:
                # It was paused while it started.
                connections = psutil.Process(pid).net_connections("tcp")
                listeners[pid] = {
                    entry.laddr.ip for entry in connections if entry.status == psutil.CONN_LISTEN
                }
            expected = {"127.0.0.1", *([node["address"]] if name == SERVER or node["inbound"] else [])}
            self.check_rule(
                "listens_as_documented", listeners.get(pid) == expected, (name, listeners.get(pid))
            )
            if pid in listeners and psutil.Process(pid).status() != psutil.STATUS_STOPPED:
                running_names.add(name)
        addresses = {self.view.nodes[name]["address"] for name in running_names}
        with ThreadPoolExecutor(64) as pool:
            for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
                targets = [endpoint for endpoint in endpoints if endpoint[0] in addresses]
                for is_refused in pool.map(is_handshake_refused, targets, [version] * len(targets)):
                    if is_refused is not None:
                        self.check_rule("peer_port_needs_mutual_tls_1_3", is_refused, version)
        with ThreadPoolExecutor(64) as pool:
            answers = pool.map(
                lambda name: self.view.send_request(name, "/metrics", token="x"), running_names
            )
        for status, body in answers:
            if status:
                self.check_rule("wrong_token_is_refused", status == 401, (status, body[:200]))
        return running_names

    def check_files(self, directory: Path) -> None:
        """Check the launcher's report and the logs, after the cluster has stopped."""
        report = json.loads((directory / "report.json").read_text())
        for entry in report["rounds"]:
            is_light = entry["server_bytes"] < 0.1 * report["full_model_exchange_bytes"]
            self.check_rule("reported_bytes_in_allowance", is_light, entry["round"])
            self.check_rule("upload_slots", entry["peak_upload_slots"] <= UPLOAD_SLOT_LIMIT, entry["round"])
        for node in self.view.nodes.values():
            log = Path(node["log_file"]).read_text()
            self.check_rule("no_text_in_log", CANARY not in log, node["name"])
            other_lines = [line for line in log.splitlines() if not line.startswith('{"time":')]
            self.check_rule("log_has_only_json_lines", not other_lines, (node["name"], other_lines[:1]))
        mode = (directory / "state" / "cluster.json").stat().st_mode & 0o777
        self.check_rule("cluster_file_is_private", mode == 0o600, oct(mode))


def is_handshake_refused(endpoint: tuple[str, int], version: ssl.TLSVersion) -> bool | None:
    """Connect without a certificate. Return None if the node does not answer, as when it is paused."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, version
    with suppress(TimeoutError), socket.create_connection(endpoint, 5) as connection:
        try:
            with context.wrap_socket(connection) as stream:
                return version == ssl.TLSVersion.TLSv1_3 and not stream.recv(1)
        except (ssl.SSLError, ConnectionError):
            return True
    return None
