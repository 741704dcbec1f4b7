"""A proxy that passes TLS through, as a load balancer or a router by server name does."""

import contextlib
import socket
import socketserver
import threading
import time


def _copy_bytes(source, destination, bytes_per_s=None):
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            destination.sendall(data)
            time.sleep(len(data) / bytes_per_s if bytes_per_s else 0)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_tcp_proxy(address, backend_address, server_name="", upload_bytes_per_s=None):
    """Yield the list of the ClientHello records that were dropped because they lack `server_name`."""
    dropped_records = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                header = self.request.recv(5, socket.MSG_WAITALL)
                record = header + self.request.recv(int.from_bytes(header[3:]), socket.MSG_WAITALL)
                if record and server_name.encode() not in record:
                    dropped_records.append(record)
                    return
                with socket.create_connection(backend_address) as backend:
                    backend.sendall(record)
                    threading.Thread(target=_copy_bytes, args=(backend, self.request), daemon=True).start()
                    _copy_bytes(self.request, backend, upload_bytes_per_s)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 128

        def server_bind(self):
            # The proxy acknowledges a whole upload at once, as one on the client's LAN does.
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            super().server_bind()

    with Server(address, Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield dropped_records
        finally:
            server.shutdown()
