import tracemalloc
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.serving.updates import plan_update
from peermoe.serving.versions import StoredVersion
from peermoe.storage.cache import CACHE_RESERVED_BYTES
from tests.serving.chains import EXPERT_COUNT, Chains
from tests.support.damage import flip_bit

# The memory, in dense experts, with which the packages are cached, stay in memory, or make a small model.
CACHED, RESIDENT, SMALL = 1, 6, 100
each_memory_limit = pytest.mark.parametrize("resident_count", [CACHED, RESIDENT, SMALL])


@pytest.fixture
def chains():
    return Chains()


def list_suffixes(directory):
    return sorted(path.suffix for path in directory.iterdir())


def check_served(store, head):
    served = store.get_served(head.expert)
    assert (*served[:2], compute_digest(served.weights)) == (head.lineage, head.version, head.digest)


def test_packages_in_memory_are_written_in_different_rounds_and_old_files_are_deleted(chains, tmp_path):
    store, written = chains.open_store(tmp_path, RESIDENT), {}
    for round_number in range(1, 15):
        for expert in range(EXPERT_COUNT):
            check_served(store, chains.advance_expert(store, expert))
        for path in tmp_path.glob("*.package"):
            written.setdefault(path, round_number)
    assert sorted(written.values()) == [3, 4, 5, 6, 9, 10, 11, 12]
    assert sorted(path.suffix for path in tmp_path.glob("v3.0.*")) == [".package", ".step", ".step"]


def test_readers_keep_their_versions_within_the_memory_limit(chains, tmp_path):
    store = chains.open_store(tmp_path)
    heads = [chains.advance_expert(store, expert) for expert in range(EXPERT_COUNT)]
    pinned = [store.get_served(head.expert) for head in heads]
    for expert in [*range(EXPERT_COUNT)] * 3:
        chains.advance_expert(store, expert)
    tracemalloc.start()
    assert all(version.tensors["weight"].any() for version in pinned)
    assert [compute_digest(version.weights) for version in pinned] == [head.digest for head in heads]
    used_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert used_bytes < 1.1 * chains.layout.expert.file_size

    del pinned
    chains.advance_expert(store, 0)
    assert len(list(tmp_path.glob("v3.0.*"))) == 2


def test_peers_get_the_package_its_parent_and_the_recent_steps(chains, tmp_path):
    store = chains.open_store(tmp_path, keeps_steps=True)
    heads = [chains.advance_expert(store, 1) for _ in range(20)]
    assert sum(path.stat().st_size for path in tmp_path.glob("*.step")) < chains.layout.expert.file_size
    for digest in [*(head.step_digest for head in heads[-12:]), *(head.blob_digest for head in heads[-2:])]:
        assert store.read_blob(store.find_expert(digest), digest) == chains.blobs[digest]


