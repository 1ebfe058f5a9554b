"""Stand-in nodes on loopback, with real TLS, that misbehave as a test tells them to."""

import socket
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec

from hypersum.client.cluster import Cluster
from hypersum.protocol import api
from hypersum.protocol.config import ClientConfig, to_toml
from hypersum.protocol.tls_issue import Authority


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def setup(self):
        self.request = self.server.context.wrap_socket(self.request, server_side=True)
        self.server.connections.append(self.request)
        super().setup()

    def finish(self):
        super().finish()
        self.request.close()

    def handle_any(self):
        route = self.path.split("/")[2].partition("?")[0]
        route = "upload" if self.command == "PUT" else route
        self.body = b"" if self.command == "PUT" else self.read()
        self.server.asked.append(route)
        self.server.routes[route](self)

    do_GET = do_POST = do_PUT = handle_any

    def read(self):
        """Return the request's body, or raise if it is cut."""
        size = int(self.headers["Content-Length"] or 0)
        if len(body := self.rfile.read(size)) < size:
            raise ConnectionError
        return body

    def reply(self, value, status=200, *, cut_at=None):
        body = value if isinstance(value, bytes) else msgspec.json.encode(value)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:cut_at])
        self.close_connection = cut_at is not None

    def hang(self):
        self.server.released.wait()
        self.close_connection = True

    def log_message(self, *_):
        pass


class FakeNode(ThreadingHTTPServer):
    def __init__(self, context, routes):
        super().__init__(("127.0.0.1", 0), Request)
        self.context, self.routes = context, routes
        self.address = f"127.0.0.1:{self.server_port}"
        self.asked, self.connections = [], []
        self.released = threading.Event()
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def handle_error(self, *_):
        pass

    def pause(self):
        """As after SIGSTOP, the kernel goes on accepting connections that nothing will answer."""
        self.shutdown()


class Fakes:
    def __init__(self, folder):
        self.folder, self.nodes, self.down, self.sockets = folder, [], set(), []
        self.quiet = set()
        authority = Authority.create("test")
        self.ca = authority.to_pem()[0].decode()
        (folder / "node.pem").write_bytes(
            authority.issue("127.0.0.1", None, now_s=time.time(), lifetime_s=9000)
        )
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(folder / "node.pem")

    def node(self, **routes):
        routes = {name.replace("_", "-"): route for name, route in routes.items()}
        usual = {"get-roster": self._roster, "get-stamp": answer(api.Stamp("term", 1, 0, b"id"))}
        self.nodes.append(FakeNode(self.context, usual | routes))
        return self.nodes[-1]

    def dead_address(self):
        """Bound, so that nothing else takes it, but refusing connections."""
        self.sockets.append(socket.socket())
        self.sockets[-1].bind(("127.0.0.1", 0))
        return f"127.0.0.1:{self.sockets[-1].getsockname()[1]}"

    def client_file(self, *nodes):
        addresses = tuple(getattr(node, "address", node) for node in nodes)
        (self.folder / "client.toml").write_bytes(to_toml(ClientConfig(addresses, "secret", self.ca)))
        return self.folder / "client.toml"

    def client(self, *nodes, **options):
        return Cluster(self.client_file(*nodes), **options)

    def close(self):
        for node in self.nodes:
            node.released.set()
            node.shutdown()
            node.server_close()
        for unused in self.sockets:
            unused.close()

    def _roster(self, request):
        members = tuple(api.Member(node.address, node.address, "a", 1) for node in self.nodes)
        request.reply(api.Roster(members, frozenset(self.down), frozenset(self.quiet)))


def answer(value):
    return lambda request: request.reply(value)


def fail(status, message="no"):
    return lambda request: request.reply({"error": message}, status)


def in_turn(*routes):
    """Behave as each route once, and as the last one from then on."""
    left = list(routes)
    return lambda request: (left.pop(0) if len(left) > 1 else left[0])(request)
