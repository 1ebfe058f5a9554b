"""The floor: a file goes once through TLS, spread over six machines that only write and sync it.

It uses blocking sockets and nothing of the product, since a slow probe would loosen the target.
"""

import os
import socket
import ssl
import subprocess
import tempfile
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

PORT_OFFSET = 4
SPREAD = 6
CHUNK_BYTES = 2**20
Address = tuple[str, int]


def _context(folder: Path) -> ssl.SSLContext:
    if not (pem := folder / "floor.pem").exists():
        key = "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-keyout", pem
        command = ["openssl", "req", "-x509", "-subj", "/CN=floor", *key, "-out", pem]
        subprocess.run(command, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    return context


def _keep(connection: socket.socket, context: ssl.SSLContext, folder: Path) -> None:
    buffer = memoryview(bytearray(CHUNK_BYTES))
    with (
        context.wrap_socket(connection, server_side=True) as link,
        link.makefile("rb") as stream,
        tempfile.TemporaryFile(dir=folder) as file,
    ):
        left = int.from_bytes(stream.read(8))
        while left and (size := stream.readinto(buffer[: min(left, CHUNK_BYTES)])):
            file.write(buffer[:size])
            left -= size
        file.flush()
        os.fsync(file.fileno())
        link.sendall(b"?" if left else b"!")


@contextmanager
def receiving(address: Address, folder: Path) -> Iterator[None]:
    context = _context(folder)

    def accept() -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=_keep, args=(server.accept()[0], context, folder)).start()

    with socket.create_server(address) as server:
        threading.Thread(target=accept).start()
        try:
            yield
        finally:
            server.shutdown(socket.SHUT_RDWR)


def send(path: Path, receivers: Sequence[Address]) -> None:
    """Return once each receiver has synced its part."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # It sends generated packets.
    size = path.stat().st_size

    def send_part(part: int) -> None:
        start, stop = (size * edge // len(receivers) for edge in (part, part + 1))
        buffer = memoryview(bytearray(CHUNK_BYTES))
        with context.wrap_socket(socket.create_connection(receivers[part])) as link, path.open("rb") as file:
            link.sendall((stop - start).to_bytes(8))
            for offset in range(start, stop, CHUNK_BYTES):
                chunk = buffer[: min(CHUNK_BYTES, stop - offset)]
                os.preadv(file.fileno(), [chunk], offset)
                link.sendall(chunk)
            if link.recv(1) != b"!":
                raise ConnectionError(f"{receivers[part][0]} did not keep its part")

    with ThreadPoolExecutor(len(receivers)) as pool:
        list(pool.map(send_part, range(len(receivers))))
