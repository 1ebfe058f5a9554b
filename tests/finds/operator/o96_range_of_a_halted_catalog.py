"""O96: `publish` and `delete` of a range take its days from a halted catalog, and exit 0 without the others.

Needs etcd. With --control the two commands are started after the restore.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Captures, Site, Trouble, main, say, until

COMMANDS = ("publish", "2026-03-01..2026-03-09"), ("delete", "2026-04-01..2026-04-09")


def case(root):
    site, captures = Site(root, 3).up(), Captures(root / "in")

    def add(day):
        site.must("send", captures.make(f"2026-03-{day}"), captures.make(f"2026-04-{day}"))
        site.must("publish", f"2026-04-{day}")

    add("02")
    site.stop()
    site.image(site.controls, "image", "etcd")
    site.up()
    add("03")
    time.sleep(1)
    site.stop()
    site.roll_back(site.controls, "image", "etcd")
    site.up()
    until(site.halted, 90, "the halt")
    if CONTROL:
        site.must("cluster", "restore")
    with ThreadPoolExecutor() as pool:
        running = [pool.submit(site.run, *words) for words in COMMANDS]
        time.sleep(5)
        site.must("cluster", "restore")
    for done in (one.result() for one in running):
        say(done.returncode, done.stdout.strip(), done.stderr.strip())
        if done.returncode and CONTROL:
            raise Trouble("a command failed")
    published = sorted(name for name, day in site.days().items() if day["version"])
    wanted = ["2026-03-02", "2026-03-03"]
    succeeded = not any(one.result().returncode for one in running)
    return succeeded and published != wanted, f"expected {wanted} to be published, and no other: {published}"


main(case)
