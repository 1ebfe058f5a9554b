"""A withdrawal is archived, the site goes back to older disks, and its next run lifts the archive's caveat.

With --control, the site restarts with its own disks.
"""

from lib import CONTROL, DAY, Captures, Trouble, main, publish_whole, show, single_server

CAVEAT = "no sign-off from east"


def case(root):
    site, archive = single_server(root), root / "offsite"
    publish_whole(site, Captures(root / "taps"))
    site.stop()
    site.image([0], "old")
    site.start()
    site.wait()
    site.must("tap", "withdraw", "east", DAY)
    site.must("archive", "all", "--to", archive)
    if CAVEAT not in site.must("top", DAY, store=archive).stderr:
        raise Trouble("the withdrawal didn't reach the archive")
    site.stop()
    if not CONTROL:
        site.roll_back([0], "old")
    site.start()
    site.wait()
    show(site, "archive", "all", "--from", archive)
    show(site, "archive", "all", "--to", archive)
    said = site.must("top", DAY, store=archive).stderr.strip()
    return CAVEAT not in said, f"expected {CAVEAT!r} from the archive, got {said or 'no caveat'!r}"


main(case)
