"""Follows a running cluster's ledger from outside."""

import json
import urllib.request
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from peermoe.testing.checker.ledger_model import LedgerModel
from peermoe.testing.checker.report import Report


class ClusterMonitor:
    def __init__(self, cluster_path: Path) -> None:
        self.cluster = json.loads(cluster_path.read_text())
        self.ledger = LedgerModel(Report())

    def send_request(self, url: str, body: bytes | None = None, timeout_s: float = 10) -> bytes | None:
        """Send a POST if there is a `body`. Return None on a failure or a refusal."""
        request = urllib.request.Request(url, body, {"Authorization": f"Bearer {self.cluster['token']}"})
        with suppress(OSError, HTTPException), urllib.request.urlopen(request, timeout=timeout_s) as response:
            return bytes(response.read())
        return None

    def fetch_json(self, path: str, body: bytes | None = None) -> Any:
        """Query whichever coordinator is active."""
        for server in (self.cluster["coordinator"], *self.cluster["standbys"]):
            if answer := self.send_request(server["api_url"] + path, body):
                return json.loads(answer)
        return None

    def get_round(self) -> int | None:
        status = self.fetch_json("/v1/status?confirm=false")
        return int(status["round"]) if status else None

    def update_ledger(self) -> None:
        while (page := self.fetch_json(f"/v1/ledger?after={self.ledger.last_sequence}")) and page["records"]:
            for record in page["records"]:
                self.ledger.apply_record(record)
