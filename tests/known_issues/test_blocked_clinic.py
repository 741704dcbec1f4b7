"""Work that holds up a clinic's other work, or takes its memory."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

from peermoe.blobs.messages import Reduce
from peermoe.blobs.plan import SumNode, Term
from peermoe.blobs.reducer import Reducer
from peermoe.config import NoteFormat
from peermoe.data.exports import ExportDirectory
from peermoe.errors import InputError
from peermoe.runtime.tasks import TaskOwner
from tests.blobs.deltas import create_codec
from tests.clinic.test_latest_channel import chains, clinic, install_unfitted_version
from tests.data.test_visits import LABELS
from tests.support.known_bugs import expect_known_bug, mark_known_bug

__all__ = ["chains", "clinic"]


@mark_known_bug("A hung trainer stops new versions at its clinic")
async def test_new_version_is_served_although_one_fit_never_ends(clinic):
    await install_unfitted_version(clinic)
    hung_fit, clinic.trainer.is_released = clinic.trainer.is_released, threading.Event()
    clinic.trainer.is_released.set()
    try:
        await clinic.install_heads(clinic.chains.commit_version(0))
        await asyncio.sleep(0.5)
        version, _ = await clinic.predict_weight()
    finally:
        hung_fit.set()
    with expect_known_bug():
        assert version == 3


@mark_known_bug("A slow SQL query delays the other exports")
def test_export_file_is_read_while_a_query_runs(tmp_path, monkeypatch):
    is_started, is_released = threading.Event(), threading.Event()

    def fetch_result(*_):
        is_started.set()
        is_released.wait()
        raise InputError("sql_query failed")

    monkeypatch.setattr("peermoe.data.sql.fetch_result", fetch_result)
    (tmp_path / "train.csv").write_text("text,label\ncough,4\n")
    exports = ExportDirectory(tmp_path, LABELS, NoteFormat(sql_url="sqlite://", sql_query="SELECT 1"))
    with ThreadPoolExecutor(1) as executor:
        poll = executor.submit(exports.poll_notes)
        assert is_started.wait(60)
        finished_polls = wait([poll], timeout=1).done
        is_released.set()
    assert list(poll.result().train.texts) == ["cough"]
    with expect_known_bug():
        assert finished_polls


@mark_known_bug("One reduction can exhaust a peer's memory")
async def test_ten_times_the_children_of_a_reduction_take_no_more_sums_at_once():
    async def count_sums(child_count):
        codec, tasks = (
            mock.Mock(wraps=create_codec({"weight": (8, 8)}, "float32"), typical_sum_size=256),
            TaskOwner(),
        )
        codec.layout.file_size = 20_000_000
        exchange = mock.Mock(fetch_blob=lambda *_, **__: asyncio.Event().wait())
        terms = [Term(str(index), "", 1, 0.5, ()) for index in range(child_count)]
        node = SumNode(children=tuple(SumNode((term,)) for term in terms))
        worker = mock.Mock()
        tasks.start_task(Reducer(exchange, codec, tasks, worker, None).serve_reduce(Reduce(node, False)))
        for _ in range(20):
            await asyncio.sleep(0)
        await tasks.cancel_tasks()
        return codec.create_sum.call_count

    small, large = await count_sums(32), await count_sums(320)
    assert small > 0
    with expect_known_bug():
        assert large <= small
