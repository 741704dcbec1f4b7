"""While a clinic's revocation waits for its last copies, peers accept nothing else from its key."""

from unittest.mock import Mock

import msgspec
import pytest

from peermoe.blobs.messages import Fetch, Store
from peermoe.clinic.node import ClinicNode, _PeerHandler
from peermoe.errors import RefusalError
from peermoe.protocol.control import KeysExcluded


def test_excluded_key_can_only_store():
    node, connection = Mock(excluded_keys=set()), Mock(**{"identity.key": "stolen"})
    handler, fetch = _PeerHandler(node), msgspec.msgpack.encode(Fetch("0" * 64, 1, 0, 1, None))
    handler.handle_request(connection, fetch)
    ClinicNode.handle_message(node, KeysExcluded(("stolen",)))
    with pytest.raises(RefusalError, match="only deliver"):
        handler.handle_request(connection, fetch)
    handler.handle_notification(connection, b"")
    handler.handle_request(connection, msgspec.msgpack.encode(Store([], [], 0, 1)))
    node.context.exchange.serve_fetch.assert_called_once()
    node.step_feed.handle_notification.assert_not_called()
    node.holder.serve_store.assert_called_once()
