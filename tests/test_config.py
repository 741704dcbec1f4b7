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


def test_paths_inside_factories_and_sqlite_urls_start_at_the_configurations_directory(tmp_path):
    factories = 'model_factory = "a.py:create"\nother_model_factories = ["b.py:create", "package:create"]\n'
    notes = 'notes = { sql_url = "sqlite:///visits.db", sql_query = "SELECT 1" }\n'
    (path := tmp_path / "clinic.toml").write_text(CONFIG + factories + notes)
    config = load_node_config(path)
    assert config.model_factory == f"{tmp_path}/a.py:create"
    assert config.other_model_factories == (f"{tmp_path}/b.py:create", "package:create")
    assert config.notes.sql_url == f"sqlite:///{tmp_path}/visits.db"
