"""The least CPU that each step of an upload can cost, beside which `bench.sending costs` is read: DIR.

Each step runs alone on one file of 5 million packets, as its library allows at best. Figures are CPU
seconds for the file's own bytes, and the least of three runs.
"""

import io
import os
import socket
import ssl
import sys
import tempfile
import time
from pathlib import Path

import xxhash
import zstandard

from bench.sending import write_large
from hypersum.capture.pieces import count_piece
from hypersum.matrix.cells import reuse_memory
from hypersum.node.receiving import WRITE_BYTES
from hypersum.protocol import stripes
from hypersum.protocol.cutting import cut
from hypersum.protocol.tls_issue import Authority
from hypersum.store.direct import aligned, bypassing_cache

STEP = 2**18


def through_a_socket(chunks, folder, *, secure):
    """Return the CPU seconds of the sender and of the receiver."""
    authority, pem = Authority.create("bench"), folder / "node.pem"
    pem.write_bytes(authority.issue("127.0.0.1", None, now_s=time.time(), lifetime_s=9000))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if not (pid := os.fork()):
            link, context = listener.accept()[0], ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(pem)
            link, buffer = context.wrap_socket(link, server_side=True) if secure else link, bytearray(STEP)
            left = sum(map(len, chunks))
            while left:
                left -= link.recv_into(buffer)
            os._exit(0)
        link, started_s = socket.create_connection(listener.getsockname()), time.process_time()
        if secure:
            context = ssl.create_default_context(cadata=authority.to_pem()[0].decode())
            link = context.wrap_socket(link, server_hostname="127.0.0.1")
        with link:
            for chunk in chunks:
                link.sendall(chunk)
            used = os.wait4(pid, 0)[2]
    return time.process_time() - started_s, used.ru_utime + used.ru_stime


def steps(path, data, chunks):
    def read():
        with path.open("rb", buffering=0) as file:
            while file.read(STEP):
                pass

    def write():
        with tempfile.TemporaryFile(dir=path.parent, buffering=0) as file:
            file.writelines(chunks)
            os.fsync(file.fileno())

    def past_the_cache():
        block = aligned(WRITE_BYTES)
        with tempfile.TemporaryFile(dir=path.parent, buffering=0) as file, bypassing_cache(file.fileno()):
            for _ in range(0, len(data), WRITE_BYTES):
                file.write(block)
            os.fsync(file.fileno())
            file.seek(0)
            while file.readinto(block):
                pass

    def parity():
        for at in range(0, len(chunks) - 3, 4):
            for row in stripes.ROWS[4:]:
                stripes.combine(row, chunks[at : at + 4], STEP)

    def decompress():
        reader, buffer = zstandard.ZstdDecompressor().stream_reader(data), bytearray(2 * STEP)
        while reader.readinto(buffer):
            pass

    def count(sizes):
        carries, stream = [None], io.BytesIO(data)
        for at, size in enumerate(sizes, 1):
            options = {"on_leaf": lambda _: None, "on_carry": carries.append, "sample_stride": 2**15}
            count_piece(io.BytesIO(stream.read(size)), carries.pop(), last=at == len(sizes), **options)

    return {
        "read from the page cache": read,
        "write and sync": write,
        "write, sync and read past the page cache": past_the_cache,
        "checksum": lambda: list(map(xxhash.xxh3_128().update, chunks)),
        "sketch": lambda: list(map(stripes.Sketch(1).update, chunks)),
        "make both parities": parity,
        "decompress": decompress,
        "count in one pass, with that": lambda: count([len(data)]),
        "count in pieces, with that": lambda: count([size for run in cut(len(data)) for size in run]),
    }


def cpu_s(step):
    started_s = time.process_time()
    step()
    return time.process_time() - started_s


if __name__ == "__main__":
    reuse_memory()
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        data = (path := write_large(Path(folder), 0)).read_bytes()
        chunks = [memoryview(data)[at : at + STEP] for at in range(0, len(data), STEP)]
        for secure in False, True:
            runs = [through_a_socket(chunks, Path(folder), secure=secure) for _ in range(3)]
            sending_s, receiving_s = map(min, zip(*runs, strict=True))
            print(
                f"{'TLS' if secure else 'TCP'} on loopback: send {sending_s:.2f}, receive {receiving_s:.2f}"
            )
        for name, step in steps(path, data, chunks).items():
            print(f"{name}: {min(cpu_s(step) for _ in range(3)):.3f}")
