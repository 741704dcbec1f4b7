import asyncio
from unittest.mock import Mock

from peermoe.clinic.node import ClinicNode


async def test_clinic_stops_waiting_for_exports_that_make_no_progress(monkeypatch):
    monkeypatch.setattr("peermoe.clinic.node._INGESTION_STALL_S", 0.05)
    # Its ingestion never ends, as on a hung mount.
    node = Mock()
    node.ingestion.progress.report_count = 0
    await asyncio.wait_for(ClinicNode._wait_for_initial_notes(node), 30)
    assert node.context.link.report_problem.call_args.args[0] == "bad_export"
