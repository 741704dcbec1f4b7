import random

import pytest

from peermoe.blobs.store import Pin
from peermoe.enrolment.genesis import ModelSettings
from peermoe.errors import RefusalError
from peermoe.protocol.control import Held, Hello
from peermoe.protocol.link import compress_frame
from peermoe.protocol.short_hello import HelloExpansion, abbreviate_hello

SPEC = ModelSettings(model="synthetic").create_spec()


def create_hello(seed=0):
    generator = random.Random(seed)
    held = [
        Held(Pin(expert, version, generator.randbytes(32).hex(), lineage=expert))
        for expert in range(64)
        for version in 3 * list(range(8))
    ]
    held.append(Held(Pin(1, 2, generator.randbytes(32).hex(), "author"), 1.5, size=100))
    return Hello(None, None, 10.0, 10.0, SPEC, True, held)


def expand_hello(hello, known_pins):
    """Return the restored Hello, and the number of digests in each request."""
    short, digests = abbreviate_hello(hello)
    expansion = HelloExpansion(
        short, lambda expert: [pin.digest for pin in known_pins if pin.expert == expert]
    )
    request_counts = []
    while indices := expansion.list_missing_indices():
        request_counts.append(len(indices))
        expansion.add_digests([digests[index] for index in indices])
    return expansion.create_hello(), request_counts


def test_pin_takes_under_four_bytes():
    hello = create_hello()
    assert len(compress_frame(abbreviate_hello(hello)[0])) < 4 * len(hello.held) + 1000


@pytest.mark.parametrize("unknown_count", [0, 5, 1536])
def test_only_digests_that_the_ledger_lacks_are_requested(unknown_count):
    hello = create_hello()
    restored, request_counts = expand_hello(hello, [held.pin for held in hello.held[unknown_count:-1]])
    assert set(restored.held) == set(hello.held)
    assert request_counts == [unknown_count] * bool(unknown_count)


@pytest.mark.parametrize("unknown_count", [0, 5])
def test_another_digest_with_the_same_prefix_does_not_count_as_held(unknown_count):
    hello = create_hello()
    *known_pins, last = (held.pin for held in hello.held[unknown_count:-1])
    known_pins.append(Pin(last.expert, last.base_version, last.digest[:8] + 56 * "0"))
    restored, request_counts = expand_hello(hello, known_pins)
    assert set(restored.held) == set(hello.held)
    assert request_counts[-1] == 1536


def test_wrong_number_of_digests_is_refused():
    expansion = HelloExpansion(abbreviate_hello(create_hello())[0], lambda _: [])
    with pytest.raises(RefusalError, match="expected 1536 digests, but got 1"):
        expansion.add_digests([64 * "0"])
