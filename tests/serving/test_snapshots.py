"""A clinic downloads and writes only coordinates while an expert's snapshot is unchanged."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermoe.model.basis import get_generation
from peermoe.model.protocol import Rank
from peermoe.protocol.control import MAX_STEP_COUNT, Heads
from peermoe.serving import refresh_events as events
from tests.serving.chains import Chains
from tests.serving.test_refresh import STEP_SIZE, Driver, create_head
from tests.serving.test_weights import CACHED, RESIDENT, SMALL, check_served, list_suffixes


@pytest.fixture
def chains():
    """Expert 0 has a weights file as its snapshot."""
    chains = Chains(encoding="lowrank", ranks=({"weight": Rank(1, 1024)},))
    weights = np.random.default_rng(0).normal(size=chains.layout.expert.element_count).astype(np.float32)
    chains.commit_weights(0, chains.layout.expert.split_vector(weights))
    return chains


@pytest.mark.parametrize("resident_count", [CACHED, RESIDENT])
def test_missed_rounds_cost_one_step_and_the_snapshot_is_written_once(chains, tmp_path, resident_count):
    chains.install_head(chains.open_store(tmp_path, resident_count), chains.heads[0])
    (package_path,) = tmp_path.iterdir()
    for missed_count in (0, 1, 3 * MAX_STEP_COUNT, *[0] * 12):
        head = [chains.commit_version(0) for _ in range(missed_count + 1)][-1]
        if missed_count or head.version == 2:
            store = chains.open_store(tmp_path, resident_count)
        assert chains.install_head(store, head) == head.step_size < head.package_size / 100
        check_served(store, head)
        assert list(tmp_path.glob("*.package")) == [package_path]
        assert len(list_suffixes(tmp_path)) <= 3
    store = chains.open_store(tmp_path, resident_count)
    assert chains.install_head(store, head) == 0
    check_served(store, head)


@pytest.mark.parametrize("resident_count", [CACHED, RESIDENT, SMALL])
def test_folds_survive_a_restart_and_the_tensors_name_their_generation(chains, tmp_path, resident_count):
    chains.install_head(store := chains.open_store(tmp_path, resident_count), chains.heads[0])
    for index in range(20):
        chains.install_head(store, head := chains.commit_version(0, folds=index % 2 == 1))
        assert get_generation(store.get_served(0).tensors) == (index + 1) // 2
        store.save_expert(0)
        restarted = chains.open_store(tmp_path, resident_count)
        assert chains.install_head(restarted, head) == 0
        check_served(restarted, head)
        store = restarted if index % 7 == 0 else store


def announce_packages(driver, versions):
    heads = [
        replace(create_head(0, v), package_digest=f"p{v}", package_size=100 * STEP_SIZE) for v in versions
    ]
    return driver.handle_events(Heads(heads))


def test_download_after_a_long_absence_is_one_step():
    driver = Driver(1)
    (update,) = announce_packages(driver, [72])
    assert update.size == STEP_SIZE


@pytest.mark.parametrize(("versions", "expected_step_count"), [([1, 2, 3], 3), ([72], 100)])
def test_a_changed_snapshot_needs_every_step_or_the_package_and_is_no_problem(versions, expected_step_count):
    driver = Driver(1)
    (update,) = announce_packages(driver, versions)
    (update,) = driver.finish_update(update, "step_rejected")
    assert update.size == expected_step_count * STEP_SIZE
    assert not any(isinstance(effect, events.ReportProblem) for effect in driver.effects)
    driver.finish_update(update)
    (update,) = announce_packages(driver, [80, 81])
    assert update.size == STEP_SIZE


def test_a_step_that_fails_on_its_own_parent_is_reported_and_replaced_by_the_package():
    driver = Driver(1)
    (update,) = announce_packages(driver, [1])
    while update.steps:
        (update,) = driver.finish_update(update, "step_rejected")
    assert [effect.code for effect in driver.effects if isinstance(effect, events.ReportProblem)] == [
        "step_rejected"
    ]
