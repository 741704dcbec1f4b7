"""Runs the real coordinator, but with wrong fields in the heads that it announces.

Usage: faulty_coordinator.py CONFIG_FILE OVERRIDES_FILE. The second holds {"CLINIC:EXPERT": {"FIELD": VALUE}}.
"""

import json
import sys
from pathlib import Path

import msgspec

from peermoe.coordinator.core.heads import HeadPublisher
from peermoe.coordinator.main import run_coordinator

describe_true_head = HeadPublisher.describe_head


def describe_faulty_head(publisher, clinic, *arguments, **keywords):
    head = describe_true_head(publisher, clinic, *arguments, **keywords)
    overrides = json.loads(Path(sys.argv[2]).read_text())
    return msgspec.structs.replace(head, **overrides.get(f"{clinic}:{head.expert}", {}))


if __name__ == "__main__":
    HeadPublisher.describe_head = describe_faulty_head
    run_coordinator(Path(sys.argv[1]))
