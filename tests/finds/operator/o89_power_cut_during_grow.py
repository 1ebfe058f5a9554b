"""O89: after a power cut between steps 2 and 3 of a grow, a majority of the control nodes doesn't start.

Needs etcd. Two of the first three control nodes stay off. With --all they start too, and the script
measures the delay. With --control the first three have been given the new cluster.toml.
"""

import shutil
import sys
import time

from lib import CONTROL, Site, main, say, until

NEW, WORKER, PATIENCE_S = [3, 4], 5, 55


def case(root):
    site = Site(root, 6)
    site.start([*site.controls, WORKER])
    site.founding.wait()
    site.wait()
    shutil.copytree(site.dir, root / "before")
    site.must("cluster", "grow", "--dir", site.dir, "--control", ",".join(map(site.host, NEW)))
    site.start(NEW)
    site.wait()
    time.sleep(3)
    site.stop(kill=True)
    old = site.controls if "--all" in sys.argv else [0]
    site.start([*old, WORKER], config=None if CONTROL else root / "before" / "cluster.toml")
    site.start(NEW)
    began_s = time.monotonic()
    serves = until(site.serving, PATIENCE_S)
    for node in (*old, *NEW):
        say(node, [line for line in site.log(node).splitlines() if "etcd" in line][-1:])
    waited_s = time.monotonic() - began_s
    return not serves, f"expected the catalog to go on after 15 s; serves: {bool(serves)} at {waited_s:.0f} s"


main(case)
