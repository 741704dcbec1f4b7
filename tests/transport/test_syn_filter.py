import socket

import pytest

from peermoe.transport.syn_filter import MAX_HOST_COUNT, block_hosts

OTHER_HOSTS = [f"203.0.113.{index}" for index in range(MAX_HOST_COUNT)]


def connect_socket(listener, source_host, timeout_s=10):
    return socket.create_connection(listener.getsockname()[:2], timeout_s, (source_host, 0))


@pytest.mark.parametrize(("host", "source_host"), [("127.0.0.1", "127.0.0.2"), ("::1", "::1")])
def test_blocked_host_gets_no_answer_and_keeps_its_open_connection(host, source_host):
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    with socket.create_server((host, 0), family=family) as listener:
        block_hosts(listener, OTHER_HOSTS)
        with connect_socket(listener, source_host) as client, listener.accept()[0] as accepted:
            for hosts in ([source_host], [*OTHER_HOSTS, "2001:db8::1"]):
                block_hosts(listener, hosts)
                with pytest.raises(TimeoutError):
                    connect_socket(listener, source_host, 0.1)
            client.sendall(b"data")
            assert accepted.recv(4) == b"data"
        block_hosts(listener, [])
        connect_socket(listener, source_host).close()
