"""P113: an original is acknowledged without its untimed packets, once a short copy has refilled some of 1970.

With --control the short copy isn't sent. It needs editcap.
"""

import json
import subprocess
import time

from lib import CONTROL, HYPERSUM, cluster, copy_of, in_all_days, original, run, send, tool, write


def await_packets(store, count):
    for _ in range(120):
        days = json.loads(tool(HYPERSUM, "status", "--store", store, "--json"))["days"]
        if sum(day["packets"] for day in days) >= count:
            return
        time.sleep(0.5)
    raise RuntimeError(f"the watcher didn't send {count} packets")


def main(folder):
    (spool := folder / "spool").mkdir()
    whole = write(folder / "whole.pcapng", original(400, untimed=range(5, 300, 10)))
    with cluster(folder) as store:
        watcher = subprocess.Popen([HYPERSUM, "send", "--watch", spool, "--tap", "east", "--store", store])
        try:
            with (spool / "copy.pcap").open("wb", buffering=0) as file:
                for count in (300, 400):
                    file.write(copy_of(whole, count, "pcap").read_bytes()[file.tell() :])
                    await_packets(store, count)
        finally:
            watcher.terminate()
            watcher.wait()
        tool(HYPERSUM, "publish", "1970-01-01", "--store", store)
        tool(HYPERSUM, "delete", "1970-01-01", "--store", store)
        if not CONTROL:
            assert not send(store, copy_of(whole, 120, "pcap")).refused
        if send(store, whole).refused:
            return False, "the original is refused"
        found = in_all_days(store)
    return found != 400, f"the original is acknowledged, and all days have {found} of its 400 packets"


run(main)
