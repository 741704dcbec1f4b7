from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network

DAY_S = 86_400


def test_daily_checkpoint_follows_a_step_of_the_wall_clock():
    with open_network(0, 6, 2) as network:
        find_active(network).service._environment.wall_clock_offset = DAY_S
        network.advance_time(1)
        network.run_round()
        first, second = network.get_context().state.releases.by_name.values()
    assert second.created_at // DAY_S == first.created_at // DAY_S + 1
