"""H24: an outdated sign-off or `publish` is repeated on the day's next life. Needs what lib.py needs.

East's `send --done` has its file acknowledged, and its link fails during the sign-off. The operator
publishes and deletes the day, and west sends it anew. East's link heals. With --control it heals before the
deletion. A `publish` whose link fails meanwhile does the same to a second day.
"""

import time

from lib import CONTROL, DAY, Site, main, say, until
from link import Link

OTHER = "2020-03-03"


def script(folder):
    site = Site(folder, nodes=3)
    node, tap = site.coordinator(), site.machine()
    site.run("tap", "add", "east", "west")
    site.run("send", site.write("west", 2, 2000), site.write("west", 4, 4000, OTHER))

    def keeps_sign_off_waiting():
        """Another upload of east's seems to be under way. This only times the fault."""
        assert site.call(node, "open-upload", tap="east", runs=[2])[0] == 200
        return site.ask("get-day", day=DAY)["receipts"] == 2

    keeps_sign_off_waiting()
    sending = site.spawn("send", site.write("east", 1, 1000), "--done", DAY, on=tap)
    until(keeps_sign_off_waiting, 30, "east's file")
    until(lambda: not keeps_sign_off_waiting(), 4, every_s=1)
    site.cut([tap], site.nodes)
    link = Link(node)
    publishing = site.spawn("publish", OTHER, store=site.client_file([link]))
    assert link.failed.wait(20) and sending.poll() is None

    def heal():
        site.heal()
        link.heal()
        sending.wait(60)
        publishing.wait(60)

    if CONTROL:
        heal()
    for day in DAY, OTHER:
        site.run("rebuild", day)
        site.run("delete", day)
    site.run("send", site.write("west", 3, 3000), "--done", DAY)
    site.run("send", site.write("west", 5, 5000, OTHER))
    say("both days are deleted, and have a new file of west's")
    heal()
    time.sleep(3)
    day, other = (site.ask("get-day", day=name) for name in (DAY, OTHER))
    return bool(day["version"] or other["version"]), (
        f"expected both new days to wait. `send --done` gave {sending.returncode}, {DAY} is signed off by "
        f"{day['signed_off']}, and a reader gets {site.read()}. `publish` gave {publishing.returncode}, "
        f"and {OTHER} is at version {other['version']}"
    )


main(script)
