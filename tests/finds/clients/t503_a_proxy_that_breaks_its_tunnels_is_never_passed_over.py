"""T503: one of two proxies ends each tunnel after 64 KiB. Half of all commands never try the other.

With --export, the commands are exports, and those never end. With --control, that proxy ends them at once.
"""

import contextlib
import select
import socket
import socketserver
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from math import inf

from common import CONTROL, DAY, Cluster, command, last_line, run
from lib import capture


def proxy(most_bytes):
    class Tunnel(socketserver.StreamRequestHandler):
        def handle(self):
            host, port = self.request.recv(4096).split()[1].decode().split(":")
            with contextlib.suppress(OSError), socket.create_connection((host, port)) as node:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                other, passed = {node: self.request, self.request: node}, 0
                while data := (ready := select.select(other, [], [])[0][0]).recv(16384):
                    if (passed := passed + len(data)) > most_bytes:
                        return
                    other[ready].sendall(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel)
    server.daemon_threads = True
    server.socket.listen(200)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_address[1]}"


def case(folder):
    cluster, path, store = Cluster(folder, 3), folder / "east/1.pcap", folder / "doors.toml"
    doors = [proxy(inf), proxy(0 if CONTROL else 2**16)]
    store.write_text(f"proxy = {doors}\n" + (cluster.dir / "client.toml").read_text())
    capture(path, DAY, 50_000, seed=1)
    cluster.ok("send", path)
    cluster.ok("publish", DAY)
    words = ["export", DAY] if "--export" in sys.argv else ["send", path, "--timeout", 20]
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(lambda _: command("--store", store, *words, seconds=60), range(8))
    failed = [last_line(done) for done in results if done.returncode]
    return failed, "8 commands to succeed", f"{len(failed)} failures: {failed[:1]}"


run(case)
