"""The final check's fault schedule. It chooses targets by their current role, from the public ledger."""

import json
import math
import random
import shutil
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

import psutil

Record = dict[str, Any]
SERVER = "server"
VERSION_TYPES = ("version_committed", "version_rolled_back")
# (action, the clinic's role, a simultaneous action on the coordinator). Each follows the last one's repair.
DISK_LOSSES = [
    ("wipe", "head_holder", ""),
    ("rollback", "witness", "wipe"),
    ("rollback", "author", ""),
    ("wipe", "holder", ""),
    ("rollback", "holder", ""),
    ("wipe", "witness", ""),
    ("wipe", "author", ""),
    ("rollback", "head_holder", "rollback"),
]
# (action, role, target count or share of the clinics). A count of 2 selects both holders of one blob.
TRANSIENT_FAULTS: list[tuple[str, str, float]] = [
    ("kill", "holder", 2),
    ("kill", "head_holder", 2),
    ("kill", "witness", 5),
    ("kill", "author", 0.12),
    ("crash:author.after_upload", "author", 4),
    ("crash:holder.after_report", "holder", 2),
    ("crash:reducer.after_sum", "holder", 4),
    ("crash:root.after_report", "head_holder", 2),
    ("crash:coordinator.after_version_commit", SERVER, 1),
    ("pause", "head_holder", 2),
    ("pause", "witness", 3),
    ("pause", SERVER, 1),
    ("pause_repeatedly", "holder", 4),
    ("drop_incoming", "holder", 2),
    ("drop_incoming", "witness", 2),
    ("partition_peers", "holder", 2),
    ("partition_peers", "author", 8),
    ("partition_all", "head_holder", 1),
    ("partition_all", "author", 8),
    ("partition_all", "witness", 3),
    ("partition_all", SERVER, 1),
    ("roll_back_model", SERVER, 1),
]
# Each pause lasts about as long as stall detection, so a holder wakes just before or after it is hedged.
REPEATED_PAUSES_S = (0.8, 1.2, 1.6, 2.0, 2.4, 1.0, 1.4)
CRASH_POINT_TIMEOUT_S = 20
# The two old disks after the first lost witness also keep the next one more than the required 10 s away.
COPY_AGE_S = 8


class ClusterView:
    """Calls the nodes' APIs, and keeps a copy of the ledger."""

    def __init__(self, cluster_path: Path) -> None:
        cluster = json.loads(cluster_path.read_text())
        self.token = cluster["token"]
        self.clinics: dict[str, Record] = {node["name"]: node for node in cluster["clinics"]}
        self.nodes = {**self.clinics, SERVER: cluster["coordinator"]}
        self.records: list[Record] = []
        self.unmerged: dict[str, Record] = {}
        self.heads: dict[tuple[Any, int], Record] = {}
        self.join_sequences: dict[str, int] = {}
        self.closed_round = 0
        self.lock = threading.RLock()

    def send_request(
        self, name: str, path: str, body: bytes | None = None, timeout_s: float = 5, token: str = ""
    ) -> tuple[int, bytes]:
        """Return the status and body, or status 0 if the node does not answer."""
        headers = {"Authorization": f"Bearer {token or self.token}"}
        request = urllib.request.Request(self.nodes[name]["api_url"] + path, body, headers)
        with suppress(OSError, HTTPException):
            try:
                with urllib.request.urlopen(request, timeout=timeout_s) as response:
                    return response.status, response.read()
            except urllib.error.HTTPError as error:
                return error.code, error.read()
        return 0, b""

    def fetch_json(self, name: str, path: str) -> Record:
        status, body = self.send_request(name, path)
        return dict(json.loads(body)) if status == 200 else {}

    def update_ledger(self) -> int:
        """Read the new records, and return the last sequence."""
        with self.lock:
            last_sequence = self.fetch_json(SERVER, "/v1/status").get("sequence", 0)
            while len(self.records) < last_sequence and (
                page := self.fetch_json(SERVER, f"/v1/ledger?after={len(self.records)}").get("records")
            ):
                for record in page:
                    self.apply_record(record)
            return len(self.records)

    def apply_record(self, record: Record) -> None:
        self.records.append(record)
        for identity in record.get("retired_contributions", ()):
            self.unmerged.pop(identity, None)
        if record["type"] == "round_closed":
            self.closed_round = record["round"]
        elif record["type"] == "clinic_joined":
            self.join_sequences[record["clinic"]] = record["sequence"]
        elif record["type"] == "contribution_saved":
            self.unmerged[record["contribution_id"]] = record
        elif record["type"] in VERSION_TYPES:
            self.heads[record["expert"], record["lineage"]] = record
            for entry in record.get("contributions", ()):
                self.unmerged.pop(entry["contribution_id"], None)
        elif record["type"] == "lineage_closed":
            self.heads.pop((record["expert"], record["lineage"]), None)
        elif record["type"] == "holders_changed":
            if identity := record.get("contribution_id"):
                self.unmerged[identity] = {**self.unmerged.get(identity, {}), **record}
            else:
                self.heads[record["expert"], record["lineage"]] = record

    def list_targets(self, role: str, rng: random.Random) -> list[str]:
        """Return the nodes in a role in random order, with the holders of one blob adjacent."""
        if role == SERVER:
            return [SERVER]
        if role == "witness":
            names = [name for name, node in self.clinics.items() if node["witness"]]
            return rng.sample(names, len(names))
        with self.lock:
            self.update_ledger()
            saves = list(self.unmerged.values()) or [r for r in self.records[-9999:] if "base_digest" in r]
            records = list(self.heads.values()) if role == "head_holder" else saves
        groups = [[record["clinic"]] if role == "author" else record["holders"] for record in records]
        rng.shuffle(groups)
        return list(dict.fromkeys(name for group in groups for name in group))


