import pytest
from msgspec.structs import replace

from peermoe.blobs.messages import Priority
from peermoe.errors import RefusalError
from peermoe.protocol.control import MAX_STEP_COUNT, Head, Heads, RequestHeads, Served
from peermoe.serving import refresh_events as events
from peermoe.serving.refresh import MAX_FAILURE_COUNT, RefreshCore
from peermoe.serving.updates import Update, choose_sources, get_package_id, plan_update
from peermoe.serving.versions import ServedVersion
from peermoe.transport.endpoint import Peer

FILE_SIZE, STEP_SIZE = 20_000_000, 182_000


def create_head(expert, version):
    return Head(expert, expert, version, f"v{version}", (), f"v{version - 1}", f"step{version}", STEP_SIZE)


class Driver:
    """The core and its inventory, which starts with version 0 of every expert."""

    has_small_experts = False

    def __init__(self, expert_count=64, min_version=0, downlink_bytes_per_s=1e9):
        self.served = {expert: create_head(expert, 0) for expert in range(expert_count)}
        self.core = RefreshCore(dict.fromkeys(self.served, FILE_SIZE), self, downlink_bytes_per_s)
        self.now, self.effects = 0, []
        self.handle_events(events.Welcomed(dict.fromkeys(self.served, min_version)))

    def get_served(self, expert):
        return ServedVersion(expert, self.served[expert].version, self.served[expert].digest, bytes, {})

    def list_packages(self, expert):
        return [get_package_id(self.served[expert])]

    def handle_events(self, *batch):
        """Return the updates that start."""
        effects = [effect for event in (*batch, events.Flush()) for effect in self.core.step(event, self.now)]
        self.effects += effects
        return [effect for effect in effects if isinstance(effect, Update)]

    def announce_versions(self, *versions):
        return self.handle_events(
            Heads([create_head(e, version) for version in versions for e in self.served])
        )

    def finish_update(self, update, code=None):
        if not (code or update.is_prefetch):
            self.served[update.head.expert] = update.head
        return self.handle_events(events.UpdateFinished(update, code and RefusalError(code, "")))

    def list_messages(self, message_type):
        return [effect[0] for effect in self.effects if isinstance(effect[0], message_type)]


def test_twelve_missed_rounds_are_fetched_as_steps_with_urgent_experts_first():
    driver, finished = Driver(), []
    driver.announce_versions(0)
    driver.handle_events(events.RoundStarted([40, 7], [9]))
    updates = driver.announce_versions(*range(1, 13)) + driver.handle_events(events.RoundClosed(12))
    while updates:
        assert sum(update.size for update in updates) < 2 * FILE_SIZE
        assert [step.step_digest for step in updates[0].steps] == [f"step{n}" for n in range(1, 13)]
        finished.append(updates[0].head.expert)
        updates = updates[1:] + driver.finish_update(updates[0])
    assert (finished[:3], len(finished), driver.core.stale) == ([40, 7, 9], 64, {})
    assert driver.effects.count(events.LoadTensors([9])) == 1
    assert driver.list_messages(Served)[-2] == Served({40: 12, 7: 12}, None)
    assert driver.core.current_round == 12


@pytest.mark.parametrize("has_small_experts", [False, True])
def test_only_a_small_model_defers_other_experts_and_ends_them_by_the_deadline(has_small_experts):
    driver = Driver(2, downlink_bytes_per_s=2 * STEP_SIZE)
    driver.has_small_experts = has_small_experts
    driver.announce_versions(0)
    updates = driver.handle_events(events.RoundStarted([0], []), Heads([create_head(1, 1)]))
    if has_small_experts:
        assert (updates, driver.core.wake_at) == ([], 2)
        driver.now = 2
        updates = driver.handle_events()
    assert [update.head.expert for update in updates] == [1]


def test_few_background_steps_are_in_flight_until_the_awaited_merge_is_installed():
    driver = Driver(downlink_bytes_per_s=20 * STEP_SIZE)
    driver.announce_versions(0)
    driver.handle_events(events.RoundStarted([0], []))
    driver.now = 100
    assert len(driver.handle_events(Heads([create_head(expert, 1) for expert in range(1, 64)]))) == 3
    (update,) = driver.handle_events(Heads([create_head(0, 1)]))
    assert len(driver.finish_update(update)) == 17


def test_whole_versions_are_fetched_a_few_at_a_time_once_the_steps_are_pruned():
    driver = Driver()
    assert [update.base for update in driver.announce_versions(*range(1, MAX_STEP_COUNT + 2))] == [None, None]
    assert [update.head.expert for update in driver.handle_events(events.ReaderWaiting([9]))] == [9]


@pytest.mark.parametrize(("step_count", "expected_size"), [(5, 5 * STEP_SIZE), (6, 1_000_000)])
def test_the_smaller_of_the_steps_and_the_package_is_downloaded(step_count, expected_size):
    first, *heads = (create_head(0, version) for version in range(step_count + 1))
    head = replace(heads[-1], package_digest="package", package_size=1_000_000)
    steps = [step for known in heads for step in known.list_steps()]
    assert plan_update(head, steps, [get_package_id(first)], FILE_SIZE).size == expected_size


