import mmap

import pytest

from peermoe.errors import RefusalError
from peermoe.protocol.control import MAX_STEP_COUNT
from peermoe.serving.versions import UNCONFIRMED
from tests.serving.chains import EXPERT_COUNT, Chains, get_version_id


@pytest.fixture
def chains():
    return Chains()


def list_suffixes(directory):
    return sorted(path.suffix for path in directory.iterdir())


def is_mapped(served):
    return isinstance(memoryview(served.weights).obj, mmap.mmap)


def test_cold_expert_stores_only_steps_until_it_is_read(chains, tmp_path):
    store = chains.open_store(tmp_path)
    heads = [chains.advance_expert(store, 0) for _ in range(3)]
    assert list_suffixes(tmp_path) == [".step"] * 3
    assert store.get_version_id(0) == get_version_id(heads[-1])

    served = store.load_version(0)
    assert (served.version, served.weights) == (3, chains.blobs[heads[-1].digest])
    assert is_mapped(served)
    assert list_suffixes(tmp_path) == [".safetensors"]
    chains.advance_expert(store, 0)
    assert store.load_version(0).version == 4
    assert served.weights == chains.blobs[heads[-1].digest]


def test_only_as_many_hot_experts_as_fit_stay_in_memory(chains, tmp_path):
    store = chains.open_store(tmp_path, resident_count=2)
    store.hot_experts = {0, 1, 2}
    for expert in range(EXPERT_COUNT):
        chains.advance_expert(store, expert, is_urgent=True)
    assert [is_mapped(store.get_verified_version(e)) for e in range(4)] == [False, False, True, True]
    assert store.choose_compaction(is_due=False) is None

    store.hot_experts = {1}
    store.evict_experts()
    assert [is_mapped(store.get_verified_version(e)) for e in range(2)] == [True, False]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_eviction_writes_nothing_and_never_lowers_the_served_version(chains, tmp_path, is_damaged):
    store = chains.open_store(tmp_path)
    chains.advance_expert(store, 0, is_urgent=True)
    store.hot_experts = {0}
    head = [chains.advance_expert(store, 0, is_urgent=True) for _ in range(2)][-1]
    store.hot_experts, files = (), set(tmp_path.iterdir())
    store.evict_experts()
    assert (set(tmp_path.iterdir()), store.get_verified_version(0).version) == (files, 1)
    if is_damaged:
        next(tmp_path.glob("*.step")).unlink()
    assert store.load_version(0).version == (UNCONFIRMED if is_damaged else head.version)


def test_experts_that_training_reads_are_compacted_in_different_rounds(chains, tmp_path):
    store, compacted = chains.open_store(tmp_path), []
    store.read_experts = {0, 1, 3}
    for round_number in range(1, 7):
        for expert in range(EXPERT_COUNT):
            chains.advance_expert(store, expert)
        while (expert := store.choose_compaction(is_due=False)) is not None:
            compacted.append((round_number, expert))
            store.compact_expert(expert)
    assert compacted == [(4, 0), (5, 1)]


def test_compaction_takes_the_oldest_checkpoint_and_bounds_the_steps(chains, tmp_path):
    store = chains.open_store(tmp_path, keeps_steps=True)
    for expert in (2, 1):
        chains.advance_expert(store, expert)
    assert (store.choose_compaction(is_due=False), store.choose_compaction(is_due=True)) == (None, 2)
    heads = []
    for _ in range(2 * MAX_STEP_COUNT):
        heads.append(chains.advance_expert(store, 1))
        if (expert := store.choose_compaction(is_due=False)) is not None:
            store.compact_expert(expert)
    assert len(list(tmp_path.glob("v2.1.*.safetensors"))) == 1
    assert (
        sum(path.stat().st_size for path in tmp_path.glob("v2.1.*.step"))
        < 1.5 * chains.layout.expert.file_size
    )
    # A paused peer gets its steps, although they are part of the checkpoint by now.
    for head in heads[-12:]:
        assert store.find_expert(head.step_digest) == 1
        assert store.read_blob(1, head.step_digest) == chains.blobs[head.step_digest]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_restart_reuses_the_files_once_a_head_confirms_them(chains, tmp_path, has_checkpoint):
    store = chains.open_store(tmp_path, keeps_steps=True)
    chains.advance_expert(store, 0, is_urgent=has_checkpoint)
    head = chains.advance_expert(store, 0)

    store = chains.open_store(tmp_path)
    assert store.get_stored_versions()[0] == 2
    assert store.get_version_id(0) == (0, UNCONFIRMED, head.digest)
    store.install_steps(0, get_version_id(head), (), (), False)
    assert store.load_version(0)[1:4] == (2, head.digest, chains.blobs[head.digest])


