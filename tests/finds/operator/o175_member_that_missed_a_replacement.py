"""O175: after a power cut, a control node that missed a replacement makes no majority with the new machine.

One of five control nodes is off while another is replaced at a new address. The power fails before the new
file has been given out, and three of the five return. With --control, the first was on until the power cut.
"""

import time

from lib import CONTROL, Site, main, until

ABSENT, REPLACED, CURRENT, NEW = 0, 2, 3, 9


def case(root):
    site = Site(root, 5, controls=5).up()
    text, new = (site.dir / "cluster.toml").read_text(), site.dir / "new.toml"
    new.write_text(text.replace(f'address = "{site.id(REPLACED)}"', f'address = "{site.id(NEW)}"'))
    time.sleep(3)
    site.stop([REPLACED] if CONTROL else [REPLACED, ABSENT], kill=True)
    time.sleep(4)
    site.start([NEW], config=new, zone="c")
    site.wait([REPLACED])
    time.sleep(8)
    site.stop(kill=True)
    site.start([ABSENT, CURRENT])
    site.start([NEW], config=new, zone="c")
    serves = bool(until(site.serving, 90))
    return not serves, f"with three of five back for up to 90 s, the cluster serves: {serves}"


main(case)
