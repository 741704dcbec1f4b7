"""Runs the real coordinator, but with wrong fields in the heads that it announces.

Usage: faulty_coordinator.py CONFIG_FILE OVERRIDES_FILE. The second holds {"CLINIC:EXPERT": {"FIELD": VALUE}}.
"""

import json
import sys
from pathlib import Path

import msgspec

from peermoe.coordinator.core.heads import HeadPublisher
from peermoe.coordinator.main import run_coordinator

send_true_heads = HeadPublisher._send_heads


def send_faulty_heads(publisher, clinic, heads):
    overrides = json.loads(Path(sys.argv[2]).read_text())
    heads = [msgspec.structs.replace(head, **overrides.get(f"{clinic}:{head.expert}", {})) for head in heads]
    send_true_heads(publisher, clinic, heads)


if __name__ == "__main__":
    HeadPublisher._send_heads = send_faulty_heads
    run_coordinator(Path(sys.argv[1]))
