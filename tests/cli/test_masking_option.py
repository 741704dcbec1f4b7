from tests.support.commands import run_peermoe


def test_masking_with_a_dense_encoding_creates_no_network(tmp_path):
    arguments = ("--directory", tmp_path / "network", "--host", "127.0.0.1")
    result = run_peermoe("init", *arguments, "--masking", "--encoding", "float32", expected_code=2)
    assert "--masking needs --encoding lowrank" in result.stderr
    assert not (tmp_path / "network").exists()
