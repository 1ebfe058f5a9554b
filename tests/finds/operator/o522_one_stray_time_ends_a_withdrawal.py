"""O522: one wrong time in a later day's file makes a watcher sign off a day whose sign-off was withdrawn.

In the control, the file has no wrong time.
"""

import os
import subprocess

from lib import CLEANUP, CONTROL, DAY, HYPERSUM, Site, capture, need, run, until, with_strays

CAVEAT = "no sign-off from east"


def case(folder):
    site = Site(folder)
    site.ok("tap", "add", "east")
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("tap", "withdraw", "east", DAY)
    need(CAVEAT in site.ok("top", DAY).stderr, "the withdrawal isn't told")
    file = with_strays(folder / "spool" / "east" / "2.pcap", 0 if CONTROL else 1)
    words = [HYPERSUM, "--store", site.dir / "client.toml", "send", "--watch", file.parent]
    CLEANUP.callback(subprocess.Popen(words, env=os.environ | {"XDG_STATE_HOME": str(folder)}).kill)
    need(until(lambda: "2026-03-05" in site.ok("status").stdout, 30), "the file wasn't sent")
    is_gone = until(lambda: site.ok("publish", DAY) and CAVEAT not in site.ok("top", DAY).stderr, 10)
    return is_gone, repr(CAVEAT), repr(site.ok("top", DAY).stderr.strip())


run(case)
