"""Absent and late contributions do not distort a merge."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermoe.blobs.plan import SumNode
from peermoe.blobs.store import Pin, compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.protocol import control
from tests.blobs.test_reduction import ReducerNode, open_network
from tests.coordinator.test_machine import Driver
from tests.coordinator.test_merges import Cohort
from tests.ledger.builders import build_commit, build_save


@pytest.mark.parametrize(("main_counts", "expected"), [({}, 1.0), ({0: 90}, 0.1)])
def test_minor_contributor_does_not_take_the_step_of_a_withdrawn_one(main_counts, expected):
    driver = Driver()
    driver.send_messages("d", control.Intent(1, main_counts, [], None), control.Withdraw(1, 0))
    driver.save_contribution()
    for clinic in "abc":
        driver.send_messages(clinic, control.Intent(1, {0: 10} if clinic == "a" else {}, [], None))
    (term,) = driver.list_messages(control.Merge)[0][1].plan.root.terms
    assert term.coefficient == pytest.approx(expected)


def test_minor_contributor_does_not_take_the_step_of_one_without_a_reachable_holder():
    cohort = Cohort()
    cohort.save_contributions(1, example_count=10)
    for holder in "ef":
        cohort.join_clinic(holder, f"{holder}:1")
        cohort.context.fleet.members[holder].is_live = False
    cohort.save_contribution("a", "ef", example_count=90)
    (term,) = cohort.seal_lineage()[cohort.roots[0]].plan.root.terms
    assert term.coefficient == pytest.approx(0.1)


@pytest.mark.parametrize("encoding", ["float32", "int8", "lowrank"])
@pytest.mark.parametrize("exact_tensors", [(), ("norm.running_var",)])
@pytest.mark.parametrize(
    ("base_version", "is_external", "changes_buffer"), [(1, False, True), (0, False, False), (0, True, True)]
)
async def test_late_trainer_does_not_lower_a_variance_again(
    tmp_path, encoding, exact_tensors, base_version, is_external, changes_buffer
):
    cohort, shapes = Cohort(), {"norm.running_var": (16,), "weight": (16,)}
    state = cohort.state
    spec = replace(state.genesis.model, expert_shapes=shapes, exact_tensors=exact_tensors)
    cohort.context.codec = codec = UpdateCodec(spec, encoding)
    state.apply_record(build_save(state, "a"))
    state.apply_record(build_commit(state))
    cohort.context.holdings.add_report("a", Pin(0, 0, state.get_head(0).digest, lineage=0), 0.0)
    blob = bytes(codec.encode_delta({name: np.full(16, -0.5, np.float32) for name in shapes}))
    digest, base = compute_digest(blob), state.versions[0][base_version]
    fields = {"base_version": base.number, "base_digest": base.digest, "is_external": is_external}
    record = build_save(state, "d", holders=("a", "b"), digest=digest)
    state.apply_record(replace(record, contribution_id=f"d:0:{base.number}", **fields))
    cohort.context.holdings.add_report("a", Pin(0, base.number, digest, "d"), 1.0, size=len(blob))
    (term,) = cohort.seal_lineage()[cohort.roots[0]].plan.root.terms
    async with open_network(tmp_path) as network:
        node = ReducerNode(network, "a", codec)
        node.blobs[digest] = blob
        total = await node.reducer.sum_node(SumNode((term,)))
    change = codec.layout.split_vector(codec.decode_sum(codec.encode_sum(total)))
    expected = -0.5 * term.coefficient
    np.testing.assert_allclose(change["weight"], expected, atol=0.01)
    np.testing.assert_allclose(change["norm.running_var"], expected * changes_buffer, atol=0.01)
