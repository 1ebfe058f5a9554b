"""O120: a restore leaves a published day unpublished, if the old catalog has compacted its appends.

Needs etcd. With --control the old catalog still keeps its snapshots from before the parting.
"""

import subprocess
import time

import two_histories as two
from lib import CONTROL, Captures, main, say, until

DAY, RECORD, STEP = "2026-03-02", 58, 200


def append(site, root):
    data = Captures(root / "in").make(DAY, packets=3 * STEP).read_bytes()
    (spool := root / "spool").mkdir()
    words = [site.program, "send", "--watch", spool, "--tap", "east", "--store", site.client]
    with (spool / "open.pcap").open("wb", 0) as file:
        watcher = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            for n in range(STEP, 4 * STEP, STEP):
                file.write(data[file.tell() : 24 + n * RECORD])
                until(lambda n=n: site.days().get(DAY, {}).get("included_packets") == n, 90, "an append")
        finally:
            watcher.kill()
            watcher.wait()


def case(root):
    site = two.begin(root, f"keep_snapshots_s={3600 if CONTROL else 2}")

    def stored():
        return {path.name for node in two.ROLLED_BACK for path in site.blobs(node, "/captures/")}

    append(site, root)
    two.true_history(site)
    say(site.must("publish", DAY).stdout.strip())
    cells = site.cells(DAY)[0]
    appends = {path.name for path in (root / "image").glob("*/blobs/captures/**/*") if path.is_file()}
    two.side_history(site)
    until(lambda: stored() - appends if CONTROL else appends - stored(), 90)  # Nobody uses the old catalog.
    time.sleep(5 * CONTROL)
    two.restore(site)
    is_right = until(lambda: site.cells(DAY)[0] == cells, 8)
    return not is_right, f"expected the published day: {site.cells(DAY)[1] or 'it is there'}"


main(case)
