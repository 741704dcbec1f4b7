"""Times the operator's commands against the real coordinator, with the clinics of `control_plane`.

These answer at once, so the times exclude a clinic's downloads, fits, conversions and rebuilding.

python -m benchmarks.operator_commands --clinics 1200
"""

import argparse
import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.control_plane import provision_network, start_coordinator, start_driver
from benchmarks.control_plane_clinics import SimulatedClinic, run_clinics, run_witnesses
from peermoe.blobs.store import Pin
from peermoe.cli.node_api import find_coordinator
from peermoe.errors import RefusalError
from peermoe.ledger.models import compute_models_digest
from peermoe.ledger.records import NetworkCreated
from peermoe.model.evaluation import OutcomeCounts, PairedCounts
from peermoe.protocol import control
from peermoe.runtime.process_settings import raise_descriptor_limit
from peermoe.transport.connection import Connection, Response

_CALL_DECODER = msgspec.msgpack.Decoder(
    control.CheckModel
    | control.ConvertVersions
    | control.ConfirmSession
    | control.EvaluateRelease
    | control.CompareRelease
)
_COMMANDS = (
    "release first",
    "promote first",
    "release second",
    "evaluate --release second --fleet",
    "promote second",
    "model replace --labels 1,2,3,4,5,6 --dry-run",
    "model replace --labels 1,2,3,4,5,6",
    # The synthetic model has no setting for `model set`, which sends the same requests.
    "model replace --model-option used_expert_count=23",
    "rollback --release first",
    "audit --report trail.csv",
)


class OperatedClinic(SimulatedClinic):
    _genesis: NetworkCreated | None = None

    def handle_request(self, connection: Connection, body: bytes) -> Response:
        try:
            request = _CALL_DECODER.decode(body)
        except msgspec.ValidationError:
            return super().handle_request(connection, body)
        match request:
            case control.CompareRelease():
                return PairedCounts(1, 1, 0, 0)
            case control.EvaluateRelease():
                return OutcomeCounts(100, 80, 1, 20, 2)
            case control.ConfirmSession(peers) if peers:
                return control.PeersReached(tuple(peer.name for peer in peers))
            case control.ConvertVersions(model, heads):
                items = []
                for head in heads:
                    digest = model.initial_digests[head.expert]
                    self.hold_pin(Pin(head.expert, head.version, digest, "", head.lineage))
                    items.append(
                        control.Conversion(head.lineage, control.ReleaseBlob(head.version, digest, None, 0))
                    )
                return control.Conversions(items)
        return None

    def handle_message(self, message: control.CoordinatorMessage) -> None:
        match message:
            case control.AdoptModel(genesis):
                self._genesis, self._link.joined_sequence = genesis, None
                assert self._link.connection
                self._link.connection.abort()
            case control.Approval(promotion, adoption) if adoption and adoption.promotion == promotion:
                self._link.send_message(control.ApprovedServed(promotion))
            case control.Approval(promotion):
                self._link.send_message(control.AdoptPromotion(promotion.version, "0" * 64))
            case _:
                super().handle_message(message)

    def _create_hello(self) -> control.Hello:
        genesis = self._genesis or self._setup.genesis
        return msgspec.structs.replace(
            super()._create_hello(), model=genesis.model, models_digest=compute_models_digest(genesis)
        )


def wait_for_status(config_file: Path, predicate: Callable[[Any], bool]) -> Any:
    while True:
        with suppress(RefusalError):
            if predicate(
                status := find_coordinator(config_file, None).request_json("GET", "/v1/status?confirm=false")
            ):
                return status
        time.sleep(0.1)


def time_command(command: str, config_file: Path, clinic_count: int) -> dict[str, object]:
    """Rounds run back to back meanwhile."""
    number = wait_for_status(config_file, lambda _: True)["round"]
    wait_for_status(config_file, lambda status: status["round"] > number + 1)
    started_at, arguments = time.monotonic(), [*command.split(), "--config", str(config_file)]
    result = subprocess.run(
        [sys.executable, "-m", "peermoe", *arguments], cwd=config_file.parent, capture_output=True, text=True
    )
    duration_s = time.monotonic() - started_at
    wait_for_status(config_file, lambda status: status["live_clinic_count"] == clinic_count)
    return {
        "command": command,
        "duration_s": round(duration_s, 1),
        "all_joined_s": round(time.monotonic() - started_at, 1),
        "error": result.stderr[-300:] if result.returncode else None,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=1200)
    clinic_count = parser.parse_args().clinics
    raise_descriptor_limit()
    with ExitStack() as processes:
        directory = Path(processes.enter_context(tempfile.TemporaryDirectory()))
        setup, node = provision_network(directory, clinic_count, spread_s=1.2)
        barrier = multiprocessing.Barrier(setup.driver_count)
        start_driver(processes, partial(run_witnesses, setup))
        for index in range(setup.driver_count):
            start_driver(processes, partial(run_clinics, setup, index, barrier.wait, OperatedClinic))
        start_coordinator(processes, node)
        for command in _COMMANDS:
            print(json.dumps(time_command(command, Path(node.config_file), clinic_count)), flush=True)


if __name__ == "__main__":
    main()
