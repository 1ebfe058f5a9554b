"""O528: a site goes back to when a day had expired. It comes back without a later life's withdrawal.

In the control, the withdrawal is made while the day has expired, with no take-back before it.
"""

import shutil

from lib import CONTROL, DAY, Site, capture, run

CAVEAT = "no sign-off from east"


def case(folder):
    site, archive = Site(folder, keep_days=1), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.expire(archive)
    life = next((archive / "versions").iterdir()).name.split("_")[1]
    site.stop()
    shutil.copytree(site.disk(), folder / "image")
    site.start()
    if not CONTROL:
        site.ok("archive", DAY, "--from", archive)
    site.ok("tap", "withdraw", "east", DAY)
    site.ok("archive", "all", "--to", archive)
    site.stop()
    shutil.rmtree(site.disk())
    (folder / "image").rename(site.disk())
    site.start()
    site.ok("send", "--tap", "west", "--done", DAY)
    site.ok("archive", "all", "--to", archive)
    site.ok("archive", DAY, "--from", f"{archive}#{life}")
    told = [site.ok("top", DAY, store=store).stderr.strip() for store in (None, archive)]
    return not all(CAVEAT in one for one in told), f"{CAVEAT!r} from the cluster and the archive", told


run(case)
