"""Which version pins the coordinator releases."""

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.ledger.records import NetworkCreated
from peermoe.ledger.state import Version, create_state
from peermoe.model.registry import create_spec
from peermoe.protocol.control import Release


def test_recurring_digest_keeps_only_its_newest_pin():
    genesis = NetworkCreated(
        network="test",
        model=create_spec("synthetic", ["a", "b"]),
        encoding="int4",
        witnesses={},
        initial_digests={0: "0" * 64},
    )
    state, remainder_digest = create_state(genesis), "e" * 64
    state.versions[0][3] = Version(number=3, digest="3" * 64, sequence=2, remainder_digest=remainder_digest)
    state.lineages[0].ancestry.append(3)
    state.last_numbers[0] = 3
    context = Context(state, now=0)
    pins = [Pin(0, base_version, remainder_digest) for base_version in range(3)]
    for pin in pins:
        context.holdings.add_report("holder", pin, 0.0)
    context.holdings.add_report("other", pins[0], 0.0)

    context.holdings.release_obsolete_pins(0)

    assert context.outbox.take_output().messages == {"holder": [Release([pins[1], pins[0]])]}
    assert context.holdings.find_digest_holders(0, remainder_digest) == {"holder", "other"}
