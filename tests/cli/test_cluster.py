"""Bad input to `cluster up` gets one message that names the cause, and starts nothing."""

import shutil
import socket

import pytest

from peermoe.cli.options import parse_model_overrides, parse_size
from tests.support.cluster import write_test_data
from tests.support.commands import run_peermoe


@pytest.fixture
def data(tmp_path):
    write_test_data(tmp_path / "data", 4, note_limit=20)
    return tmp_path / "data"


def get_refusal(data, *arguments):
    state = data.parent / "state"
    result = run_peermoe("cluster", "up", "--data", data, "--state", state, *arguments, expected_code=2)
    assert not (state / "network" / "network.json").exists()
    return result.stderr


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("--rounds", "many"), "'many'"),
        (("--paused-fraction", "5"), "5 is not a fraction"),
        (("--link-scale", "nan"), "nan is not a positive number"),
        (("--expert-size", "huge"), "'huge'"),
        (("--encoding", "int3"), "'int3'"),
        (("--matching", "astrology"), "'astrology'"),
        (("--latency-ms", "80:20"), "'80:20'"),
        (("--model-option", "colour=red"), "colour"),
        (("--label-column", "acuity"), "'acuity'"),
        (("--labels", "1,2"), "unknown label"),
        (("--faults", "absent.json"), "absent.json"),
        (("--model", "synthetic", "--expert-size", "20", "--model-option", "expert_count=1"), "allowance"),
    ],
)
def test_a_bad_option_is_named(data, arguments, expected):
    assert expected in get_refusal(data, *arguments)


def test_a_bad_data_directory_is_named(data):
    links = (data / "links.csv").read_text()
    (data / "links.csv").write_text(links.replace("true", "false", 2))
    assert "2 of the 4 clinics are inbound" in get_refusal(data)
    (data / "links.csv").write_text(links.replace("clinic-0002", "clinic-2"))
    assert "no row for the clinic 'clinic-0002'" in get_refusal(data)
    (data / "links.csv").unlink()
    assert "links.csv" in get_refusal(data, "--shape-links")
    (data / "clinic-0001" / "train.csv").unlink()
    assert "clinic-0001 has no train.csv" in get_refusal(data)
    shutil.rmtree(data)
    assert f"{data}: No such file or directory" in get_refusal(data)


def test_a_busy_port_is_named(data):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        assert f"--api-port {port}: the port is in use" in get_refusal(data, "--api-port", port)


@pytest.mark.parametrize(
    ("text", "expected"), [("20MB", 20_000_000), ("64 kib", 65536), ("0.1mb", 100_000), ("400", 400)]
)
def test_sizes_are_decimal_unless_binary(text, expected):
    assert parse_size(text) == expected


def test_model_options_are_typed():
    overrides = parse_model_overrides(None, ["a=1", "b = 0.5", "c=False", "d=x=y"], None, None, None, None)
    assert overrides == {"options": {"a": 1, "b": 0.5, "c": False, "d": "x=y"}}
