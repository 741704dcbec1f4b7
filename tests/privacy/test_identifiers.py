"""Identifiers planted in notes must appear in nothing that a node sends, stores, logs or answers."""

import json
import os
import re
import socket
import subprocess
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest

from peermoe.data.generate import generate_clinics, write_data_directory
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import RefusalError
from peermoe.model.protocol import SHARED
from peermoe.serving.bundle import Bundle
from peermoe.serving.prediction import Predictor
from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE

IDENTIFIERS = ("Zebulon", "Quarrington", "48151623420", "1957-03-14", "zq57@example.org")
NOTE = "Zebulon Quarrington MRN 48151623420 born 1957-03-14 zq57@example.org"
ENCODED_IDENTIFIERS = [
    identifier.lower().encode(encoding) for identifier in IDENTIFIERS for encoding in ("utf-8", "utf-16-le")
]
MALFORMED_EXPORTS = {
    "no-header": f"{NOTE},3\n{NOTE},2\n".encode(),
    "swapped-columns": f"text,label\n3,{NOTE}\n".encode(),
    "name-as-label": b"text,label\nchest pain,Quarrington\n",
    "number-as-label": b"text,label\nchest pain,48151623420\n",
    "lower-case-name-as-label": b"text,label\nchest pain,quarrington\n",
    "extra-cell": f"text,label\nchest pain,3,{NOTE}\n".encode(),
    "unclosed-quote": f'text,label\n"{NOTE}, cough,3\n'.encode(),
    "invalid-utf-8": f"text,label\n{NOTE} \xe9,3\n".encode("latin-1"),
    "oversized-cell": f"text,label\n{NOTE * 10_000},3\n".encode(),
}
BAD_PREDICT_BODIES = (
    {"texts": NOTE},
    {"texts": [{NOTE: NOTE}]},
    {"texts": [NOTE * 10_000]},
    {NOTE: NOTE},
    {"texts": [NOTE], "min_versions": {"1": NOTE}},
    NOTE.encode(),
    f'{{"texts": ["{NOTE}'.encode(),
    f'{{"texts": ["{NOTE} \xe9"]}}'.encode("latin-1"),
    f'{{"texts": ["{NOTE} \\ud800"]}}'.encode(),
)


def find_identifiers(contents):
    """Return the text around an identifier, in any letter case, for each of `contents` that has one."""
    assert contents
    found = {}
    for name, content in contents.items():
        if (offset := max(map(content.lower().find, ENCODED_IDENTIFIERS))) >= 0:
            found[name] = content[max(0, offset - 200) : offset + 50]
    return found