class FinalInjector:
    def __init__(
        self, view: ClusterView, directory: Path, seed: int, probe_partition: Callable[[str, bool], None]
    ) -> None:
        self.view, self.directory, self.seed, self.probe_partition = view, directory, seed, probe_partition
        self.counts: Counter[str] = Counter()
        self.events: list[Record] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        self.stop_event = threading.Event()
        self._reserved: set[str] = set()
        self._reservation_lock = threading.Lock()

    @contextmanager
    def reserve_targets(
        self, role: str, count: int, rng: random.Random, excluded: frozenset[str] = frozenset()
    ) -> Iterator[list[str]]:
        """Yield 1 to `count` nodes in a role that no other fault is using; of witnesses, exactly `count`."""
        names: list[str] = []
        while count and not names and not self.stop_event.wait(0.1):
            targets = self.view.list_targets(role, rng)
            with self._reservation_lock:
                names = [name for name in targets if name not in self._reserved | excluded][:count]
                if role == "witness" and len(names) < count:
                    names = []
                self._reserved.update(names)
        try:
            yield names
        finally:
            with self._reservation_lock:
                self._reserved.difference_update(names)

    def record_event(self, action: str, role: str, names: list[str]) -> None:
        self.counts[f"{action} {role}"] += len(names)
        self.events.append({"time": time.time(), "action": action, "role": role, "targets": names})

    def get_process(self, name: str) -> psutil.Process:
        return psutil.Process(int(Path(self.view.nodes[name]["pid_file"]).read_text()))

    def kill_node(self, name: str) -> None:
        process = self.get_process(name)
        process.kill()
        wait_for_exit(process, math.inf)

    def crash_node(self, name: str, point: str) -> None:
        """Let the node kill itself at `point`, or kill it if it does not reach that in time."""
        process = self.get_process(name)
        self.view.send_request(name, "/v1/faults/crash", json.dumps({"point": point}).encode())
        if wait_for_exit(process, CRASH_POINT_TIMEOUT_S):
            self.record_event("reached", point, [name])
        with suppress(psutil.NoSuchProcess):
            process.kill()
        wait_for_exit(process, math.inf)

    def start_node(self, name: str) -> None:
        node = self.view.nodes[name]
        with open(node["log_file"], "a") as log:
            self.processes.append(process := subprocess.Popen(node["command"], stdout=log, stderr=log))
        Path(node["pid_file"]).write_text(str(process.pid))

    def set_partition(self, name: str, scope: str) -> None:
        # A paused node answers when it resumes. An abandoned request could be applied after a later one.
        body = json.dumps({"scope": scope}).encode()
        while self.view.send_request(name, "/v1/faults/partition", body, 150)[0] not in range(200, 300):
            if self.get_process(name).status() == psutil.STATUS_ZOMBIE:
                raise RuntimeError(f"{name} exited by itself")
            time.sleep(0.5)

    def inject_transient_fault(self, action: str, name: str, duration_s: float) -> None:
        if action == "kill":
            self.kill_node(name)
            time.sleep(duration_s)
            self.start_node(name)
        elif action.startswith("crash:"):
            self.crash_node(name, action.removeprefix("crash:"))
            self.start_node(name)
        elif action == "pause_repeatedly":
            for pause_s in REPEATED_PAUSES_S:
                self.inject_transient_fault("pause", name, pause_s)
                time.sleep(0.4)
        elif action == "drop_incoming":
            with drop_incoming_packets(self.view.nodes[name]["address"]):
                time.sleep(duration_s)
        elif action == "roll_back_model":
            self.view.update_ledger()
            body = json.dumps({"round": max(0, self.view.closed_round - 1)}).encode()
            status, _ = self.view.send_request(name, "/v1/rollbacks", body, 60)
            self.record_event("model rollback answered with", str(status), [name])
        elif action == "pause":
            self.get_process(name).suspend()
            time.sleep(duration_s)
            self.get_process(name).resume()
        else:
            was_serving = self.view.send_request(name, "/v1/experts/shared")[0] == 200
            self.set_partition(name, action.removeprefix("partition_"))
            end_s = time.monotonic() + duration_s
            try:
                if name != SERVER:
                    self.probe_partition(name, was_serving)
                time.sleep(max(0, end_s - time.monotonic()))
            finally:
                self.set_partition(name, "none")

    def run_transient_fault(self, action: str, role: str, size: float, seed: float) -> None:
        rng = random.Random(seed)
        count = math.ceil(size * len(self.view.clinics) if size < 1 else size)
        duration_s = rng.uniform(1, 4) if role in (SERVER, "witness") else rng.uniform(2, 10)
        with self.reserve_targets(role, count, rng) as names:
            self.record_event(action, role, names)
            arguments = [(action, name, duration_s) for name in names]
            join_threads([start_thread(self.inject_transient_fault, *entry) for entry in arguments])

    def run_transient_faults(self, interval_s: float, is_finished: Callable[[], bool]) -> None:
        """Inject every fault once, and then further ones until `is_finished`."""
        rng, fault_count = random.Random(self.seed), len(TRANSIENT_FAULTS)
        threads: list[threading.Thread] = []
        while not self.stop_event.is_set():
            for fault in rng.sample(TRANSIENT_FAULTS, fault_count):
                if self.stop_event.wait(interval_s * rng.uniform(0.5, 1.5)):
                    break
                if len(threads) >= fault_count and is_finished():
                    self.stop_event.set()
                    break
                threads.append(start_thread(self.run_transient_fault, *fault, rng.random()))
        join_threads(threads)

    def copy_disk(self, name: str) -> Path:
        process = self.get_process(name)
        process.suspend()
        time.sleep(0.1)
        copy = self.directory / f"copy-{name}-{time.monotonic_ns()}"
        shutil.copytree(self.view.nodes[name]["state_directory"], copy)
        process.resume()
        return copy

    def is_repaired(self, name: str, loss_sequence: int) -> bool:
        """Return whether the clinic has rejoined, and lists every blob that older records assign to it."""
        with self.view.lock:
            self.view.update_ledger()
            join_sequence = self.view.join_sequences[name]
            records = [*self.view.unmerged.values(), *self.view.heads.values()]
        if join_sequence <= loss_sequence:
            return False
        digests = {r["digest"] for r in records if name in r["holders"] and r["sequence"] < join_sequence}
        return digests <= set(self.view.fetch_json(name, "/v1/blobs").get("blobs", []))

    def inject_disk_losses(self, actions: dict[str, str], role: str) -> int:
        """Wipe or roll back the nodes at the same time. Return the last sequence before that."""
        copies = {name: self.copy_disk(name) for name in actions if actions[name] == "rollback"}
        time.sleep(COPY_AGE_S if copies else 1)
        loss_sequence = self.view.update_ledger()
        for name in actions:
            self.kill_node(name)
        for name, action in actions.items():
            state_directory = Path(self.view.nodes[name]["state_directory"])
            shutil.rmtree(state_directory)
            if name in copies:
                copies[name].rename(state_directory)
            else:
                state_directory.mkdir()
            self.start_node(name)
            self.record_event(action, SERVER if name == SERVER else role, [name])
        return loss_sequence

    def run_disk_losses(self) -> None:
        rng = random.Random(self.seed + 1)
        witnesses = frozenset(self.view.list_targets("witness", rng))
        for action, role, server_action in DISK_LOSSES:
            with self.reserve_targets(role, 1, rng, frozenset() if role == "witness" else witnesses) as names:
                with self.reserve_targets(SERVER, 1 if server_action else 0, rng) as servers:
                    if self.stop_event.is_set():
                        return
                    actions = {names[0]: action, **dict.fromkeys(servers, server_action)}
                    loss_sequence = self.inject_disk_losses(actions, role)
                while not self.is_repaired(names[0], loss_sequence):
                    if self.stop_event.wait(0.5):
                        return
                self.record_event("repaired", "clinic", names)


def wait_for_exit(process: psutil.Process, timeout_s: float) -> bool:
    deadline_s = time.monotonic() + timeout_s
    with suppress(psutil.NoSuchProcess):
        while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
            if time.monotonic() > deadline_s:
                return False
            time.sleep(0.01)
    return True


@contextmanager
def drop_incoming_packets(address: str) -> Iterator[None]:
    """Partition `address` in one direction, in the kernel and without the node's knowledge."""
    table = f"table ip peermoe_drop_{address.replace('.', '_')}"
    chain = f"chain input {{ type filter hook input priority 10; ip daddr {address} drop; }}"
    subprocess.run(["nft", "-f", "-"], input=f"{table} {{ {chain}; }}", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete {table}"], check=True)


def start_thread(function: Callable[..., None], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def join_threads(threads: list[threading.Thread]) -> None:
    for thread in threads:
        thread.join()