def test_checkpoint_of_format_version_1_is_reused_and_replaced(chains, tmp_path):
    head = chains.commit_version(3)
    (tmp_path / "3.safetensors").write_bytes(chains.blobs[head.digest])
    (tmp_path / "shared.safetensors").write_bytes(b"half a file")
    store = chains.open_store(tmp_path)
    assert store.get_version_id(3).digest == head.digest
    head = chains.advance_expert(store, 3, is_urgent=True)
    assert [path.name for path in tmp_path.iterdir()] == [f"v2.3.2.{head.digest}.safetensors"]


@pytest.mark.parametrize(("pattern", "kept_index"), [("*.safetensors", 0), ("v2.0.2.*.step", 1)])
def test_restart_drops_what_follows_a_damaged_file(chains, tmp_path, pattern, kept_index):
    store, heads = chains.open_store(tmp_path), [chains.heads[0]]
    heads += [chains.advance_expert(store, 0, is_urgent) for is_urgent in (True, False, False)]
    (path,) = tmp_path.glob(pattern)
    path.unlink()
    path.write_bytes(bytes(chains.layout.expert.file_size))
    assert chains.open_store(tmp_path).get_version_id(0).digest == heads[kept_index].digest
    assert len(list_suffixes(tmp_path)) == kept_index


def test_step_that_is_damaged_on_disk_is_never_served(chains, tmp_path):
    store = chains.open_store(tmp_path)
    verified = chains.advance_expert(store, 0, is_urgent=True)
    chains.advance_expert(store, 0)
    (path,) = tmp_path.glob("*.step")
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    assert store.load_version(0).digest == verified.digest
    assert store.problems == [(0, "step_rejected")]


@pytest.mark.parametrize("resident_count", [1, 100])
def test_step_with_another_result_is_rejected(chains, tmp_path, resident_count):
    store = chains.open_store(tmp_path, resident_count)
    verified, head = chains.advance_expert(store, 0, is_urgent=True), chains.commit_version(0)
    with pytest.raises(RefusalError, match=f"not {head.digest}"):
        store.install_steps(
            0, get_version_id(head), head.list_steps(), [chains.blobs[verified.step_digest]], True
        )
    assert store.load_version(0).digest == verified.digest


def test_failing_disk_keeps_the_expert_in_memory(chains, tmp_path):
    store = chains.open_store(directory := tmp_path / "missing" / "checkpoints")
    head = chains.advance_expert(store, 0)
    assert store.load_version(0).weights == chains.blobs[head.digest]
    assert set(store.problems) == {(0, "disk_full")}
    assert not store.compact_expert(0)
    directory.parent.mkdir()
    assert store.compact_expert(store.choose_compaction(is_due=True))
    assert is_mapped(store.load_version(0))


def test_small_model_writes_nothing_until_a_checkpoint_is_due(chains, tmp_path):
    store = chains.open_store(tmp_path, resident_count=100)
    head = [chains.advance_expert(store, 0) for _ in range(20)][-1]
    store.load_version(1)
    assert store.is_in_memory(0)
    assert (store.choose_compaction(is_due=False), list_suffixes(tmp_path)) == (None, [])
    store.compact_expert(store.choose_compaction(is_due=True))
    assert store.choose_compaction(is_due=True) is None
    assert chains.open_store(tmp_path, resident_count=100).get_version_id(0).digest == head.digest
