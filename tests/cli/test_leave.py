from unittest.mock import Mock

from peermoe.cli import operation
from peermoe.errors import RefusalError


def test_leave_outlasts_the_timeout_of_one_request(monkeypatch, capsys):
    api = Mock()
    api.request_json.side_effect = [RefusalError("peers_unreachable", "not merged"), {"hosts_witness": False}]
    monkeypatch.setattr(operation, "find_clinic", lambda *_: api)
    operation.leave_network()
    output = capsys.readouterr()
    assert "not merged" in output.err
    assert "has left the network" in output.out
