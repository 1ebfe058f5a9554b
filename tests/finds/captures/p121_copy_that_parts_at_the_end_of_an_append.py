"""P121: a watched pcapng's only untimed packet ends an append. Its captures are let go, and a copy comes.

In the control, that packet is in the middle of the append. Needs editcap.
"""

import subprocess
import time

from lib import CONTROL, HYPERSUM, cluster, copy_of, hypersum, original, run, send, tool, total, write

DAY, COUNT, UNTIMED = "2026-01-01", 400, 150


def main(folder):
    with cluster(folder) as store:
        path = write(folder / "east/a.pcapng", b"")
        with path.open("ab", buffering=0) as file:
            command = [HYPERSUM, "send", path.parent, "--watch", "--store", store]
            watcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            try:
                for end in 120, UNTIMED + (10 if CONTROL else 1), COUNT:
                    file.write(original(end, untimed=[UNTIMED])[file.tell() :])
                    deadline = time.monotonic() + 60
                    while f'"packets":{end}' not in "".join(
                        hypersum("status", "--json", "--store", store).stdout.split()
                    ):
                        assert time.monotonic() < deadline
            finally:
                watcher.kill()
                watcher.wait()
        tool(HYPERSUM, "publish", DAY, "--store", store)
        tool(HYPERSUM, "delete", DAY, "--captures", "--store", store)
        outcome = send(store, copy_of(path, COUNT, "pcap"))
    print(outcome.message)
    return total(outcome.cells) > COUNT, f"{outcome} for {COUNT}"


run(main)
