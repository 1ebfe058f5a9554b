"""One file at a time into an idle cluster: its acknowledgement, its floor, and its chain of carries.

    python -m bench.chain DIR WARM_UP FILE... [--nodes 6] [--python OTHER/bin/python] [--pieces]

DIR must be new, and is removed afterwards. Give it a core for each node and one for the sender. The floor
sends the file once through TLS, from one thread to as many processes, which only write and sync it.
"""

import argparse
import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from hypersum.deploy.local_processes import find_nodes
from hypersum.protocol.tls_issue import Authority

STEP, PIECE_BYTES = 1 << 18, 20 << 20


def sink(listener, pem, folder):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    link = context.wrap_socket(listener.accept()[0], server_side=True)
    stream, piece = link.makefile("rb"), memoryview(bytearray(PIECE_BYTES))
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        while size := int.from_bytes(stream.read(8)):
            file.write(piece[: stream.readinto(piece[:size])])
            os.fsync(file.fileno())
        link.sendall(b"!")


def floor_s(path, folder, nodes):
    authority, pem, links, pids = Authority.create("bench"), folder / "sink.pem", [], []
    pem.write_bytes(authority.issue("127.0.0.1", None, now_s=time.time(), lifetime_s=9000))
    context = ssl.create_default_context(cadata=authority.to_pem()[0].decode())
    for _ in range(nodes):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            if not (pid := os.fork()):
                sink(listener, pem, folder)
                os._exit(0)
            link = socket.create_connection(listener.getsockname())
            links.append(context.wrap_socket(link, server_hostname="127.0.0.1"))
            pids.append(pid)
    began_s, size = time.perf_counter(), path.stat().st_size
    with path.open("rb", buffering=0) as file:
        for at in range(0, size, STEP):
            link = links[at // PIECE_BYTES % nodes]
            if not at % PIECE_BYTES:
                link.sendall(min(PIECE_BYTES, size - at).to_bytes(8))
            link.sendall(file.read(STEP))
    for link in links:
        link.sendall(bytes(8))
    assert all(link.recv(1) for link in links)
    seconds = time.perf_counter() - began_s
    for pid in pids:
        os.waitpid(pid, 0)
    return seconds


def cpu_s(nodes):
    lists = (path for pid in nodes for path in Path(f"/proc/{pid}/task").glob("*/children"))
    pids = {*nodes, *(int(child) for path in lists for child in path.read_text().split())}
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(own[11]) + int(own[12]) for own in fields) / os.sysconf("SC_CLK_TCK")


def counts(folder, since_s):
    """For each piece, when it was asked for, had its carry, had its turn, was walked, passed on and done."""
    lines = (line for log in folder.rglob("*.log") for line in log.read_text().splitlines())
    events = [json.loads(line) for line in lines if '"message":"counted"' in line]
    stages = "", "carry_came_s", "turn_came_s", "walked_s", "passed_s", "done_s"
    rows = [
        [event["began"] - since_s + (event.get(stage, event["done_s"]) if stage else 0) for stage in stages]
        for event in events
        if event["began"] > since_s
    ]
    return sorted(rows, key=lambda row: row[3])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--python", default=sys.executable, help="a Python that has another version")
    parser.add_argument("--pieces", action="store_true", help="print each piece's times too")
    args = parser.parse_args()

    def run(*words):
        subprocess.run([args.python, "-m", "hypersum", *map(str, words)], check=True, capture_output=True)

    run("cluster", "up", "--dir", args.folder, "--nodes", args.nodes, "--detach")
    try:
        pids, store = list(find_nodes(args.folder / "cluster.toml")), args.folder / "client.toml"
        run("send", args.files[0], "--store", store)
        for path in args.files[1:]:
            time.sleep(3)  # The round after the last file.
            least_s, before_s, began_s = floor_s(path, args.folder, args.nodes), cpu_s(pids), time.time()
            run("send", path, "--store", store)
            ack_s, used_s, rows = time.time() - began_s, cpu_s(pids) - before_s, counts(args.folder, began_s)
            print(
                f"{path.name}: acknowledged in {ack_s:.2f} s, floor {least_s:.2f}, nodes' CPU {used_s:.2f}, "
                f"{len(rows)} walks of {sum(row[3] - row[2] for row in rows):.2f} in all",
                flush=True,
            )
            for row in rows if args.pieces else ():
                print(*(f"{at_s * 1e3:6.0f}" for at_s in row))
    finally:
        run("cluster", "down", "--dir", args.folder)
        shutil.rmtree(args.folder)


if __name__ == "__main__":
    main()
