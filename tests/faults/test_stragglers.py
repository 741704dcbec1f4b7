"""Slow and paused clinics: a round waits for the first kind and not for the second."""

import time

import pytest

from tests.faults.promises import check_promises
from tests.support.commands import wait_until


def get_lineage_result(cluster, round_number, expert):
    (result,) = (result for result in cluster.list_round_results() if result["round"] == round_number)
    return next(lineage for lineage in result["lineages"] if lineage["expert"] == expert)


def test_main_contributor_of_a_rare_expert_is_paused(cluster):
    main, minor = cluster.outbound_names
    rare_expert, common_expert = cluster.allocate_expert(), cluster.allocate_expert()
    example_counts = {name: {common_expert: 10} for name in cluster.inbound_names}
    cluster.update_script(
        example_counts=example_counts | {main: {rare_expert: 100}, minor: {rare_expert: 10}},
        blocked_trainers=cluster.inbound_names,
    )
    # Without peer links, the contribution is certain to be trained and fsynced but not saved.
    blobs_before = set(cluster.list_blobs(main))
    cluster.partition_node(main, "peers")
    first_round = cluster.allow_round()
    (digest,) = wait_until(lambda: set(cluster.list_blobs(main)) - blobs_before)
    wait_until(lambda: cluster.list_records("contribution_saved", clinic=minor, expert=rare_expert))
    cluster.pause_node(main)
    cluster.update_script(blocked_trainers=[])

    cluster.run_rounds_until(
        lambda: cluster.get_head(rare_expert)["version"] == 1, "a merge of what is saved"
    )
    assert cluster.get_clinic_state(main) != "live"
    merge = cluster.get_head(rare_expert)
    assert [entry["contribution_id"] for entry in merge["contributions"]] == [f"{minor}:{rare_expert}:0"]
    assert merge["round"] == first_round
    # The minor contributor takes only its share of the step.
    assert merge["contributions"][0]["coefficient"] == pytest.approx(10 / 110)
    assert cluster.list_records("version_committed", expert=common_expert, round=first_round)

    cluster.update_script(example_counts={})
    cluster.resume_node(main)
    cluster.partition_node(main, "none")
    wait_until(lambda: cluster.list_records("contribution_saved", digest=digest, base_version=0))
    check_promises(cluster, rare_expert)
    check_promises(cluster, common_expert)
    (late_entry,) = cluster.get_head(rare_expert)["contributions"]
    assert late_entry["contribution_id"] == f"{main}:{rare_expert}:0"
    assert 0.5 < late_entry["coefficient"] < 1


def test_round_does_not_wait_for_a_paused_holder(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    faulty_node = cluster.commit_version(author, expert)["holders"][0]
    cluster.read_weights(faulty_node, expert, min_version=1)
    cluster.save_contribution(author, expert)
    cluster.pause_node(faulty_node)
    cluster.merge_contributions()
    assert faulty_node not in cluster.list_records("version_committed", expert=expert)[-1]["holders"]
    assert faulty_node not in cluster.commit_version(author, expert)["holders"]

    cluster.resume_node(faulty_node)
    cluster.wait_for_clinics()
    cluster.commit_version(faulty_node, expert)
    check_promises(cluster, expert)


def test_blocked_trainer_is_not_evicted(cluster):
    clinic, expert = cluster.outbound_names[0], cluster.allocate_expert()
    round_number = cluster.block_trainer(clinic, expert)
    joined_records = cluster.list_records("clinic_joined", clinic=clinic)

    # The duration of the fault: ten probe intervals, and four times the lease.
    time.sleep(4)
    assert cluster.get_status()["round"] == round_number
    cluster.update_script(blocked_trainers=[])
    cluster.wait_for_round(round_number + 1)
    cluster.update_script(example_counts={})

    assert cluster.get_head(expert)["round"] == round_number
    assert cluster.list_records("clinic_joined", clinic=clinic) == joined_records
    check_promises(cluster, expert)


def test_live_clinic_that_misses_the_deadline_is_merged_later(start_tracer_cluster):
    cluster = start_tracer_cluster(deadline_s=2)
    slow, fast = cluster.outbound_names
    rare_expert, common_expert = cluster.allocate_expert(), cluster.allocate_expert()
    cluster.update_script(
        example_counts={slow: {rare_expert: 10}, fast: {common_expert: 10}}, blocked_trainers=[slow]
    )
    cluster.allow_round()
    wait_until((cluster.model_directory / f"training-{slow}").exists)
    round_number = cluster.get_status()["round"]
    cluster.run_rounds_until(
        lambda: cluster.get_head(common_expert)["version"], "a merge of the other expert"
    )

    assert get_lineage_result(cluster, round_number, rare_expert)["deferral"] == "no contribution was saved"
    assert cluster.get_head(rare_expert)["version"] == 0
    cluster.update_script(blocked_trainers=[])
    cluster.run_rounds_until(lambda: cluster.get_head(rare_expert)["version"], "a merge of the rare expert")
    cluster.update_script(example_counts={})
    cluster.run_round()
    check_promises(cluster, rare_expert)


def test_training_that_outlasts_its_round_is_reported_and_merged_later(start_tracer_cluster):
    cluster = start_tracer_cluster(deadline_s=2, outbound_count=1)
    (slow,), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.update_script(example_counts={slow: {expert: 10}}, blocked_trainers=[slow])
    cluster.release_rounds()
    wait_until((cluster.model_directory / f"training-{slow}").exists)
    cluster.wait_for_round(cluster.get_status()["round"] + 1)
    wait_until(lambda: cluster.get_problem_count("trainer_overdue"))

    # No later round selects the expert, so only the late update can change it.
    cluster.update_script(example_counts={}, blocked_trainers=[])
    wait_until(lambda: cluster.get_head(expert)["version"])
    check_promises(cluster, expert)

    (cluster.model_directory / f"training-{slow}").unlink()
    cluster.update_script(example_counts={slow: {expert: 10}}, blocked_trainers=[slow])
    process = cluster.restart_node(slow)
    wait_until((cluster.model_directory / f"training-{slow}").exists)
    process.terminate()
    assert process.wait(15) == 0
