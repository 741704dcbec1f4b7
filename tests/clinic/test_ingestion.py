import asyncio
from unittest import mock

import pytest

from peermoe.clinic.ingestion import NoteIngestion
from tests.support.cluster import COORDINATOR, LocalCluster


def test_clinic_trains_while_it_encodes_an_archive_and_shows_its_progress(tmp_path):
    words = (
        "cough",
        "fever",
        "rash",
        "pain",
        "nausea",
        "dizzy",
        "swelling",
        "headache",
        "cramps",
        "weakness",
    )
    # Encoding a sample of these takes about a minute.
    rows = (
        " ".join(words[int(digit)] for digit in str(row)) + " since morning" * 40 for row in range(20_000)
    )
    arguments = ("--model", "neural", "--expert-size", "400kB", "--round-interval", 3600)
    with LocalCluster(tmp_path, *arguments, clinic_count=3, note_limit=40) as cluster:
        name = cluster.clinic_names[0]
        cluster.wait_for_json(COORDINATOR, "/v1/rounds", lambda page: page["rounds"])
        (cluster.data_directory / name / "archive.csv").write_text("text,label\n" + ",2\n".join([*rows, ""]))
        status = cluster.wait_for_json(name, "/v1/status", lambda item: "encoding" in item["note_progress"])
        assert status["note_count"] > 20_000
        cluster.post_json(COORDINATOR, "/v1/rounds")
        page = cluster.wait_for_json(COORDINATOR, "/v1/rounds?after=1", lambda page: page["rounds"])
        result = page["rounds"][0]["clinics"][name]
        assert result["included_count"] == result["contribution_count"] > 0
        assert "encoding" in cluster.get_json(name, "/v1/status")["note_progress"]


@pytest.mark.parametrize(("poll_cpu_times", "expected_s"), [([0.001, 0.3, 0.001], 1.0), ([0.3] * 4, 30.0)])
@pytest.mark.parametrize("read_delay_s", [float("inf"), 2.0])
async def test_only_repeatedly_slow_listings_lengthen_the_poll_interval(
    poll_cpu_times, expected_s, read_delay_s
):
    context, exports = mock.Mock(), mock.Mock(is_idle=True, **{"poll_notes.return_value": None})
    context.environment.create_worker().run_function = mock.AsyncMock(side_effect=lambda job: job())
    ingestion, remaining, cpu_s = NoteIngestion(context, None, exports, True, None), list(poll_cpu_times), 0.0

    def poll_notes(_):
        nonlocal cpu_s
        if not remaining:
            raise asyncio.CancelledError
        cpu_s += remaining.pop(0)

    exports.poll_notes, exports.get_read_delay_s = poll_notes, lambda: read_delay_s
    with (
        mock.patch("time.thread_time", lambda: cpu_s),
        mock.patch("asyncio.sleep") as sleep,
        pytest.raises(asyncio.CancelledError),
    ):
        await ingestion.follow_exports(lambda: 0)
    assert max(call.args[0] for call in sleep.call_args_list) == pytest.approx(min(expected_s, read_delay_s))
