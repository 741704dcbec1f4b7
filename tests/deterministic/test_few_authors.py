"""With masks, small networks train, and a saved contribution finds its batch."""

from collections import Counter

from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from peermoe.model.synthetic import compute_clinic_experts
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def open_masked_network(clinic_count, **options):
    settings = ModelSettings(model="synthetic", expert_bytes=280, masking=True, options=options)
    return open_network(0, clinic_count, links=[Link(100, 100, True)] * clinic_count, settings=settings)


def test_three_clinics_train_and_close_rounds_while_one_is_paused():
    with open_masked_network(3, expert_count=2) as network:
        state = network.get_context().state
        assert network.run_round().inclusion == 1
        numbers = state.list_head_numbers("clinic-0")
        assert network.run_round(lambda _: network.pause_clinics(["clinic-2"], 60), 0.3).closed_s < 20
        assert network.run_round().closed_s < 20
        assert state.list_head_numbers("clinic-0") == numbers
        network.advance_time(90)
        assert network.run_round().inclusion == 1
        assert not any(chain.pending for chain in state.lineages.values())


def test_contribution_whose_other_authors_are_destroyed_is_merged_with_recruits():
    with open_masked_network(12, expert_count=32, experts_per_round=3, used_expert_count=3) as network:
        state = network.get_context().state
        experts = {name: compute_clinic_experts(state.genesis.model, name).used for name in network.clinics}
        counts = Counter(expert for used in experts.values() for expert in used)
        assert all((state.get_head(expert).number > 0) == (count >= 3) for expert, count in counts.items())
        expert = min(expert for expert, count in counts.items() if count == 3)
        survivor, *others = (name for name, used in experts.items() if expert in used)
        for name in others:
            network.throttle_node(name, 20, ["blob-writer"])

        def destroy_authors(_):
            network.run_until(lambda: state.lineages[expert].pending)
            for name in others:
                network.clinics[name].stop_process()
            return others

        network.run_round(destroy_authors)
        assert [item.record.clinic for item in state.lineages[expert].pending.values()] == [survivor]
        network.advance_time(20)
        network.run_round()
        assert not state.lineages[expert].pending
        assert survivor in state.lineages[expert].merged_authors
        assert len(state.lineages[expert].merged_authors.difference(others)) == 3


def test_round_resumed_after_a_takeover_expects_no_contribution_to_an_omitted_lineage():
    with open_masked_network(40, expert_count=32, experts_per_round=3, used_expert_count=3) as network:
        state = network.get_context().state
        experts = [compute_clinic_experts(state.genesis.model, name).used for name in network.clinics]
        assert {3, 4} & set(Counter(expert for used in experts for expert in used).values())
        number = state.round_number + 1

        def kill_coordinator(_):
            find_active(network).stop_process()
            return ()

        network.run_round(kill_coordinator, 0.3)
        result = network.find_result(number)
        assert [item for item in result.lineages if item.version is None] == []
        assert all(item.included_count == item.contribution_count for item in result.clinics.values())


def test_fastest_peer_has_no_load_from_experts_that_are_not_trained():
    links = [*11 * [Link(100, 2000, True)], Link(1000, 1000, True)]
    options = {"expert_count": 16, "experts_per_round": 1, "used_expert_count": 4}
    settings = ModelSettings(model="synthetic", expert_bytes=256_000, masking=True, options=options)
    with open_network(0, len(links), links=links, settings=settings) as network:
        context = network.get_context()
        assert all(context.state.get_head(expert).number == 0 for expert in range(16))
        placement = context.placement
        group_load_s, _ = placement._estimate_times_s("clinic-11", placement._typical, False)
        assert placement.loads_s["clinic-11"] < group_load_s
