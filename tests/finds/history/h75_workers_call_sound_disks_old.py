"""H75: once the catalog has gone back and been restored, workers hold sound etcd folders to be old.

The control nodes' etcd folders come back from images, and the cluster is restored and serves. Later its
control nodes restart while one stays off. With --control, the folders don't go back.
"""

import shutil
import time

from lib import CONTROL, DAY, Site, main, say, until

REVISIONS = 600  # Between the images and the fault. An idle cluster makes as many in 5 minutes.


def script(folder):
    site = Site(folder, nodes=5)
    a, b, c = site.control
    site.run("send", site.write("east", 1, 500), "--tap", "east")
    site.run("publish", DAY)
    for node in site.control:
        node.pause()
    for node in site.control:
        shutil.copytree(node.dir / "etcd", folder / f"image{node.index}")
    for node in site.control:
        node.resume()
    site.settle()
    coordinator = site.coordinator()
    for _ in range(REVISIONS):  # Each answer takes a commit.
        site.ask("get-day", [coordinator], day=DAY)
    time.sleep(3)
    say("the images are old")
    for node in site.control:
        node.kill()
    for node in site.control:
        if not CONTROL:
            shutil.rmtree(node.dir / "etcd")
            shutil.copytree(folder / f"image{node.index}", node.dir / "etcd")
        node.start()
    if not CONTROL:
        until(lambda: site.ask("get-status")["halted"], 90, "the halt")
        until(lambda: not site.run("cluster", "restore", check=False).returncode, 90, "the restore", 1)
    site.settle(90)
    site.run("send", site.write("east", 2, 500), "--tap", "east")
    site.run("publish", DAY)
    say(f"it serves {site.read()[0]}; health gives {site.run('health', check=False).returncode}")
    time.sleep(2)
    for node in site.control:
        node.kill()
    start = a.log.stat().st_size
    a.start()
    b.start()
    say(f"two control nodes restart on sound disks, and {c.id} stays off")

    def serves():
        return site.call(a, "list-days", timeout_s=2)[0] == 200

    def refusals():  # One is logged every 10 s.
        return a.log.read_bytes()[start:].count(b"neither old nor empty")

    until(lambda: serves() or refusals() >= 3, 120, "the catalog or its refusal", 1)
    if serves():
        return False, "the majority went on"
    return True, "the catalog still waits for folders that are neither old nor empty"


main(script)
