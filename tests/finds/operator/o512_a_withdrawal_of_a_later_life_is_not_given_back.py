"""O512: after a roll-back, `archive --from` doesn't give back a withdrawal that followed a take-back.

In the control, the day neither expires nor is taken back before the withdrawal.
"""

import shutil

from lib import CONTROL, DAY, Site, capture, need, run


def case(folder):
    site, archive, caveat = Site(folder, keep_days=1), folder / "offsite", "no sign-off from east"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.stop()
    shutil.copytree(site.disk(), folder / "image")
    site.start()
    if not CONTROL:
        site.ok("delete", DAY, "--captures")
        need("expired from" in site.ok("archive", "all", "--to", archive).stdout, "the day didn't expire")
        site.ok("archive", DAY, "--from", archive)
    site.ok("tap", "withdraw", "east", DAY)
    site.ok("archive", "all", "--to", archive)
    site.stop()
    shutil.rmtree(site.disk())
    (folder / "image").rename(site.disk())
    site.start()
    site.show("archive", DAY, "--from", archive)
    site.publish(capture(folder / "west" / "1.pcap"))
    site.ok("archive", "all", "--to", archive)
    told = [site.ok("top", DAY, store=store).stderr.strip() for store in (None, archive)]
    return not all(caveat in one for one in told), f"{caveat!r} from the cluster and the archive", told


run(case)
