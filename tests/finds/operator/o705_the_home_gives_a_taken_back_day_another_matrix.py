"""O705: a day from a second archive is entered in the home with another matrix of as many packets.

In the control, the two matrices differ by one in their totals.
"""

import shutil

from lib import CONTROL, DAY, Site, capture, run


def case(folder):
    site, home, second = Site(folder), folder / "home", folder / "second"

    def publish(number, packets, archive):
        site.publish(capture(folder / "east" / f"{number}.pcap", packets, since_s=600 * number, lasts_s=600))
        site.ok("archive", "all", "--to", archive)

    publish(0, 300, home)
    site.stop()
    shutil.copytree(site.disk(), folder / "image")
    site.start()
    publish(1, 300, second)
    site.stop()
    shutil.rmtree(site.disk())
    (folder / "image").rename(site.disk())
    site.start()
    publish(2, 300 + CONTROL, home)
    site.ok("delete", DAY)
    site.ok("archive", DAY, "--from", second)
    site.show("archive", "all", "--to", home, "--check")
    cells = site.ok("export", DAY).stdout
    lives = {path.name.split("_")[1] for path in home.glob("versions/*")}
    has_it = any(site.ok("export", DAY, store=f"{home}#{life}").stdout == cells for life in lives)
    return not has_it, "the cluster's cells in a life of the home", "those" if has_it else "only others"


run(case)
