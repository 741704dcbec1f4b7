from tests.serving.chains import Chains
from tests.serving.test_local_model import open_model
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Versions can go backwards across clinics")
async def test_caller_without_min_version_sees_no_older_version_at_a_partitioned_clinic(tmp_path):
    chains = Chains(4096)
    async with (
        open_model(tmp_path / "connected", chains, 1e9) as (connected, exchange),
        open_model(tmp_path / "partitioned", chains, 1e9) as (partitioned, _),
    ):
        connected.handle_heads([chains.commit_version(0)])
        await exchange.deliver_until(lambda: not connected.has_stale_experts)
        versions = [(await model.read_version(0)).version for model in (connected, partitioned)]
    assert versions[0] == 1
    with expect_known_bug():
        assert versions[1] >= versions[0]
