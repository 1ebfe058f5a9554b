"""A second tcpdump starts before the first is stopped, so both files have 100 of 2,100 packets.

With --few, they have 6 in common. In the control they have none. It needs root and tcpdump, and a machine
on which no program has asked the kernel to stamp all packets.
"""

import os
import socket
import struct
import subprocess
import sys
import time

from common import CLEANUP, CONTROL, need, run, site, until

RECORD_BYTES = 16 + 42 + 20


def case(folder):
    cluster, shared = site(folder), 0 if CONTROL else 6 if "--few" in sys.argv else 100
    own = CLEANUP.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    own.bind(("127.0.0.1", 0))

    def start(path):
        words = ["tcpdump", "-i", "lo", "-Z", "root", "-U", "-w", path, f"udp port {own.getsockname()[1]}"]
        CLEANUP.callback((writer := subprocess.Popen(words, stderr=subprocess.PIPE)).kill)
        need(b"listening" in writer.stderr.readline(), "tcpdump did not start")
        return writer

    def stop(writer, path):
        need(until(lambda: path.stat().st_size == 24 + (1000 + shared) * RECORD_BYTES, 10), "drops")
        writer.terminate()
        writer.wait()

    def traffic(count):
        for _ in range(count):
            own.sendto(os.urandom(20), own.getsockname())
            time.sleep(0.002)

    def times_us(path):
        return [one[0] * 10**6 + one[1] for one in struct.iter_unpack("II70x", path.read_bytes()[24:])]

    old = start(first := folder / "east/1.pcap")
    traffic(1000)
    new = start(second := folder / "east/2.pcap")
    traffic(shared)
    stop(old, first)
    traffic(1000)
    stop(new, second)
    apart = [abs(one - other) for one, other in zip(times_us(first)[1000:], times_us(second), strict=False)]
    sent = cluster("send", folder / "east")
    counted = sum(day["packets"] for day in cluster.status()["days"])
    stamps = f"{sum(map(bool, apart))} of {shared} times differ, by up to {max(apart, default=0)} us"
    return counted != 2000 + shared, f"{2000 + shared} packets", f"{counted} ({stamps}): {sent.stderr!r}"


run(case)
