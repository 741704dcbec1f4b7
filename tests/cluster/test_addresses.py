import socket
from contextlib import ExitStack

from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks


def test_a_reserved_block_is_not_allocated_again_even_while_its_ports_are_free():
    with ExitStack() as reservations:
        first = reserve_blocks(100, [], reservations)
        second = reserve_blocks(100, first, reservations)
    addresses = list_addresses(first + second)
    assert len({address.host for address in addresses}) == len({address.port for address in addresses}) == 256


def test_a_block_with_a_busy_port_is_skipped():
    with ExitStack() as reservations:
        blocks = reserve_blocks(1, [], reservations)
        listener = socket.create_server(("127.0.0.1", list_addresses(blocks)[5].port))
    with listener, ExitStack() as reservations:
        assert reserve_blocks(1, blocks, reservations) != blocks
