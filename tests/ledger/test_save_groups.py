"""A group's saves are one stored entry, and one application of the rules."""

import copy

import msgspec
import pytest
from msgspec.structs import replace

from peermoe.ledger import records
from peermoe.ledger.batch import Batch, SequenceGapError, apply_batch, compress_content, encode_payload
from peermoe.ledger.segment import decode_segment, encode_segment
from peermoe.ledger.state import RuleViolationError
from tests.ledger.builders import build_save, create_digest, create_joined_state

AUTHORS = [f"author-{index}" for index in range(6)]


def create_group():
    state = create_joined_state()
    for name in AUTHORS:
        state.apply_record(records.ClinicJoined(clinic=name, key=f"key-{name}"))
    maskings = [records.Masking(names, 2.0**-12, 0) for names in (("a", "b", "c"), ("b", "c", "a"))]
    return state, [
        build_save(state, name, norm=1.0 + index, example_count=1 + index, masking=maskings[index % 2])
        for index, name in enumerate(AUTHORS)
    ]


def create_batch(state, payload, record_count, **fields):
    sequence = state.sequence + record_count
    return Batch(
        index=2,
        epoch=1,
        previous_hash=b"",
        last_sequence=sequence,
        snapshot_index=1,
        payload=payload,
        **fields,
    )


def test_group_is_stored_once_and_read_as_one_record_for_each_save():
    state, saves = create_group()
    content = [*saves, records.TrainingPaused(round=0), build_save(state, "a", 1)]
    batch = create_batch(state, encode_payload(content), len(content))
    stored_types = [entry["type"] for entry in msgspec.msgpack.decode(batch.decompress_payload())]
    assert stored_types == ["group_saved", "training_paused", "contribution_saved"]
    assert batch.decode_records() == list(enumerate(content, state.sequence + 1))
    assert decode_segment(encode_segment([batch])) == [batch]
    with pytest.raises(SequenceGapError):
        replace(batch, last_sequence=state.sequence + len(stored_types)).check_sequence(state.sequence)


def test_both_formats_give_the_state_of_the_single_records():
    expected, saves = create_group()
    states = {2: copy.deepcopy(expected), 3: copy.deepcopy(expected)}
    payloads = {2: compress_content(msgspec.msgpack.encode(saves)), 3: encode_payload(saves)}
    for save in saves:
        expected.apply_record(save)
    for version, state in states.items():
        apply_batch(state, create_batch(state, payloads[version], len(saves), format_version=version))
        assert state == expected


@pytest.mark.parametrize("fields", [{"record_count": 5}, {"norms": [1.0]}, {"masking_indices": [2] * 6}])
def test_inconsistent_group_is_not_decoded(fields):
    state, saves = create_group()
    (entry,) = msgspec.msgpack.decode(create_batch(state, encode_payload(saves), 6).decompress_payload())
    with pytest.raises(msgspec.ValidationError):
        create_batch(state, compress_content(msgspec.msgpack.encode([entry | fields])), 6).decode_records()


@pytest.mark.parametrize(
    ("clinic", "fields", "rule"),
    [
        ("d", {"contribution_id": "c:0:0"}, "bad identity"),
        ("stranger", {}, "not a member"),
        ("a", {}, "other than the author"),
        (AUTHORS[0], {"digest": create_digest("other")}, "already used"),
        ("d", {"masking": records.Masking(("a", "b", "d"), 1.0, 0)}, "key_holders"),
        ("d", {"masking": records.Masking(("a", "b", "b"), 1.0, 0)}, "key_holders"),
        ("d", {"masking": records.Masking(("a", "b", "c"), 3.0, 0)}, "power of two"),
        ("d", {"masking": records.Masking(("a", "b", "c"), 1.0, 1)}, "generation"),
    ],
)
def test_one_invalid_save_leaves_the_whole_group_unapplied(clinic, fields, rule):
    state, saves = create_group()
    before = copy.deepcopy(state)
    saves.insert(3, build_save(state, clinic, holders=saves[0].holders, **fields))
    with pytest.raises(RuleViolationError, match=rule):
        state.apply_saves(saves)
    assert state == before


def test_domain_rule_applies_to_each_author_of_a_group():
    state, saves = create_group()
    state.apply_record(records.DomainAssigned(clinics=("a", "b", AUTHORS[-1]), domain="north"))
    state.apply_record(records.DomainAssigned(clinics=tuple(AUTHORS[:-1]), domain="south"))
    state.apply_record(records.DomainsAvailable(domains=("north", "south")))
    with pytest.raises(RuleViolationError, match="share a domain"):
        state.apply_saves(saves)
    state.apply_saves(saves[:-1])
