"""The sender's CPU time for one upload over TLS, by each way of writing it.

python -m experiments.send_path [MEGABYTES]
"""

import asyncio
import multiprocessing
import os
import socket
import ssl
import statistics
import sys
import tempfile
import time
from http.client import HTTPSConnection
from pathlib import Path

import aiohttp
import uvloop

from hypersum.client.bodies import file_body
from hypersum.client.transport import Transport
from hypersum.client.upload import Transfer
from hypersum.protocol.config import ClientConfig
from hypersum.protocol.tls_issue import Authority

REPEATS = 9


def sink(listener, pem, size):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    buffer = bytearray(1 << 20)
    while True:
        with context.wrap_socket(listener.accept()[0], server_side=True) as peer, peer.makefile("rb") as file:
            while file.readline().strip():
                pass
            left = size
            while left:
                left -= file.readinto(memoryview(buffer)[:left])
            peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")


def main(size, folder):
    authority = Authority.create("experiment")
    ca, pem, path = authority.to_pem()[0].decode(), folder / "node.pem", folder / "body"
    pem.write_bytes(authority.issue("127.0.0.1", None, now_s=time.time(), lifetime_s=9000))
    path.write_bytes(os.urandom(size))
    listener = socket.create_server(("127.0.0.1", 0))
    address, context = f"127.0.0.1:{listener.getsockname()[1]}", ssl.create_default_context(cadata=ca)
    multiprocessing.Process(target=sink, args=(listener, pem, size), daemon=True).start()

    def ours(file, cork=False):
        upload = Transfer(Transport(ClientConfig((address,), "token", ca)), address, lambda _: False)

        def on_sent(sent):
            upload._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, sent < size)

        upload.run("/", file_body(file), on_sent if cork else lambda _: None)

    def http_client(file, blocksize=8192):
        connection = HTTPSConnection(address, context=context, timeout=30, blocksize=blocksize)
        connection.request("PUT", "/", file, {"Content-Length": str(size)})
        connection.getresponse().read()

    async def by_aiohttp(file):
        async with (
            aiohttp.ClientSession() as session,
            session.put(f"https://{address}/", data=file, ssl=context),
        ):
            pass

    ways = {
        "non-blocking (chosen)": ours,
        "non-blocking, TCP_CORK": lambda file: ours(file, cork=True),
        "http.client, 256 KiB blocks": lambda file: http_client(file, 1 << 18),
        "http.client, defaults": http_client,
        "aiohttp on uvloop": lambda file: asyncio.Runner(loop_factory=uvloop.new_event_loop).run(
            by_aiohttp(file)
        ),
    }
    times = {name: [] for name in ways}
    for _ in range(REPEATS):
        for name, way in ways.items():
            with path.open("rb") as file:
                cpu_s, wall_s = time.process_time(), time.perf_counter()
                way(file)
                times[name].append((time.process_time() - cpu_s, time.perf_counter() - wall_s))
    for name, runs in times.items():
        cpu_s, wall_s = map(statistics.median, zip(*runs, strict=True))
        print(f"{name:32} {cpu_s:.3f} CPU-s  {wall_s:.3f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(int(sys.argv[1] if sys.argv[1:] else 260) * 10**6, Path(folder))
