"""C524: a command gives up without trying its second proxy, if the first falls silent after each handshake.

Each command draws its first proxy at random, so ten are run. With --control, the proxy ends those tunnels.
"""

import select
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from math import inf

from lib import CONTROL, DAY, Site, capture, run, said


def start_proxy(most_bytes):
    class Tunnel(socketserver.StreamRequestHandler):
        def handle(self):
            host, port = (self.rfile.readline() + self.rfile.readline()).split()[1].decode().split(":")
            with suppress(OSError), socket.create_connection((host, port)) as node:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                other, passed = {node: self.request, self.request: node}, 0
                while data := (ready := select.select(other, [], [])[0][0]).recv(2**14):
                    if (passed := passed + len(data)) <= most_bytes:
                        other[ready].sendall(data)
                    elif CONTROL:
                        return

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel)
    server.daemon_threads = True
    server.socket.listen(200)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_address[1]}"


def case(folder):
    site, store = Site(folder, 3), folder / "doors.toml"
    site.publish(capture(folder / "east" / "one.pcap"))
    store.write_text(
        f"proxy = {[start_proxy(3000), start_proxy(inf)]}\n{(site.dir / 'client.toml').read_text()}"
    )
    with ThreadPoolExecutor(10) as pool:
        exports = list(pool.map(lambda _: site("export", DAY, store=store), range(10)))
    failed = [said(done) for done in exports if done.returncode]
    return failed, "ten exports through the sound proxy", f"{len(failed)} failures {failed[:1]}"


run(case)
