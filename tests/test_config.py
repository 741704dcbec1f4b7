import pytest

from peermoe.cli.node_api import load_node_config

CONFIG = """state_directory = "état"
genesis_file = "genesis.json"
coordinator_addresses = ["coordinator.example:7000"]
credentials = { ca_file = "ca.pem", certificate_file = "node.pem", key_file = "node.key" }
api = { port = 7001, token_file = "token" }
"""


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_configuration_may_have_a_byte_order_mark(tmp_path, encoding):
    path = tmp_path / "clinic.toml"
    path.write_text(CONFIG, encoding, newline="\r\n")
    assert load_node_config(path).state_directory == tmp_path / "état"