def read_files(directory):
    return {str(path): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def write_settled_file(path, content):
    """A clinic reads an old file at once."""
    temporary = path.with_suffix(".new")
    temporary.write_bytes(content)
    os.utime(temporary, (0, 0))
    temporary.replace(path)


def send_understated_body(cluster, name):
    """The rest of the note follows the declared body, as when a client counts characters instead of bytes."""
    body = json.dumps({"texts": ["\xe9" * len(NOTE) + NOTE]}, ensure_ascii=False)
    head = (
        f"POST /v1/predict HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.manifest.token}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection(("127.0.0.1", urlsplit(cluster.nodes[name].api_url).port), 30) as client:
        client.sendall((head + body).encode())
        assert b" 400 " in client.makefile("rb").read()


@pytest.fixture(scope="module")
def planted_run(tmp_path_factory):
    """Return the stopped cluster, and the bodies of all HTTP answers."""
    directory = tmp_path_factory.mktemp("privacy")
    clinics = [
        replace(
            clinic,
            train_texts=[f"{NOTE}. {text}" for text in clinic.train_texts[:200]],
            train_labels=clinic.train_labels[:200],
            test_texts=[f"{text} {NOTE}" for text in clinic.test_texts],
        )
        for clinic in generate_clinics("skew", 6, seed=0)
    ]
    write_data_directory(clinics, directory / "data")
    (directory / "frames").mkdir()
    answers = {}
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("PYTHONPATH", str(Path(__file__).with_name("frame_capture")), prepend=os.pathsep)
        environment.setenv("FRAME_CAPTURE_DIRECTORY", str(directory / "frames"))
        environment.setenv("PEERMOE_LOG_LEVEL", "DEBUG")
        with LocalCluster(directory, "--round-interval", "0.3", data_directory=directory / "data") as cluster:
            name = cluster.clinic_names[0]
            for file_name, content in MALFORMED_EXPORTS.items():
                write_settled_file(directory / "data" / name / f"{file_name}.csv", content)
            cluster.wait_for_json(
                "coordinator",
                "/v1/fleet",
                lambda fleet: fleet["problem_counts"].get("bad_export", 0) >= len(MALFORMED_EXPORTS),
            )
            cluster.wait_for_round(8)
            for index, body in enumerate(({"texts": [NOTE]}, *BAD_PREDICT_BODIES)):
                response = cluster.send_request(name, "POST", "/v1/predict", body)
                assert response.status == (400 if index else 200)
                answers[f"predict {index}"] = response.body
            send_understated_body(cluster, name)
            requests = [(node, path) for node in cluster.nodes for path in ("/metrics", "/v1/status")]
            requests += [("coordinator", f"/v1/{path}") for path in ("fleet", "rounds", "overview")]
            requests += [(name, f"/v1/model?scope={scope}") for scope in ("shared", "personal")]
            for node, path in requests:
                response = cluster.send_request(node, "GET", path)
                assert response.status == 200
                answers[f"{node} {path}"] = response.body
            # Frames and databases hold the ledger compressed, where a search would miss it.
            answers["ledger"] = json.dumps(cluster.read_ledger()).encode()
    return cluster, answers


def test_search_finds_the_identifiers_in_every_export(planted_run):
    cluster, _ = planted_run
    exports = {str(path): path.read_bytes() for path in cluster.data_directory.glob("*/*.csv")}
    assert len(find_identifiers(exports)) == 2 * 6 + len(MALFORMED_EXPORTS)


def test_no_frame_between_nodes_has_an_identifier(planted_run):
    cluster, _ = planted_run
    frames = read_files(cluster.directory / "frames")
    assert len(frames) == len(cluster.nodes)
    for message_part in (b"PMOE", b"Intent", b"SharedOffer", b"Finished", b"bad_export"):
        assert any(message_part in content for content in frames.values()), message_part
    assert find_identifiers(frames) == {}


def test_signatures_carry_no_proxy_under_residual_matching(planted_run):
    cluster, _ = planted_run
    frames = b"".join(read_files(cluster.directory / "frames").values())
    # A signature is the MessagePack array [note count, proxy, residual]. A proxy has 48 bytes.
    assert re.search(rb"\x93.\xc4\x00\xc4[\x02\x08]", frames, re.DOTALL)
    assert not re.search(rb"\x93.\xc4\x30.{48}\xc4[\x02\x08]", frames, re.DOTALL)


def test_no_answer_metric_export_or_ledger_record_has_an_identifier(planted_run):
    _, answers = planted_run
    assert b"contribution_saved" in answers["ledger"]
    assert find_identifiers(answers) == {}


def test_no_state_file_or_log_has_an_identifier(planted_run):
    cluster, _ = planted_run
    log = cluster.read_log(cluster.clinic_names[0])
    assert all(f"{file_name}.csv" in log for file_name in MALFORMED_EXPORTS)
    assert "malformed HTTP request" in log
    files = read_files(cluster.state_directory) | {"launcher": cluster.output_file.read_bytes()}
    assert find_identifiers(files) == {}


def test_doctor_names_bad_exports_without_an_identifier(planted_run):
    cluster, _ = planted_run
    command = [*PEERMOE, "doctor", "--config", cluster.manifest.clinics[0].config_file]
    output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120).stdout
    assert any(f"{file_name}.csv".encode() in output for file_name in MALFORMED_EXPORTS), output
    assert find_identifiers({"doctor": output}) == {}


@pytest.mark.parametrize("method", ["route_texts", "predict_batch"])
async def test_trainer_exception_that_quotes_a_note_is_redacted(method, caplog):
    trainer = Mock(**{"route_texts.return_value.experts": [], f"{method}.side_effect": KeyError(NOTE)})
    predictor = Predictor(HOST_ENVIRONMENT)
    with pytest.raises(RefusalError, match="the trainer raised KeyError") as raised:
        await predictor.predict_texts([NOTE], Bundle(Mock(labels="12"), {SHARED: Mock()}, trainer, {}, ()))
    assert "KeyError" in caplog.text
    assert find_identifiers({"log": caplog.text.encode(), "error": str(raised.value).encode()}) == {}
