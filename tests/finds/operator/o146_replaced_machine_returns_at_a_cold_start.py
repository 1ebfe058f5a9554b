"""O146: a control machine that was replaced counts towards a cold start, and the catalog goes backwards.

A control machine is replaced at a new address, and the others still have the old file. One of them is off
while a file is sent. After a power cut, that one and the replaced machine start, together with every
worker. With --control, the replacement has the old address, and the old disk returns in its place.
"""

import re
import shutil
import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, WORKERS, REPLACED = "2026-03-02", [3, 4], 2
NEW = REPLACED if CONTROL else 8


def case(root):
    site, captures = Site(root, 5).up(), Captures(root / "in")
    new, old, same_id = site.dir / "cluster.toml", root / "site" / "old.toml", ["--id", site.id(REPLACED)]
    shutil.copy(new, old)
    time.sleep(3)
    site.stop([REPLACED], kill=True)
    site.image([REPLACED], "old")
    site.wipe([REPLACED])
    address = rf'(?<=address = "){re.escape(site.id(REPLACED))}'
    new.write_text(re.sub(address, site.id(NEW), new.read_text()))
    site.start([NEW], more=same_id)
    site.wait([REPLACED])
    site.must("send", captures.make(DAY))
    time.sleep(8)  # For the folders to record the new list.
    site.stop([1], kill=True)
    site.must("send", captures.make(DAY))
    time.sleep(2)
    site.stop(kill=True)
    site.roll_back([REPLACED], "old")
    site.start([1, REPLACED, *WORKERS], config=old)
    halted = until(site.halted, 35)
    say(site.log(1).splitlines()[-1])
    return halted, halted or "the two wait for the others"


main(case)
