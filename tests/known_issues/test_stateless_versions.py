"""A cut-off clinic must answer, and cannot know which version a caller without state has seen."""

from tests.serving.chains import Chains
from tests.support.known_bugs import expect_known_bug, mark_known_bug
from tests.support.latest import open_clinic


@mark_known_bug("Versions can go backwards across clinics")
async def test_caller_without_state_sees_no_lower_version_at_a_partitioned_clinic(tmp_path):
    (chains := Chains(4096)).commit_version(0)
    async with open_clinic(tmp_path / "a", chains) as first, open_clinic(tmp_path / "b", chains) as second:
        for clinic in (first, second):
            await clinic.join_network()
            await clinic.latest.refresh_bundle()
        await first.install_heads(chains.commit_version(0))
        seen_version, _ = await first.predict_weight({0: 2})
        version, _ = await second.predict_weight()
    with expect_known_bug():
        assert version >= seen_version
