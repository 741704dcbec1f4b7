"""A holder whose disk hangs keeps answering probes, but cannot read its small blobs."""

import pytest

from tests.deterministic.hourly_network import open_network


@pytest.mark.parametrize("root_index", [0, 1])
def test_contributions_are_merged_although_the_disk_of_one_holder_hangs(root_index):
    with open_network(0, 8, 8) as network:
        name = network.list_roots()[root_index]

        def hang_disk(_):
            assert any(pin.clinic for pin in network.clinics[name].pins)
            network.world.job_times_s[name, "blob-writer"] = 1e6
            return [name]

        assert network.run_round(hang_disk, None).inclusion == 1
        assert network.run_round(lambda _: [name]).inclusion == 1
