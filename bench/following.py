"""How many packets a second one `send --watch` follows, and in how much memory.

    python -m bench.following DIR --files 16 --packets 48e6 --cores 16 [--store CLIENT.toml]

The files are generated once into DIR, and kept open as by a writer that is always ahead. The watcher gets the
first `--cores` of this process's cores. Without `--store` it sends through TLS to nine stand-ins on the other
cores, which throw the bytes away: that times the tap alone, making all its parity, and checks no answer.
With `--store` the day is published, and its total is checked.
"""

import argparse
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from io import BytesIO
from pathlib import Path
from typing import Any

import msgspec

from hypersum.client.cluster import Cluster
from hypersum.plan.receipt import Ack
from hypersum.protocol import api, uploads
from hypersum.protocol.stripes import SHARDS
from tests.client.fakes import Fakes

DAY, NODES = "2026-01-05", 9
# The real command, which also prints how far each file is acknowledged. A stand-in can't know an identity.
WATCHER = """
import os, time
from msgspec.structs import replace
from hypersum.cli.main import main
from hypersum.tap.appends import Chain

def advance(chain, append, ack, usual=Chain.advance):
    position = append.records.position
    usual(chain, append, replace(ack, receipt=ack.receipt or position.identity.hex()))
    os.write(1, b"%d %d\\n" % (chain.inode, position.packets))

Chain.advance = advance
main()
"""


def _stand_in(fakes: Any, index: int, ports: Any, started: Any) -> None:
    def reply(value: object) -> Any:
        return lambda request: request.reply(msgspec.msgpack.encode((200, value)))

    def discard(request: Any) -> None:
        left = int(request.headers["Content-Length"])
        while left and (data := request.rfile.read(min(left, 2**18))):
            left -= len(data)
        reply(ack if "/files/" in request.path else b"kept")(request)

    def place(pieces: int) -> tuple[uploads.Placement]:
        targets = [uploads.Target(f"@0.{n}", str(n), f"127.0.0.1:{ports[n]}", str(n)) for n in range(NODES)]
        random.shuffle(targets)
        shards = SHARDS if pieces > 1 else 3
        return (uploads.Placement(pieces, tuple(targets[:shards]), (), 2),)

    def lease(request: Any) -> None:
        runs = json.loads(request.body)["runs"]
        request.reply(uploads.Lease("upload", tuple(map(place, runs)), frozenset(), b"ticket"))

    def bundle(request: Any) -> None:
        reply([ack] * len(msgspec.msgpack.decode(request.body, type=uploads.SendBundle).files))(request)

    ack = Ack("", "", 0, 0, 0, False, False, {}, ())
    counted, ended = reply(uploads.PieceCount("done", b"counted")), reply(uploads.Ending(ack))
    node = fakes.node(open_upload=lease, upload=discard, count_piece=counted, end_upload=ended)
    node.routes |= {"await-ready": reply(True), "protect": reply(()), "send-bundle": bundle}
    node.RequestHandlerClass.disable_nagle_algorithm = True
    node.socket.listen(128)
    ports[index] = node.server_port
    started.wait()
    node.released.wait()


def start_stand_ins(folder: Path, cores: list[int]) -> Path:
    """Return their client file. They end with this process."""
    forking, fakes = multiprocessing.get_context("fork"), Fakes(folder)
    ports, started = forking.Array("i", NODES), forking.Barrier(NODES + 1)
    os.sched_setaffinity(0, cores)
    for index in range(NODES):
        forking.Process(target=_stand_in, args=(fakes, index, ports, started), daemon=True).start()
    started.wait()
    return Path(fakes.client_file(f"127.0.0.1:{ports[0]}"))


@contextmanager
def growing(spool: Path) -> Iterator[Callable[[], object]]:
    """Take the files' ends away, and yield what gives each a byte back. The rest follow after the block.

    For an open file that doesn't grow, a watcher first searches all processes for its writer.
    """
    ends = []
    with ExitStack() as stack:
        for path in spool.glob("[!.]*"):
            file = stack.enter_context(path.open("a+b", buffering=0))
            at = file.seek(-4096, os.SEEK_END)
            ends.append((file, end := BytesIO(file.read())))
            stack.callback(shutil.copyfileobj, end, file)
            file.truncate(at)
        yield lambda: [file.write(end.read(1)) for file, end in ends]


def follow(spool: Path, store: Path, notes: Path, total: int) -> str:
    command = [sys.executable, "-c", WATCHER, "send", "--watch", str(spool), "--store", str(store)]
    environment, packets = os.environ | {"XDG_STATE_HOME": str(notes)}, dict[int, int]()
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as watcher:
        # It waits up to three seconds for its first turn, so the clock starts when it begins to read.
        with growing(spool) as grow:
            counters = Path(f"/proc/{watcher.pid}/io")
            while int(counters.read_text().split()[1]) < 2**24 and watcher.poll() is None:
                grow()
                time.sleep(0.005)
        began_s = time.monotonic()
        for line in watcher.stdout or ():
            inode, packets[inode] = map(int, line.split())
            if sum(packets.values()) == total:
                break
        took_s = time.monotonic() - began_s
        watcher.kill()
        used = os.wait4(watcher.pid, 0)[2]
    return (
        f"{sum(packets.values()) / took_s / 1e6:.2f} million packets a second, "
        f"{(used.ru_utime + used.ru_stime) / total * 1e9:.0f} ns of CPU each, {used.ru_maxrss >> 10} MiB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--files", type=int, default=16)
    parser.add_argument("--packets", type=lambda text: int(float(text)), default=48_000_000)
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--store", type=Path)
    args, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if not (folder := args.dir / f"{args.packets}-in-{args.files}").exists():
        sizes = f"--packets {args.packets} --file-packets {args.packets // args.files}"
        options = f"--taps 1 --day {DAY} --compression none {sizes}".split()
        subprocess.run([sys.executable, "-m", "hypersum", "generate", folder, *options], check=True)
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        store = args.store or start_stand_ins(scratch, cores[args.cores :] or cores)
        files = [stack.enter_context(path.open("ab")) for path in (folder / "tap01").glob("[!.]*")]
        os.sched_setaffinity(0, cores[: args.cores])
        figures = follow(folder / "tap01", store, scratch, args.packets)
    if args.store:
        with Cluster(store) as cluster:
            cluster.publish(DAY)
            assert cluster.call(api.GetDay(DAY)).packets == args.packets
    print(f"{len(files)} files on {len(cores[: args.cores])} cores: {figures}")


if __name__ == "__main__":
    main()
