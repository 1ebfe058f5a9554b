"""P120: two `tcpdump -i any` with different filters begin with one packet, and run across midnight.

The watched file has over 12 MiB before midnight. The control has Ethernet headers instead of cooked ones.
"""

import subprocess
import time

from lib import CONTROL, HYPERSUM, NOON, cluster, pcap, record, run, send, total, traffic, write

MIDNIGHT_US = (NOON + 12 * 3600) * 10**6
BEFORE, AFTER = 12_000, 500
LOOPS = 6


def captured(packets):
    cooked = bytes.fromhex("0000000100060200000000010000")
    return packets if CONTROL else [p._replace(frame=cooked + p.frame[12:]) for p in packets]


def main(folder):
    start_us, link = MIDNIGHT_US - BEFORE * 1000, 1 if CONTROL else 113
    everything = captured(traffic(BEFORE + AFTER, size=1400, noise=True, start_us=start_us, step_us=1000))
    filtered = [p for n, p in enumerate(everything) if n % 20 != 10]
    wanted, log = len(everything) + len(filtered), folder / "log"
    with cluster(folder) as store:
        send(store, other := write(folder / "filtered.pcap", pcap(filtered, link)), tap="west")
        path = write(folder / "east/all.pcap", b"")
        with path.open("ab", buffering=0) as file, log.open("w") as out:
            file.write(pcap(everything[:200], link))
            command = [HYPERSUM, "send", path.parent, "--watch", "--store", store]
            watcher = subprocess.Popen(command, stdout=out, stderr=out)
            try:
                deadline = time.monotonic() + 120
                while total(send(store, other, tap="west").cells) == len(filtered):
                    assert time.monotonic() < deadline, log.read_text()
                file.write(b"".join(map(record, everything[200:])))
                while (loops := (text := log.read_text()).count("afresh")) < LOOPS:
                    if total(send(store, other, tap="west").cells) >= wanted:
                        break
                    assert time.monotonic() < deadline, text
            finally:
                watcher.kill()
                watcher.wait()
        print(text[-600:])
        found = total(send(store, other, tap="west").cells)
    return loops >= LOOPS, f"{found:,} of {wanted:,} packets, and the open file was begun {loops} times more"


run(main)
