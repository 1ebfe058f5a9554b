"""What each TLS library costs the two ends of a shard's connection: FILE DIR

It needs `pip install pyopenssl aiofastnet`. Every receiver checksums the bytes and writes them to DIR, past
the page cache. The ways take turns five times, and the figures are median CPU ns for each byte.
"""

import asyncio
import os
import socket
import ssl
import statistics
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import uvloop
from aiohttp import web
from xxhash import xxh3_128

from hypersum.matrix.cells import reuse_memory
from hypersum.protocol.tls_issue import Authority
from hypersum.server.bodies import read_body
from hypersum.store.direct import aligned

CHUNK_BYTES, BLOCK_BYTES = 2**18, 2**20


def receive_on_loop(fast, listener, folder, size, write):
    async def serve():
        import aiofastnet

        async def put(request):
            await read_body(request, partial(asyncio.to_thread, write))
            done.set()
            return web.Response()

        loop, done, app = asyncio.get_running_loop(), asyncio.Event(), web.Application()
        loop.set_exception_handler(lambda *_: None)  # aiofastnet objects when `read_body` gives it back.
        app.router.add_put("/", put)
        await (runner := web.AppRunner(app)).setup()
        (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(folder / "node.pem")
        accept = partial(aiofastnet.connect_accepted_socket, loop) if fast else loop.connect_accepted_socket
        await accept(runner.server, listener.accept()[0], ssl=context)
        await done.wait()
        await asyncio.sleep(0.001)

    uvloop.run(serve())


def receive_by_pyopenssl(listener, folder, size, write):
    from OpenSSL import SSL

    context = SSL.Context(SSL.TLS_SERVER_METHOD)
    context.use_certificate_file(folder / "node.pem")
    context.use_privatekey_file(folder / "node.pem")
    (link := SSL.Connection(context, listener.accept()[0])).set_accept_state()
    link.recv(999)  # The request's head.
    block = aligned(BLOCK_BYTES)
    for _ in range(size // BLOCK_BYTES):
        room = block
        while room:
            room = room[link.recv_into(room, 2**14) :]
        write(block)


def sender_by_ssl(link, folder):
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    return context.wrap_socket(link.dup(), server_hostname="127.0.0.1").sendall


def sender_through_memory(link, folder):
    """One system call for a chunk, and not one for each record of 16 KiB."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    tls = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
    while not tls.version():
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            link.sendall(outgoing.read())
            incoming.write(link.recv(2**16))

    def send(chunk):
        while chunk:
            chunk = chunk[tls.write(chunk) :]
        link.sendall(outgoing.read())

    return send


def sender_by_pyopenssl(link, folder):
    from OpenSSL import SSL

    (tls := SSL.Connection(SSL.Context(SSL.TLS_CLIENT_METHOD), link)).set_connect_state()
    return tls.sendall


WAYS = {
    "ssl to uvloop": (sender_by_ssl, partial(receive_on_loop, False)),
    "ssl to aiofastnet": (sender_by_ssl, partial(receive_on_loop, True)),
    "ssl through memory to aiofastnet": (sender_through_memory, partial(receive_on_loop, True)),
    "pyOpenSSL to pyOpenSSL": (sender_by_pyopenssl, receive_by_pyopenssl),
}


def once(way, path, folder):
    (sender, receive), size = WAYS[way], path.stat().st_size // BLOCK_BYTES * BLOCK_BYTES
    listener, (result, report) = socket.create_server(("127.0.0.1", 0)), os.pipe()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**19)  # As a node's.
    if not (pid := os.fork()):
        file, digest = os.open(folder, os.O_TMPFILE | os.O_WRONLY | os.O_DIRECT), xxh3_128()
        times_s = []

        def write(block):
            digest.update(block)
            os.write(file, block)
            times_s.append(time.process_time())

        receive(listener, folder, size, write)
        os.write(report, str(times_s[-1] - times_s[0]).encode())
        os._exit(0)
    with listener, socket.create_connection(listener.getsockname()) as link, path.open("rb", 0) as file:
        send, chunk = sender(link, folder), aligned(CHUNK_BYTES)
        send(b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % size)
        began_s = time.process_time()
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        for _ in range(size // CHUNK_BYTES):
            send(chunk[: file.readinto(chunk)])
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
        used_s = time.process_time() - began_s, float(os.read(result, 99))
    os.waitpid(pid, 0)
    return [seconds * 1e9 / size for seconds in used_s]


if __name__ == "__main__":
    reuse_memory()
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as name:
        authority, folder, rows = Authority.create("bench"), Path(name), {way: [] for way in WAYS}
        pem = authority.issue("127.0.0.1", None, now_s=time.time(), lifetime_s=9000)
        (folder / "node.pem").write_bytes(pem)
        (folder / "ca.pem").write_bytes(authority.to_pem()[0])
        for way in list(rows) * 5:
            rows[way].append(once(way, Path(sys.argv[1]), folder))
    for way, runs in rows.items():
        sender_ns, receiver_ns = map(statistics.median, zip(*runs, strict=True))
        print(f"{way:34} sender {sender_ns:.2f}  receiver {receiver_ns:.2f}")
