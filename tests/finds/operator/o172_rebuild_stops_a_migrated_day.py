"""O172: after the upgrade from 0.4.0, a `rebuild` waits for a capture that isn't lost, and stops its day.

0.4.0 takes a file at 110, 121 and 125 packets. Two of the first 110 are out of order, and after midnight.
After the upgrade, the second day is rebuilt, and then gets the longest again, and another file.
"""

import misdated
from lib import Captures, main, say

DAY, LENGTHS, EARLY = misdated.DAYS[1], (110, 121, 125), (50, 105)


def case(root):
    site = misdated.begin(root)
    files = [misdated.write(root, length, EARLY) for length in LENGTHS]
    for file in files:
        site.must("send", file)
    misdated.published(site)
    misdated.upgrade(site)
    rebuild = site.run("rebuild", DAY, "--timeout", 30)
    say(rebuild.stderr.strip())
    say(site.run("send", files[-1]).stderr.strip())
    site.must("send", Captures(root / "late").make(DAY))
    publish = site.run("publish", DAY, "--timeout", 30)
    say(publish.stderr.strip(), site.health())
    codes = rebuild.returncode, publish.returncode
    return any(codes), f"`rebuild`, and the `publish` of a later file, exit with {codes}"


main(case)
