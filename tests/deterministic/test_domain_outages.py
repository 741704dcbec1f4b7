"""Three regions with one storage peer each keep training, and lose no save, while one of them is away."""

import pytest
from msgspec.structs import replace

from peermoe.coordinator.domain_warnings import list_domain_warnings
from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from peermoe.model.protocol import SHARED
from tests.deterministic.hourly_network import open_network
from tests.deterministic.journalled_bugs import LAYOUT_BUGS
from tests.deterministic.layout_schedule import LAYOUTS, run_layout_schedule
from tests.deterministic.mutations import allow_two_shares_in_one_domain
from tests.deterministic.test_failure_domains import DOMAINS, get_view
from tests.deterministic.test_schedules import run_schedules

LINKS = [Link(1000, 1000, True, domain, "storage") for domain in DOMAINS]
LINKS += 2 * [Link(100, 100, False, domain) for domain in DOMAINS]
OPTIONS = {"expert_count": 2, "used_expert_count": 2, "experts_per_round": 2}
SETTINGS = ModelSettings(model="synthetic", expert_bytes=1 << 16, masking=True, options=OPTIONS)


@pytest.fixture
def network():
    with open_network(0, 6, links=LINKS, settings=SETTINGS) as network:
        yield network


def list_nodes(network, domain):
    return [node for node in network.clinics.values() if node.config.domain == domain]


def list_pending_ids(network):
    return {identity for chain in get_view(network).state.lineages.values() for identity in chain.pending}


def cut_off_west(network):
    names = {node.name for node in list_nodes(network, "west")}
    for name in names:
        for other in network.clinics.keys() - names:
            network.world.blocked_until[name, other] = network.world.blocked_until[other, name] = 1e9
    return names


def fill_western_disk(network):
    node = list_nodes(network, "west")[0]
    node.config = replace(node.config, disk_limit_mb=0.4)
    node.start_process(node.stop_process())
    return ()


@pytest.mark.parametrize("inject_fault", [cut_off_west, fill_western_disk])
def test_other_regions_keep_training_and_status_names_the_third(network, inject_fault):
    names = inject_fault(network)
    network.advance_time(10)
    for _ in range(2):
        assert network.run_round(lambda _: names).inclusion == 1
        network.advance_time(20)
    view = get_view(network)
    warnings = list_domain_warnings(view.state, view.list_accepting_holders(), (), True)
    assert any(text.startswith("No node of the domain west can hold") for text in warnings)


@pytest.mark.parametrize("added_peer_count", [1, 2, 5])
def test_other_regions_keep_training_while_the_largest_is_cut_off(added_peer_count):
    links = LINKS + added_peer_count * [Link(1000, 1000, True, "west", "storage")]
    with open_network(0, 6, links=links, settings=SETTINGS) as network:
        names = cut_off_west(network)
        network.run_round(lambda _: names)
        for _ in range(2):
            network.advance_time(20)
            assert network.run_round(lambda _: names).inclusion == 1
        assert get_view(network).state.domains.available == {"north", "south"}


def test_cut_link_between_two_storage_peers_stops_no_save(network):
    north, south = (list_nodes(network, domain)[0].name for domain in DOMAINS[:2])
    network.world.blocked_until[north, south] = network.world.blocked_until[south, north] = 1e9
    for _ in range(3):
        assert network.run_round().inclusion == 1
        network.advance_time(20)


def test_training_continues_after_the_loss_of_the_shared_head(network):
    state, lost_numbers = get_view(network).state, []
    previous = state.get_head(SHARED)

    def destroy_head():
        if not lost_numbers and (head := state.get_head(SHARED)).number > previous.number:
            lost_numbers.append(head.number)
            for node in (list_nodes(network, domain)[0] for domain in DOMAINS):
                node.stop_process()
                node.start_process({}, 1)

    network.inject_faults = destroy_head
    network.run_round()
    network.run_until(lambda: get_view(network).state.get_head(SHARED).number > lost_numbers[0])
    assert get_view(network).state.get_head(SHARED).digest == previous.digest
    network.advance_time(20)
    assert network.run_round().inclusion == 1
    assert get_view(network).state.get_head(SHARED).number == lost_numbers[0] + 2


def test_save_during_an_outage_survives_the_loss_of_its_authors_domain(network):
    west, north = list_nodes(network, "west"), list_nodes(network, "north")
    disks, saved_ids = [node.stop_process() for node in west], set()
    network.advance_time(30)

    def swap_domains():
        if not saved_ids and any(
            identity.startswith(north[1].name) for identity in list_pending_ids(network)
        ):
            saved_ids.update(list_pending_ids(network))
            assert saved_ids <= set(get_view(network).list_under_replicated())
            # The commit takes a round trip to the witnesses.
            network.world.run_until(network.world.now + 0.1)
            assert saved_ids <= list_pending_ids(network)
            for node in north:
                node.stop_process()
                node.start_process({}, 5)
            for node, disk in zip(west, disks, strict=True):
                node.start_process(disk)

    # No batch is sealed without these authors.
    for node in list_nodes(network, "south")[1:]:
        network.throttle_node(node.name, 10, ["trainer"])
    network.inject_faults = swap_domains
    for _ in range(2):
        network.run_round()
        network.advance_time(60)
    assert saved_ids and not (list_pending_ids(network) or get_view(network).list_lost())


def test_first_layout_schedules_keep_the_promises():
    (result,) = run_schedules("--layouts 5")
    assert not result["failures"], next(iter(result["failures"].values()))
    assert result["counts"]["trained_without_domain"] == 3 and result["counts"]["exposed_saves"]


@pytest.mark.parametrize("name", LAYOUT_BUGS)
def test_layout_bug_can_still_be_put_back(name):
    LAYOUT_BUGS[name].compile_function()


@pytest.mark.exhaustive
@pytest.mark.parametrize("name", LAYOUT_BUGS)
def test_layout_schedules_detect_the_bug(name):
    # Only about one schedule in 60 reaches this bug, and the earlier seeds would take minutes.
    first_seed = 63 if name == "save-after-author-failure" else 0
    while True:
        (result,) = run_schedules(f"--layouts 150 --first-seed {first_seed} --mutations {name}")
        ((seed, failure),) = result["failures"].items()
        # The ledger's own rule stops some schedules first, which does not show that the oracle finds the bug.
        if "RuleViolationError: the holders share a domain" not in failure or int(seed) >= 150:
            break
        first_seed = int(seed) + 1
    assert "\nAssertionError: P" in failure


@pytest.mark.exhaustive
def test_layout_schedules_detect_two_shares_in_the_only_available_domain():
    with (
        allow_two_shares_in_one_domain(),
        pytest.raises(AssertionError, match=r"P5: the domain . has had two"),
    ):
        for seed in range(list(LAYOUTS).index("two"), 100, len(LAYOUTS)):
            run_layout_schedule(seed)
