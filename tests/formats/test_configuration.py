from peermoe.config import CoordinatorConfig, load_config

RELEASED_CONFIGURATION = """
format_version = 1
state_directory = "state"
genesis_file = "genesis.json"
listen_address = "127.0.0.1:7000"
credentials = { ca_file = "ca.pem", certificate_file = "node.pem", key_file = "node.key" }
api = { port = 7001, token_file = "token" }
rounds = { interval_s = 60, reduction = "striped" }
link = { enforce = false, latency_ms = 0.0 }
"""


def test_a_configuration_with_the_removed_reduction_option_loads(tmp_path):
    (path := tmp_path / "coordinator.toml").write_text(RELEASED_CONFIGURATION)
    config = load_config(path, CoordinatorConfig)
    assert (config.rounds.interval_s, config.state_directory) == (60, tmp_path / "state")