@each_memory_limit
def test_rollback_move_and_return_download_only_new_steps(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    previous, _ = [chains.advance_expert(store, 0) for _ in range(8)][-2:]
    own = chains.repeat_version(previous)
    assert chains.install_head(store, own) == 0

    scored = chains.commit_version(0, chains.commit_version(0, replace(own, lineage=70)))
    assert [chains.install_head(store, scored, is_prefetch=True) > 0 for _ in range(2)] == [True, False]
    check_served(store, own)
    own, target = chains.advance_expert(store, 0), chains.commit_version(0, scored)
    assert chains.install_head(store, target) == target.step_size
    check_served(store, target)

    own = chains.repeat_version(own)
    assert chains.install_head(store, own) == 0
    check_served(store, own)


@each_memory_limit
def test_new_number_keeps_the_identity_of_the_tensors(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    head, tensors = chains.advance_expert(store, 0), store.get_served(0).tensors
    chains.install_head(store, head := replace(chains.repeat_version(head), lineage=70))
    check_served(store, head)
    assert store.get_served(0).tensors is tensors


@each_memory_limit
def test_restart_reuses_the_files_once_a_head_confirms_them(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    head = [chains.advance_expert(store, 0) for _ in range(10)][-1]
    if resident_count == SMALL:
        assert (list(store.unsaved_experts), list_suffixes(tmp_path)) == ([0], [])
        store.save_expert(0)

    store = chains.open_store(tmp_path, resident_count)
    assert (store.get_stored_versions()[0], store.get_served(0)) == (10, None)
    assert chains.install_head(store, head) == 0
    check_served(store, head)


def save_versions(store):
    with store.save_versions(versions := store.list_versions()):
        return {expert: StoredVersion(*served[:3], served.blob_digest) for expert, served in versions.items()}


@each_memory_limit
def test_saved_versions_restore_the_served_version_and_not_the_newest_file(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    previous, _ = (chains.advance_expert(store, 0) for _ in range(2))
    chains.install_head(store, head := chains.repeat_version(previous))
    saved = save_versions(store)
    (store := chains.open_store(tmp_path, resident_count)).restore_versions(saved)
    check_served(store, head)


@each_memory_limit
def test_crash_before_the_next_record_leaves_the_saved_version(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    head = chains.advance_expert(store, 0)
    saved = save_versions(store)
    for _ in range(15):
        chains.advance_expert(store, 0)
        store.save_expert(0)
    with pytest.raises(SystemExit), store.save_versions(store.list_versions()):
        raise SystemExit
    chains.advance_expert(store, 0)
    store.save_expert(0)
    (store := chains.open_store(tmp_path, resident_count)).restore_versions(saved)
    check_served(store, head)


def test_files_of_format_versions_1_and_2_are_reused_and_replaced(chains, tmp_path):
    first, checkpoint, second = (chains.commit_version(expert) for expert in (3, 2, 2))
    (tmp_path / "3.safetensors").write_bytes(chains.blobs[first.digest])
    (tmp_path / f"v2.2.1.{checkpoint.digest}.safetensors").write_bytes(chains.blobs[checkpoint.digest])
    name = f"v2.2.2.0.{checkpoint.digest}.{second.digest}.{second.step_digest}.step"
    (tmp_path / name).write_bytes(chains.blobs[second.step_digest])
    store = chains.open_store(tmp_path)
    for head in (first, second):
        assert chains.install_head(store, head) == 0
        check_served(store, head)
        for _ in range(2):
            check_served(store, chains.advance_expert(store, head.expert))
    assert list_suffixes(tmp_path) == [".package"] * 4


@pytest.mark.parametrize("pattern", ["*.package", "v3.0.9.*.step"])
def test_restart_drops_what_depends_on_a_damaged_file(chains, tmp_path, pattern):
    store = chains.open_store(tmp_path, RESIDENT)
    head = [chains.advance_expert(store, 0) for _ in range(10)][-1]
    flip_bit(*tmp_path.glob(pattern), 1000)
    store = chains.open_store(tmp_path, RESIDENT)
    with pytest.raises(RefusalError, match="corrupt"):
        chains.install_head(store, head)
    assert (store.get_served(0), store.problems) == (None, [(0, "corrupt_blob")])
    assert chains.install_head(store, head) == len(chains.blobs[head.blob_digest])
    check_served(store, head)


def test_package_that_is_damaged_while_running_is_never_served(chains, tmp_path):
    store = chains.open_store(tmp_path)
    heads = [chains.advance_expert(store, expert) for expert in (0, 1)]
    for path in tmp_path.iterdir():
        flip_bit(path, 1000)
    # The store has memory for one expert, which is the last one installed.
    check_served(store, heads[1])
    with pytest.raises(RefusalError, match="corrupt"):
        store.get_served(0).tensors["weight"]
    assert (store.get_served(0), store.problems) == (None, [(0, "corrupt_blob")])


@each_memory_limit
def test_step_with_another_result_is_rejected(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    verified, head = chains.advance_expert(store, 0), chains.commit_version(0)
    with pytest.raises(RefusalError, match=f"not {head.blob_digest}"):
        chains.install_head(store, replace(head, step_digest=verified.step_digest))
    check_served(store, verified)


def test_small_expert_is_materialised_and_verified_by_its_first_read(tmp_path, monkeypatch):
    chains = Chains(4096, "lowrank")
    store = chains.open_store(tmp_path, SMALL)
    heads = [chains.advance_expert(store, expert) for expert in (0, 1)]
    check_served(store, heads[0])
    monkeypatch.setattr(chains.packages, "materialise_weights", Mock(side_effect=ValueError("its digest")))
    check_served(store, heads[0])
    with pytest.raises(RefusalError, match="expert 1 cannot be read: its digest"):
        store.get_served(1).tensors["weight"]
    assert (store.get_served(1), store.problems) == (None, [(1, "corrupt_blob")])


def test_failing_disk_keeps_the_expert_in_memory(chains, tmp_path):
    store = chains.open_store(directory := tmp_path / "missing" / "checkpoints")
    for head in [chains.advance_expert(store, expert) for expert in (0, 1)]:
        check_served(store, head)
    assert store.problems == [(0, "disk_full"), (1, "disk_full")]
    store.save_expert(0)
    directory.parent.mkdir()
    store.save_expert(1)
    assert (list(store.unsaved_experts), list_suffixes(directory)) == ([0], [".package"])


def test_files_leave_the_reserved_space_free_and_are_evicted(chains, tmp_path, monkeypatch):
    def get_disk_usage(_):
        used_bytes = sum(path.stat().st_size for path in tmp_path.iterdir())
        return SimpleNamespace(free=CACHE_RESERVED_BYTES + 2.5 * chains.layout.expert.file_size - used_bytes)

    monkeypatch.setattr("shutil.disk_usage", get_disk_usage)
    store = chains.open_store(tmp_path)
    for _ in range(2):
        heads = [chains.advance_expert(store, expert) for expert in range(EXPERT_COUNT)]
    assert list_suffixes(tmp_path) == [".package"] * 2
    while store.free_disk_space():
        pass
    assert list_suffixes(tmp_path) == []
    for head in heads:
        check_served(store, head)


@each_memory_limit
def test_base_that_is_deleted_after_a_rollback_was_planned_is_not_damage(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    target = chains.advance_expert(store, 0)
    store.save_expert(0)
    head = chains.repeat_version(target)
    update = plan_update(head, (), store.list_packages(0), chains.layout.expert.file_size)
    assert update.base
    while update.base in store.list_packages(0):
        served = chains.advance_expert(store, 0)
        store.save_expert(0)

    with pytest.raises(RefusalError):
        store.install_update(update, ())
    assert store.problems == []
    check_served(store, served)
    head = chains.repeat_version(target)
    assert chains.install_head(store, head) > 0
    check_served(store, head)
