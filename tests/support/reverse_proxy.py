"""A reverse proxy for GET requests, which serves each node under a path prefix."""

import threading
from contextlib import contextmanager
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.support.commands import send_request


@contextmanager
def run_reverse_proxy(targets):
    """Yield the proxy's URL. `targets` maps a path's first segment to a node's API URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            prefix, _, path = self.path[1:].partition("/")
            token = self.headers.get("Authorization", "").removeprefix("Bearer ")
            try:
                response = send_request(targets[prefix], token, "GET", f"/{path}")
            except (OSError, HTTPException):
                self.send_error(502)
                return
            self.send_response_only(response.status)
            for name, value in response.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
