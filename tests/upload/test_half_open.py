"""A machine that loses power and starts again answers new connections, and leaves the old one open."""

import select
import socket
from concurrent.futures import ThreadPoolExecutor

from hypersum.client.upload.exchange import Exchange
from tests.client.commands import Traffic, cells_of

PATIENCE_S = 120


def relay_all_but_the_end(listener, address, size):
    """Return the sender's connection, once it has sent so many bytes."""
    host, _, port = address.rpartition(":")
    sender, _ = listener.accept()
    with socket.create_connection((host, int(port))) as node:
        while True:
            ready = select.select([sender, node], [], [], PATIENCE_S)[0][0]
            data = ready.recv(2**20)
            assert data
            if ready is sender and (size := size - len(data)) <= 0:
                return sender
            (node if ready is sender else sender).sendall(data)


def test_an_upload_leaves_a_node_that_took_its_bytes_and_was_then_rebooted(nine, client, day, monkeypatch):
    traffic, run, relays = Traffic(day, 300), Exchange.run, []

    def run_the_first_through_a_relay(exchange, method, path, size, chunks):
        if method == "PUT" and next(first, False):
            relays.append(pool.submit(relay_all_but_the_end, listener, exchange._address, size))
            exchange._address = f"127.0.0.1:{listener.getsockname()[1]}"
        return run(exchange, method, path, size, chunks)

    first = iter([True])
    monkeypatch.setattr(Exchange, "run", run_the_first_through_a_relay)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        listener.settimeout(PATIENCE_S)
        assert client.upload("tap", "name", traffic.pcap(), timeout_s=PATIENCE_S).packets == 300
        relays[0].result().close()
    client.publish(day, PATIENCE_S)
    assert cells_of(nine.client_file, day) == traffic.cells()
