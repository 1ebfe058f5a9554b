"""A proxy that lets a handshake through, and then ends its tunnels or falls silent, is passed over."""

import select
import socket
import socketserver
import threading
from contextlib import ExitStack, suppress
from math import inf
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.client.net.hedged_call import Race, Suspects
from hypersum.client.net.transport import Transport, Unreachable
from hypersum.errors import HypersumError
from hypersum.protocol.config import ClientConfig, load
from tests.client.commands import Traffic


def start_proxy(stack, most_bytes, falls_silent=False):
    class Tunnel(socketserver.StreamRequestHandler):
        def handle(self):
            host, port = (self.rfile.readline() + self.rfile.readline()).split()[1].decode().split(":")
            with suppress(OSError), socket.create_connection((host, port)) as node:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                other, passed = {node: self.request, self.request: node}, 0
                while data := (ready := select.select(other, [], [])[0][0]).recv(2**14):
                    if (passed := passed + len(data)) <= most_bytes:
                        other[ready].sendall(data)
                    elif not falls_silent:
                        return

    server = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel))
    server.daemon_threads = True
    server.socket.listen(200)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
    return f"127.0.0.1:{server.server_address[1]}"


def test_an_upload_turns_to_the_sound_proxy(start_cluster, tmp_path):
    store, packets = tmp_path / "doors.toml", 20_000
    with ExitStack() as stack:
        doors = [start_proxy(stack, 2**16), start_proxy(stack, inf)]
        store.write_text(f"proxy = {doors}\n" + Path(start_cluster(1).client_file).read_text())
        with Cluster(store) as client:
            client._transport._proxies._addresses = doors
            assert client.upload("east", "a.pcap", Traffic("2020-01-01", packets).pcap()).packets == packets


def test_a_reader_turns_from_a_proxy_that_falls_silent_after_each_handshake(start_cluster, tmp_path):
    store = tmp_path / "doors.toml"
    with ExitStack() as stack:
        doors = [start_proxy(stack, 2**13, falls_silent=True), start_proxy(stack, inf)]
        store.write_text(f"proxy = {doors}\n" + Path(start_cluster(3).client_file).read_text())
        transport = Transport(config := load(store, ClientConfig))
        stack.callback(transport.close)
        transport._proxies._addresses = doors
        transport.headers["Padding"] = "x" * 8000  # So the handshake passes, and the request doesn't.

        def ask(address, signal):
            with pytest.raises(HypersumError) as reply:
                list(transport.stream(address, "/nothing", None, 120, lambda: signal("connected")))
            return reply.value

        reply = Race("a read", ask, Suspects()).run(
            lambda _: config.addresses, silence_s=0.1, patience_s=30, handshake_s=30
        )
        assert not isinstance(reply, Unreachable)


@pytest.mark.usefixtures("waking_patience")
def test_a_request_whose_answers_all_break_off_ends():
    tries = iter(range(20))

    def ask(_, signal):
        next(tries)
        signal("receiving")
        raise Unreachable("it broke off")

    with pytest.raises(Unreachable):
        Race("a read", ask, Suspects()).run(lambda _: ["node"], silence_s=1, patience_s=1.5)
