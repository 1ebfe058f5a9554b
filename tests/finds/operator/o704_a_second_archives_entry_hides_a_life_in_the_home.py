"""O704: after the site has gone back, a day from a second archive hides the home's life with more packets.

In the control, the day is taken back from the home.
"""

import re
import shutil

from lib import CONTROL, DAY, Site, capture, need, run, said


def case(folder):
    site, home, second = Site(folder, keep_days=1), folder / "home", folder / "second"

    def publish(number, packets):
        site.publish(capture(folder / "east" / f"{number}.pcap", packets, since_s=600 * number, lasts_s=600))

    publish(0, 300)
    site.ok("archive", "all", "--to", home)
    site.stop()
    shutil.copytree(site.disk(), folder / "image")
    site.start()
    publish(3, 5000)
    site.ok("archive", "all", "--to", home)
    site.stop()
    shutil.rmtree(site.disk())
    (folder / "image").rename(site.disk())
    site.start()
    publish(1, 300)
    publish(2, 300)
    site.ok("archive", "all", "--to", second)
    site.expire(home)
    before = site.show("days", store=home)
    need("5,300" in before.stdout, said(before))
    branch = re.search(r"#\S+\.1", before.stderr)[0]
    site.ok("archive", DAY, "--from", f"{home}{branch}" if CONTROL else second)
    site.ok("archive", "all", "--to", home)
    after = site.show("days", store=home)
    return "5,300" not in after.stdout + after.stderr, "5,300 packets, or a caveat with them", said(after)


run(case)
