"""H50: a `delete` that waits for a restore exits 0 and deletes nothing, if its day was ever deleted before.

With --control, the day has never been deleted. It needs what lib.py needs.
"""

import shutil
import time

from lib import CONTROL, DAY, Site, main, say, until


def script(folder):
    site = Site(folder)
    for number in (2,) if CONTROL else (1, 2):
        site.run("send", site.write("east", number, 500))
        site.run("publish", DAY)
        if number == 1:
            until(lambda: site.ask("get-stamp")["commit"] > 150, 120, "some commits", 0)
            site.run("delete", DAY)
    for node in site.control:
        node.kill()
    for node in site.control:
        shutil.rmtree(node.dir / "etcd")
        node.start()
    until(lambda: "backwards" in site.ask("get-status", limit_s=120)["halted"], 120, "the halt")
    say(f"the catalog is lost, and the empty one is at commit {site.ask('get-stamp')['commit']}")
    deleting = site.spawn("delete", DAY)
    time.sleep(5)
    site.run("cluster", "restore")
    out, err = deleting.communicate(timeout=150)
    say(f"`delete` has returned {deleting.returncode}: {out.strip()} {err.strip()}")
    site.settle(120)
    left, _ = site.read()
    shown = deleting.returncode == 0 and left is not None
    return shown, f"expected no day after a `delete` that exits 0; got {deleting.returncode}, and {left}"


main(script)
