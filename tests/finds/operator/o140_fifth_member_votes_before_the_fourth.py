"""O140: after a power cut in a grow, three of four members don't start the catalog.

Of the two new control nodes, only the second has been started, so four members vote. Every machine loses
power, and one of the first three stays off. With --control, it is the first new one that has been started.
"""

import shutil
import time

from lib import CONTROL, Site, main, until

BACK, NEW = [0, 1, 3, 4], [5, 6]
PATIENCE_S = 120 if CONTROL else 45


def case(root):
    site, added = Site(root, 5).up(), [NEW[0] if CONTROL else NEW[1]]
    before = shutil.copy(site.dir / "cluster.toml", site.dir / "before.toml")
    site.must("cluster", "grow", "--dir", site.dir, "--control", ",".join(map(site.host, NEW)))
    site.start(added)
    site.wait(added)
    time.sleep(5)
    site.stop(kill=True)
    site.start(BACK, config=before)
    site.start(added)
    serves = until(site.serving, PATIENCE_S)
    return not serves, f"with three of its four members back, the catalog serves: {bool(serves)}"


main(case)
