"""O99: a restore goes back to appends that the old catalog has compacted, and deletes the compacted copy.

Needs etcd. With --control the old catalog still keeps the appends' own bytes at the restore.
With --live the watcher goes on in the lost history, which so has a snapshot of its own.
"""

import subprocess
import sys
import threading
import time

import two_histories as two
from lib import CONTROL, Captures, main, say, until

DAY, RECORD, STEP = "2026-03-02", 58, 200


def case(root):
    site, captures = two.begin(root, f"keep_snapshots_s={3600 if CONTROL else 2}"), Captures(root / "in")
    data, ended = captures.make(DAY, packets=100 * STEP).read_bytes(), threading.Event()
    (spool := root / "spool").mkdir()
    file = (spool / "open.pcap").open("wb", 0)

    def write():
        file.write(data[:24])
        for at in range(24, len(data), STEP * RECORD):
            file.write(data[at : at + STEP * RECORD])
            if ended.wait(2):
                return

    def stored():
        return {path.name for node in two.ROLLED_BACK for path in site.blobs(node, "/captures/")}

    threading.Thread(target=write, daemon=True).start()
    words = [site.program, "send", "--watch", spool, "--tap", "east", "--store", site.client]
    watcher = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        until(lambda: site.days().get(DAY, {}).get("included", 0) >= 3, 90, "three appends")
        if "--live" not in sys.argv:
            watcher.kill()
        two.true_history(site)
        if "--live" in sys.argv:
            before = site.days()[DAY]["receipts"]
            until(lambda: site.days()[DAY]["included"] > before, 90, "a snapshot of the lost history")
    finally:
        ended.set()
        watcher.kill()
        watcher.wait()
    acknowledged = site.days()[DAY]["packets"]
    two.side_history(site)
    appends = {path.name for path in (root / "image").glob("*/blobs/captures/**/*") if path.is_file()}
    until(lambda: stored() - appends, 120, "the compaction")
    if not CONTROL:
        until(lambda: appends - stored(), 120, "the removal of the appends")
    time.sleep(5)
    compacted = stored() - appends
    say("before the restore:", site.run("verify", DAY, "--so-far", "--deep").stdout.strip())
    two.restore(site)
    say(site.run("publish", DAY, "--timeout", 30 if CONTROL else 10).stderr.strip())
    done = site.run("verify", DAY, "--deep")
    say(site.health())
    say(f"{len(compacted & stored())} of the compacted copy's {len(compacted)} files are left")
    return done.returncode, f"expected {acknowledged} packets and their captures: {done.stdout}{done.stderr}"


main(case)
