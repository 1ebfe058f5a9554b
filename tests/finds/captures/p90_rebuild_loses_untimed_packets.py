"""P90: `rebuild` drops untimed packets of a watched file, if a copy of its beginning came while it grew.

With --control no copy is sent. It needs editcap.
"""

import json
import subprocess
import time

from lib import CONTROL, HYPERSUM, cluster, copy_of, in_all_days, original, run, tool, write

DAY = "2026-01-01"


def await_packets(store, count):
    for _ in range(120):
        days = json.loads(tool(HYPERSUM, "status", "--store", store, "--json"))["days"]
        if sum(day["packets"] for day in days) >= count:
            return
        time.sleep(0.5)
    raise RuntimeError(f"the watcher didn't send {count} packets")


def main(folder):
    (spool := folder / "spool").mkdir()
    with cluster(folder) as store:
        watcher = subprocess.Popen([HYPERSUM, "send", "--watch", spool, "--tap", "east", "--store", store])
        try:
            with (spool / "a.pcapng").open("wb", buffering=0) as file:
                for count in (200, 300, 400):
                    data = original(count, untimed=range(0, 400, 10))
                    file.write(data[file.tell() :])
                    await_packets(store, count)
                    if count == 200 and not CONTROL:
                        copy = copy_of(write(folder / "a.pcapng", data), 150, "pcap")
                        tool(HYPERSUM, "send", copy, "--tap", "west", "--store", store)
        finally:
            watcher.terminate()
            watcher.wait()
        time.sleep(45)  # Appends are compacted after 30 s.
        tool(HYPERSUM, "publish", DAY, "--store", store)
        before = in_all_days(store)
        tool(HYPERSUM, "rebuild", DAY, "--store", store)
        after = in_all_days(store)
    return (before, after) != (400, 400), f"of 400 packets, {before} are published, and {after} rebuilt"


run(main)
