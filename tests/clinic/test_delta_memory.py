"""The memory of API deltas is bounded, while they are decoded and while they wait to be saved."""

import asyncio
from unittest import mock

import pytest

from peermoe.clinic.api import ClinicApi
from peermoe.clinic.author import Author
from peermoe.errors import RefusalError
from peermoe.http_api.body_budget import BodyBudget
from peermoe.protocol.control import Declaration
from tests.ledger.builders import create_digest

DELTA_BYTES = 20_000_000


@pytest.mark.parametrize("content_length", [DELTA_BYTES, None], ids=["declared", "chunked"])
async def test_few_large_bodies_are_read_at_once_and_each_is_read_in_the_end(monkeypatch, content_length):
    active_counts, active_count = [], 0

    async def read_body(*_):
        nonlocal active_count
        active_counts.append(active_count := active_count + 1)
        await asyncio.sleep(0)
        active_count -= 1
        raise RefusalError("bad_request", "the body is incomplete")

    for name in ("Predictor", "StaleBundles", "PredictionApi", "TokenRevocations", "ApiServer"):
        monkeypatch.setattr(f"peermoe.clinic.api.{name}", mock.MagicMock())
    monkeypatch.setattr("peermoe.clinic.api.read_body", read_body)
    monkeypatch.setattr("peermoe.clinic.api.compute_max_delta_bytes", lambda _: 2 * DELTA_BYTES)
    node = mock.Mock()
    node.context.genesis.model = mock.Mock(privacy=None, expert_count=1)
    query = {"base_version": "0", "base_digest": create_digest(0), "example_count": "1"}
    request = mock.Mock(match_info={"expert": "0"}, query=query, content_length=content_length)
    api = ClinicApi(node)
    await asyncio.gather(*(api._save_contribution(request) for _ in range(64)), return_exceptions=True)
    assert len(active_counts) == 64
    assert max(active_counts) in (2, 3)


async def test_request_that_finds_no_room_gets_a_temporary_refusal(monkeypatch):
    monkeypatch.setattr("peermoe.http_api.body_budget.HTTP_TIMEOUT_S", 0.01)
    budget = BodyBudget(10)
    async with budget.reserve_bytes(20), budget.reserve_bytes(20):
        with pytest.raises(RefusalError, match="retry later"):
            async with budget.reserve_bytes(1):
                pass


async def test_unsaved_deltas_are_bounded_but_their_retries_and_the_trainer_are_not_refused():
    author, data = Author(mock.Mock(**{"genesis.is_masked": False}), mock.Mock()), bytes(DELTA_BYTES)
    author.handle_event = lambda event: author.core.step(event, 0.0)

    def submit_delta(expert, is_external=True):
        declaration = Declaration(expert, 0, create_digest(0), create_digest(expert), 1, is_external)
        return author.submit_contribution(declaration, data, 0)

    submissions = [submit_delta(expert) for expert in range(7)]
    with pytest.raises(RefusalError, match="7 contributions are already waiting"):
        submit_delta(7)
    assert submit_delta(0) is submissions[0]
    assert submit_delta(7, is_external=False) in author.core.submissions
