"""Bad input to `cluster up` gets one message that names the cause, and starts nothing."""

import shutil
import socket
import sys

import pytest

from peermoe.__main__ import main
from peermoe.cli.options import parse_model_overrides, parse_size
from tests.support.cluster import write_test_data


@pytest.fixture
def data(tmp_path):
    write_test_data(tmp_path / "data", 4, note_limit=20)
    return tmp_path / "data"


@pytest.fixture
def get_refusal(data, monkeypatch, capsys):
    """The command runs in this process, where an unhandled exception fails the test."""

    def run_cluster_up(*arguments):
        state = data.parent / "state"
        command = ["peermoe", "cluster", "up", "--data", data, "--state", state, "--rounds", 0, *arguments]
        monkeypatch.setattr(sys, "argv", list(map(str, command)))
        with pytest.raises(SystemExit, match="2"):
            main()
        assert not (state / "network" / "network.json").exists()
        return capsys.readouterr().err

    return run_cluster_up


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("--seed", "many"), "'many'"),
        (("--paused-fraction", "5"), "5 is not a fraction"),
        (("--link-scale", "nan"), "nan is not a positive number"),
        (("--expert-size", "huge"), "'huge'"),
        (("--encoding", "int3"), "'int3'"),
        (("--matching", "astrology"), "'astrology'"),
        (("--latency-ms", "80:20"), "'80:20'"),
        (("--latency-ms", "20:80"), "needs --emulate-links"),
        (("--model-option", "colour=red"), "colour"),
        (("--label-column", "acuity"), "'acuity'"),
        (("--labels", "1,2"), "unknown label"),
        (("--faults", "absent.json"), "absent.json"),
        (("--model", "synthetic", "--expert-size", "20", "--model-option", "expert_count=1"), "allowance"),
    ],
)
def test_a_bad_option_is_named(get_refusal, arguments, expected):
    assert expected in get_refusal(*arguments)


def test_a_bad_data_directory_is_named(data, get_refusal):
    links = (data / "links.csv").read_text()
    (data / "links.csv").write_text(links.replace("true", "false", 2))
    assert "2 of the 4 clinics are inbound" in get_refusal()
    (data / "links.csv").write_text(links.replace("clinic-0002", "clinic-2"))
    assert "no row for the clinic 'clinic-0002'" in get_refusal()
    (data / "links.csv").unlink()
    assert "links.csv" in get_refusal("--shape-links")
    (data / "clinic-0001" / "train.csv").unlink()
    assert "clinic-0001 has no train.csv" in get_refusal()
    shutil.rmtree(data)
    assert f"{data}: No such file or directory" in get_refusal()


def test_a_busy_port_is_named(get_refusal):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        assert f"--api-port {port}: the port is in use" in get_refusal("--api-port", port)


@pytest.mark.parametrize(
    ("text", "expected"), [("20MB", 20_000_000), ("64 kib", 65536), ("0.1mb", 100_000), ("400", 400)]
)
def test_sizes_are_decimal_unless_binary(text, expected):
    assert parse_size(text) == expected


def test_model_options_are_typed():
    overrides = parse_model_overrides(None, ["a=1", "b = 0.5", "c=False", "d=x=y"], None, None, None, None)
    assert overrides == {"options": {"a": 1, "b": 0.5, "c": False, "d": "x=y"}}
