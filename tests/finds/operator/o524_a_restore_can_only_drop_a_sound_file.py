"""O524: a restore can't be told that two taps are separate, so it ends only by dropping an acknowledged file.

The other tap's capture has expired in the other history. In the control, it is kept.
"""

import shutil

from lib import CONTROL, DAY, Site, capture, need, run, until


def case(folder):
    site = Site(folder, 7, data_stripes=1)
    site.stop()
    for node in 0, 1:
        shutil.copytree(site.disk(node), folder / f"image{node}")
    site.start(0, 1, 5, 6)
    site.publish(capture(folder / "east" / "1.pcap", 20_000, lasts_s=3600))
    if not CONTROL:
        site.ok("delete", DAY, "--captures")
    site.stop()
    for node in 0, 1:
        shutil.rmtree(site.disk(node))
        (folder / f"image{node}").rename(site.disk(node))
    site.start(*range(5))
    site.ok("send", capture(folder / "west" / "1.pcap", 500, since_s=100, lasts_s=4), "--remove-sent")
    site.launch([5, 6])
    need(until(lambda: "cluster restore" in site("health").stdout, 60), "the cluster did not halt")
    need(until(lambda: "down" not in site("status").stdout, 60), "the nodes did not come up")
    if site.show("cluster", "restore").returncode:
        site.show("tap", "add", "east", "west", seconds=5)
        site.ok("cluster", "restore", "--without", 1)
    site.ok("publish", DAY)
    return (came := site.total()) != 20_500, "20,500 packets", f"{came:,}"


run(case)
