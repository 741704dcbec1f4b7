import socket
import ssl

from peermoe.transport.stream import TlsStream


async def test_unsent_bytes_are_limited_on_a_python_build_without_the_constant(monkeypatch):
    option = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as plain,
    ):
        stream = TlsStream(plain.dup(), context)
        stream.limit_unsent_bytes(12345)
        assert plain.getsockopt(socket.IPPROTO_TCP, option) == 12345