@pytest.mark.parametrize(("local_version", "expected_versions"), [(1, [2, 3]), (2, [3])])
def test_step_that_changes_no_weight_is_appended_once(local_version, expected_versions):
    heads = {
        1: replace(create_head(0, 1), package_digest="p1"),
        2: replace(create_head(0, 2), digest="v1", package_digest="p2"),
        3: replace(create_head(0, 3), parent_digest="v1", package_digest="p3"),
    }
    steps = [*heads[2].list_steps(), *heads[3].list_steps()]
    update = plan_update(heads[3], steps, [get_package_id(heads[local_version])], FILE_SIZE, may_skip=False)
    assert [step.version for step in update.steps] == expected_versions


def test_version_without_a_step_keeps_the_known_steps():
    head = create_head(0, 1)
    (update,) = Driver(1).handle_events(Heads([head, replace(head, version=2, step_digest=None)]))
    assert (update.head.version, update.size) == (2, STEP_SIZE)


def test_only_missing_or_wrong_steps_lead_to_a_whole_download_and_retries_back_off():
    driver, delays = Driver(2), []
    missing, update = driver.announce_versions(1)
    assert [update.base for update in driver.finish_update(missing, "not_found")] == [None]
    for _ in range(7):
        assert driver.finish_update(update, "peers_unreachable") == []
        delays.append(driver.core.wake_at - driver.now)
        driver.now = driver.core.wake_at
        (update,) = driver.handle_events()
        assert update.size == STEP_SIZE
    assert delays == [0.25, 0.5, 1, 2, 4, 8, 8]
    assert driver.list_messages(RequestHeads) == [RequestHeads([1])] * 3


def test_nothing_below_the_min_version_or_a_known_head_counts():
    driver = Driver(1, min_version=5)
    assert driver.announce_versions(4) == []
    assert [update.head.version for update in driver.announce_versions(6, 5)] == [6]


def test_prefetch_follows_the_refresh_and_falls_back_to_the_package():
    driver, head = Driver(1), replace(create_head(0, 1), lineage=70, digest="other")
    refresh, prefetch = driver.handle_events(
        events.PrefetchRequested(head, Priority.REFRESH), Heads([create_head(0, 1)])
    )
    assert (refresh.is_prefetch, prefetch.head, prefetch.size) == (False, head, STEP_SIZE)
    (prefetch,) = driver.finish_update(prefetch, "not_found")
    assert (prefetch.size, driver.finish_update(prefetch)) == (FILE_SIZE, [])
    assert not driver.core.is_prefetching(head)


def test_cycle_of_steps_ends_in_a_whole_download():
    updates = Driver(1).handle_events(Heads([replace(create_head(0, 2), parent_digest="v2")]))
    assert [update.base for update in updates] == [None]


def test_routes_end_at_the_gateway_and_spread_over_the_fast_holders():
    first_relay, top, gateway, *holders = (Peer(name, f"{name}:1") for name in "abcdef")
    head = replace(create_head(0, 1), holders=tuple(holders), fast_holder_count=2, gateways=(gateway,))
    assert choose_sources(head, (first_relay, top), "x").relays == (first_relay, top, gateway)
    assert choose_sources(head, (gateway, top), "x").relays == (gateway,)
    assert choose_sources(head, (top,), gateway.name).relays == ()
    orders = {"".join(peer.name for peer in choose_sources(head, (), name).holders) for name in "0123456789"}
    assert orders == {"def", "edf"}


def test_frequent_readers_do_not_keep_a_download_from_failing():
    driver = Driver(expert_count=1)
    (update,) = driver.announce_versions(1)
    for _ in range(3 * MAX_FAILURE_COUNT):
        driver.finish_update(update, "peers_unreachable")
        driver.now += 60
        (update,) = driver.handle_events(events.ReaderWaiting([0]))
    assert driver.core.failure_counts[0] >= MAX_FAILURE_COUNT
    assert driver.effects.count(events.ReportUnavailable(0)) == 1


def test_head_whose_holders_have_not_reconnected_is_no_problem():
    driver = Driver(1)
    updates = driver.handle_events(Heads([Head(0, 0, 3, "v3", (), None, None, 0, fast_holder_count=0)]))
    for _ in range(MAX_FAILURE_COUNT):
        driver.finish_update((updates or list(driver.core.active.values()))[0], "peers_unreachable")
        driver.now += 60
        updates = driver.handle_events()
    assert events.ReportUnavailable(0) in driver.effects
    assert not any(isinstance(effect, events.ReportProblem) for effect in driver.effects)


def test_initial_weights_are_reported_as_undelivered_only_once_they_have_a_holder():
    def fail_downloads(head):
        updates = driver.handle_events(Heads([head]))
        for _ in range(MAX_FAILURE_COUNT):
            driver.finish_update((updates or list(driver.core.active.values()))[0], "not_found")
            driver.now += 60
            updates = driver.handle_events()
        return [effect.code for effect in driver.effects if isinstance(effect, events.ReportProblem)]

    driver = Driver(1)
    driver.served[0] = create_head(0, -1)
    head = Head(0, 0, 0, "v0", (), None, None, 0, fast_holder_count=0)
    assert fail_downloads(head) == []
    assert fail_downloads(replace(head, fast_holder_count=2)) == ["download_failed"]
