"""A cut-off clinic cannot know what a caller has seen, so only `min_versions` orders two clinics."""

import pytest

from peermoe.errors import RefusalError
from tests.serving.chains import Chains
from tests.support.latest import open_clinic


async def test_partitioned_clinic_answers_a_stateless_caller_but_refuses_a_version_seen_elsewhere(tmp_path):
    chains = Chains(4096)
    chains.commit_version(0)
    async with (
        open_clinic(tmp_path / "connected", chains) as connected,
        open_clinic(tmp_path / "partitioned", chains) as partitioned,
    ):
        for clinic in (connected, partitioned):
            await clinic.join_network()
            await clinic.latest.refresh_bundle()
        await connected.install_heads(chains.commit_version(0))
        assert await connected.predict_weight({0: 2}) == (2, True)
        assert await partitioned.predict_weight() == (1, True)
        with pytest.raises(RefusalError, match="at version 1 here, below 2"):
            await partitioned.predict_weight({0: 2})
