from unittest import mock

import msgspec
import pytest

from peermoe.blobs.store import Pin
from peermoe.clinic.holder import Holder
from peermoe.errors import InputError
from peermoe.protocol.control import Declaration

DECLARATION = Declaration(0, 0, "a" * 64, "b" * 64, 10)


@pytest.mark.parametrize(("author", "metadata"), [("north", 1.5), ("south", DECLARATION)])
def test_state_of_another_clinic_is_refused(author, metadata):
    context = mock.Mock()
    context.name = "north"
    context.store.pins = {Pin(0, 0, DECLARATION.digest, author): msgspec.msgpack.encode(metadata)}
    with pytest.raises(InputError, match="another clinic than north"):
        Holder(context)
