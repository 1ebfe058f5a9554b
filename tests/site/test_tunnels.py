"""What a client asks of a proxy, and what it makes of one that answers with a certificate of its own."""

import socketserver
import ssl
import subprocess
import threading
from contextlib import ExitStack, closing, suppress

import pytest

from hypersum.client.net.proxies import Proxies
from hypersum.client.net.transport import Unreachable, Untrusted, network_errors
from tests.site.programs import needs

pytestmark = needs("openssl")
NODE = "127.0.0.1:7"


@pytest.fixture(scope="module")
def keys(tmp_path_factory):
    folder = tmp_path_factory.mktemp("keys")
    for name in "node", "other":
        words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -addext"
        words += f" subjectAltName=IP:127.0.0.1,IP:::1 -subj /CN={name} -keyout {name}.key -out {name}.pem"
        subprocess.run(words.split(), cwd=folder, check=True, capture_output=True)
    return folder


@pytest.fixture
def through(keys, monkeypatch):
    """Connect through proxies, in order, that end the tunnel themselves. Return what the last was asked."""
    monkeypatch.setattr("hypersum.client.net.proxies.random.sample", lambda names, _: names)
    asked = []

    def serve(name):
        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                asked.append(b"".join(iter(self.rfile.readline, b"\r\n")).split()[1].decode())
                self.wfile.write(b"HTTP/1.0 %d x\r\nVia: x\r\n\r\n" % (200 if name else 403))
                with suppress(OSError):
                    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
                    context.load_cert_chain(keys / f"{name}.pem", keys / f"{name}.key")
                    with context.wrap_socket(self.request, server_side=True) as link:
                        link.recv(1)

        server = stack.enter_context(socketserver.TCPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.handle_request, daemon=True).start()
        return f"127.0.0.1:{server.server_address[1]}"

    def connect(node, *names):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(keys / "node.pem")
        with network_errors(node), closing(Proxies([*map(serve, names)]).connect(node, 60, context)):
            return asked[-1]

    monkeypatch.setattr("hypersum.client.net.proxies.FAILOVER_S", 60)
    with ExitStack() as stack:
        yield connect


@pytest.mark.parametrize("node", [NODE, "[::1]:7"])
def test_a_node_is_named_to_the_proxy_as_its_address_has_it(through, node):
    assert through(node, "node") == node


def test_a_proxy_that_inspects_tls_is_passed_over(through):
    assert through(NODE, "other", "node") == NODE


def test_a_certificate_is_blamed_only_if_it_is_bad_through_every_proxy(through):
    with pytest.raises(Untrusted, match=r"through the proxy .* through the proxy .*client file"):
        through(NODE, "other", "other")
    with pytest.raises(Unreachable, match="403") as failure:
        through(NODE, "other", None)
    assert "certificate" in str(failure.value)
