"""A recovery needs a witness whose claim is on a coordinator that does not answer at first."""

from peermoe.errors import RefusalError
from tests.deterministic.failover import find_active
from tests.deterministic.test_allowance_liveness import count_live_clinics, open_hourly_network

UNREACHABLE_S = 70


def test_ledger_starts_once_the_missing_claim_can_be_read():
    with open_hourly_network(3) as network:
        world, (coordinator, standby) = network.world, network.coordinators
        reachable_at, claimed_keys = world.now + UNREACHABLE_S, set()

        async def fetch_claims(keys):
            claimed_keys.update(keys if world.now > reachable_at else ())

        def check_claimed_key(_, name, key):
            if name == "witness-clinic-0" and key not in claimed_keys:
                raise RefusalError("forbidden", "no claim")

        standby.stop_process()
        coordinator.start_process(coordinator.stop_process())
        ledger = coordinator.service.ledger
        ledger.fetch_claims, ledger.check_claimed_key = fetch_claims, check_claimed_key
        world.run_until(reachable_at)
        assert not find_active(network)
        assert "witness-clinic-0" not in ledger.connections
        network.run_until(lambda: count_live_clinics(network) == 3, timeout_s=UNREACHABLE_S / 5)
