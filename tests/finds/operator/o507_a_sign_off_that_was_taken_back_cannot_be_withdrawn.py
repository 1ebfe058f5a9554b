"""O507: a new cluster refuses to withdraw a sign-off that came with a day from the archive.

In the control, the new cluster lists the tap.
"""

from lib import CONTROL, DAY, Site, capture, run, said


def case(folder):
    lost, archive = Site(folder / "lost"), folder / "offsite"
    lost.publish(capture(folder / "east" / "1.pcap"))
    lost.ok("archive", "all", "--to", archive)
    lost.stop()
    site = Site(folder / "new")
    site.ok("archive", "all", "--from", archive)
    if CONTROL:
        site.ok("tap", "add", "east")
    done = site("tap", "withdraw", "east", DAY)
    told, caveat = site.ok("top", DAY).stderr.strip(), "no sign-off from east"
    return caveat not in told, repr(caveat), f"{said(done)!r}, and then {told!r}"


run(case)
