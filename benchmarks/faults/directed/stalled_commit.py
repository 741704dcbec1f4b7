"""`peermoe`, whose coordinator sends a merge plan for uncommitted saves, stalls their commit, and crashes."""

import asyncio
import os
import runpy
import signal

from peermoe.blobs.plan import MergePlan
from peermoe.coordinator.committer import Committer
from peermoe.coordinator.sessions import Sessions
from peermoe.ledger.records import ContributionSaved
from peermoe.protocol.control import Merge

# The roots execute the plan and report their results within this time.
_STALL_S = 1.0
_deliver_plans, _commit_records = Sessions.deliver_plans, Committer._commit_records
_planned_ids = set()
_stalled = asyncio.Event()


def record_plans(sessions, deliveries):
    for message in (message for _, messages in deliveries for message in messages):
        if isinstance(message, Merge) and isinstance(message.plan, MergePlan):
            _planned_ids.update(term.contribution_id for term in message.plan.root.list_terms())
    return _deliver_plans(sessions, deliveries)


async def stall_commit(committer, records):
    if any(isinstance(item, ContributionSaved) and item.contribution_id in _planned_ids for item in records):
        _stalled.set()
    # Commits overlap, and a later one that passed the stalled one would leave a gap in the log.
    if _stalled.is_set():
        await asyncio.sleep(_STALL_S)
        os.kill(os.getpid(), signal.SIGKILL)
    await _commit_records(committer, records)


Sessions.deliver_plans, Committer._commit_records = record_plans, stall_commit
runpy.run_module("peermoe", run_name="__main__")
