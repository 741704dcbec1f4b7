"""A clinic on a slow downlink catches up and trains while rounds follow each other without a gap."""

import asyncio
from collections import deque

import pytest

from peermoe.protocol.control import MAX_STEP_COUNT
from peermoe.serving import refresh_events as events
from peermoe.serving.updates import Update
from tests.serving.chains import Chains
from tests.serving.test_local_model import open_model
from tests.serving.test_refresh import Driver

EXPERT_COUNT = 8
# At 25 Mbps, the steps of one round take 0.47 s, and one package takes 9 rounds.
DOWNLINK_BYTES_PER_S, ROUND_S = 3.1e6, 0.7


def count_rounds_behind(missed_count, round_count=600):
    """Return the least lag of the clinic's oldest expert. Its downloads share the downlink equally."""
    driver = Driver(EXPERT_COUNT, downlink_bytes_per_s=DOWNLINK_BYTES_PER_S)
    driver.announce_versions(0)
    remaining_bytes, lags = {}, []
    for number in range(missed_count + 1, missed_count + round_count):
        driver.now = number * ROUND_S
        started = driver.handle_events(events.RoundStarted(list(range(EXPERT_COUNT)), []))
        started += driver.announce_versions(*range(number if lags else 1, number + 1))
        for _ in range(20):
            remaining_bytes.update((update, update.size) for update in started)
            started, share = [], DOWNLINK_BYTES_PER_S * ROUND_S / 20 / max(len(remaining_bytes), 1)
            for update in list(remaining_bytes):
                remaining_bytes[update] -= share
                if remaining_bytes[update] <= 0:
                    del remaining_bytes[update]
                    started += driver.finish_update(update)
        remaining_bytes.update((update, update.size) for update in started)
        lags.append(number - min(head.version for head in driver.served.values()))
    return min(lags)


@pytest.mark.parametrize("missed_count", [5, 20])
def test_clinic_catches_up_if_its_downloads_share_the_downlink(missed_count):
    assert count_rounds_behind(missed_count) <= 1


@pytest.mark.parametrize("missed_count", [5, 15, 20, 200])
def test_clinic_catches_up_after_a_pause(missed_count):
    """Blobs arrive in the order of their requests, as in the transport."""
    driver, queue = Driver(EXPERT_COUNT, downlink_bytes_per_s=DOWNLINK_BYTES_PER_S), deque()
    driver.announce_versions(0)
    held, idle_at, first = {expert: set() for expert in driver.served}, 0.0, missed_count + 1
    for number in range(first, first + 600):
        driver.now = number * ROUND_S
        driver.handle_events(events.RoundStarted(list(range(EXPERT_COUNT)), []))
        driver.announce_versions(*range(1 if number == first else number, number + 1))
        while True:
            for effect in driver.effects:
                update = effect.update if isinstance(effect, events.HoldSteps) else effect
                if isinstance(update, Update):
                    known = held[update.head.expert]
                    requested = (step for step in update.steps if step.step_digest not in known)
                    assert all(number - step.version < MAX_STEP_COUNT for step in requested)
                    size = sum(size for digest, size in update.list_blobs() if digest not in known)
                    idle_at = max(idle_at, driver.now) + size / DOWNLINK_BYTES_PER_S
                    known.update(step.step_digest for step in update.steps)
                    if effect is update:
                        known.clear()
                        queue.append((idle_at, update))
            driver.effects.clear()
            if not queue or queue[0][0] > (number + 1) * ROUND_S:
                break
            driver.now, update = queue.popleft()
            driver.finish_update(update)
    assert not driver.core.stale


async def test_steps_that_follow_a_package_are_downloaded_before_the_peers_delete_them(tmp_path):
    chains = Chains()
    async with open_model(tmp_path, chains) as (model, exchange):
        model.handle_heads([[chains.commit_version(0) for _ in range(2)][-1]])
        await asyncio.sleep(0)
        package = exchange.transfers.pop()
        for _ in range(10):
            model.handle_heads([head := chains.commit_version(0)])
            await asyncio.sleep(0)
            await exchange.deliver_until(lambda: not exchange.transfers)
        exchange.transfers.append(package)
        assert await exchange.deliver_until(lambda: model.get_version(0) == head.version) == 1


async def test_expert_that_is_far_behind_delays_the_training_of_the_others_only_once(tmp_path):
    chains = Chains(4096)
    async with open_model(tmp_path, chains) as (model, exchange):
        model.handle_heads([[chains.commit_version(0) for _ in range(2)][-1]])
        model.set_priorities([0, 1])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(model.wait_for_bases([0, 1], lambda *_: False), 0.05)
        assert await model.wait_for_bases([0, 1], lambda *_: False) == [1]
        await exchange.deliver_until(lambda: model.get_version(0) == 2)
        assert await model.wait_for_bases([0, 1], lambda *_: False) == [0, 1]
