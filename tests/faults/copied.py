"""Sends a capture and some copy of it, each whole or in appends, by turns or at once. No node fails.

Every packet has a cell of its own, so the day shows exactly how often each counts. That must be as often
as acknowledged records have it, and a whole file must be turned away if the other is proof enough.

    python -m tests.faults.copied CLIENT_FILE FIRST_SEED END_SEED
"""

import random
import sys
import tempfile
import warnings
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import date, timedelta
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np

import hypersum
from hypersum.client.cluster import Cluster
from hypersum.errors import Refused
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.faults.captures import FILE_HEADER, as_pcapng
from tests.faults.flows import FRAME_BYTES, frame
from tests.faults.readers import CAVEAT

ONCE = "same", "beginning", "pcapng"  # Their common packets are a shared beginning.
TAKEN = (*ONCE, "other writer", "shorter frames")  # Neither file may be refused.
PARTS = "tail", "middle", "half", "tenth"
KINDS = (*TAKEN, *PARTS, "merge")


def pcap(numbers, times_us, frame_bytes=FRAME_BYTES):
    records = np.empty(len(numbers), [("head", "<u4", 4), ("frame", "u1", frame_bytes)])
    records["head"] = 0, 0, frame_bytes, FRAME_BYTES
    records["head"][:, 0], records["head"][:, 1] = np.divmod(times_us[numbers], 10**6)
    records["frame"] = list(frame("10.0.0.1", "0.0.0.0", "tcp/443", False)[:frame_bytes])
    records["frame"][:, 30:34] = numbers.astype(">u4").view("u1").reshape(-1, 4)
    return FILE_HEADER + records.tobytes()


def sending(client, tap, path, data, appends):
    """Yield the packets that have been acknowledged after each step, or None for a refusal."""
    try:
        if appends == 1:
            yield client.upload(tap, path.name, data).packets
            return
        with path.open("ab", buffering=0) as file, closing(Chain(path, Past.GROWING)) as chain:
            for step in range(1, appends + 1):
                file.write(data[file.tell() : len(data) * step // appends])
                while append := chain.cut(closed=step == appends):
                    chain.advance(
                        append, ack := client.upload(tap, path.name, append.body, parent=append.parent)
                    )
                    yield ack.packets
    except Refused:
        yield None


def is_provable(kind, order, taps, appends):
    """Whether the later of the two must be turned away. The first file is always sent as appends."""
    if order == "last":  # An append may have just a part of the file, or too little of another tap's.
        return appends == 1 or (kind in PARTS and taps[0] == taps[1])
    return order == "first" and kind == "merge" and taps[0] == taps[1]


def trial(client_file, seed, folder):
    """Return what was tried, and what came of it."""
    rng, numbers = random.Random(seed), np.random.default_rng(seed)
    size, span_s = rng.choice((4000, 40_000, 400_000)), rng.choice((60, 3000))
    day = date(2000, 1, 1) + timedelta(seed % 9000)
    start_us = ((day - date(1970, 1, 1)).days * 86400 + 40_000) * 10**6
    times_us = np.sort(numbers.integers(start_us, start_us + span_s * 10**6, size))
    is_own = numbers.random(size) < 0.5
    own, kind, cut = np.flatnonzero(is_own), rng.choice(KINDS), rng.randrange(size // 20, size // 5)
    copy = {
        "beginning": own[:cut],
        "other writer": np.flatnonzero(~is_own),
        "tail": own[cut:],
        "middle": own[cut:-cut],
        "half": own[own % 2 == 1],
        "tenth": own[own % 10 == 1],
        "merge": np.arange(size),
    }.get(kind, own)
    data = pcap(copy, times_us, 54 if kind == "shorter frames" else FRAME_BYTES)
    files = pcap(own, times_us), as_pcapng(data) if kind == "pcapng" else data
    taps, appends = ("east", rng.choice(("east", "west"))), (rng.choice((3, 12)), rng.choice((1, 1, 4, 15)))
    order, steps = rng.choice(("first", "last", "by turns", "at once")), ([0], [0])
    with Cluster(client_file) as client:
        senders = [sending(client, taps[n], folder / f"{n}.pcap", files[n], appends[n]) for n in (0, 1)]
        for n in rng.choices((0, 1), appends, k=40 * (order == "by turns")):
            steps[n].extend(step for _, step in zip([0], senders[n], strict=False))
        with ThreadPoolExecutor(2 if order == "at once" else 1) as pool:
            list(pool.map(lambda n: steps[n].extend(senders[n]), (1, 0) if order == "first" else (0, 1)))
        client.publish(str(day))
    counted = hypersum.open(client_file).day(str(day))
    got = {int(IPv4Address(dst)): packets for _, dst, packets in counted}
    ends = [max(step or 0 for step in each) for each in steps]
    outcome = "refused" if None in steps[0] + steps[1] else "taken"
    first, second = Counter(own[: ends[0]].tolist()), Counter(copy[: ends[1]].tolist())
    if got != (first | second if kind in ONCE else first + second):
        outcome = "WRONG: not the records that were acknowledged"
    elif outcome == "refused" and kind in TAKEN:
        outcome = "WRONG: refused"
    elif outcome == "taken" and kind not in TAKEN and is_provable(kind, order, taps, appends[1]):
        outcome = "WRONG: taken"
    return f"{kind}, {order}, {size=} {span_s=} {taps=} {appends=} {steps=}", outcome


def main(client_file, first, end):
    warnings.filterwarnings("ignore", CAVEAT)
    outcomes = Counter()
    for seed in range(int(first), int(end)):
        with tempfile.TemporaryDirectory() as folder:
            tried, outcome = trial(Path(client_file), seed, Path(folder))
        outcomes[outcome.partition(":")[0]] += 1
        if "WRONG" in outcome:
            print(f"seed {seed}: {outcome}: {tried}", flush=True)
    print(dict(outcomes))
    return "WRONG" in outcomes


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
