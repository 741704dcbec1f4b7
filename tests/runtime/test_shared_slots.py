from unittest.mock import Mock

from peermoe.runtime.shared_slots import SharedSlots, SlotReader, create_slots


def test_reader_converts_each_value_once_and_never_returns_a_replaced_one():
    slots, convert_value = create_slots(2, 256), Mock(side_effect=str.upper)
    reader = SlotReader(SharedSlots(slots.descriptor, 2), 0, convert_value)
    assert reader.read_value() is None
    slots.write_value(0, "first")
    slots.write_value(1, "other")
    assert (reader.read_value(), reader.read_value(), convert_value.call_count) == ("FIRST", "FIRST", 1)
    with slots.replace_value(0, "second"):
        assert reader.read_value() is None
    assert reader.read_value() == "SECOND"
    slots.write_value(0, "too long" * 32)
    assert (reader.read_value(), slots.read_value(1)[1]) == (None, "other")


def test_partly_overwritten_value_is_not_returned():
    slots = create_slots(1, 256)
    slots.write_value(0, "a" * 100)
    slots._write_bytes(0, 100, b"b")
    assert slots.read_value(0)[1] is None
