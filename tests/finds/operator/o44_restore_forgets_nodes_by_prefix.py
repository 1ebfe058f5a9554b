"""O44: a restore forgets the nodes whose ids begin with that of a node which joined during the halt.

Needs etcd. The workers are w10 to w15. The catalog is lost, and w15 is off. A spare machine, w1, is started
with the rest, and the catalog is restored. With --control the spare is w2.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, OFF, SPARE = "2026-03-02", 8, 9


def case(root):
    site, captures = Site(root, 9, settings=["audit_every_s=1"]), Captures(root / "in")

    def start(nodes):
        for node in nodes:
            name = f"w{node + 7}" if node != SPARE else "w2" if CONTROL else "w1"
            site.start([node], more=[] if node in site.controls else ["--id", name])
        until(lambda: len(site.status().get("reports", ())) == len(nodes), 90, "the nodes")

    start(site.nodes)
    site.must("send", *captures.many(DAY, 12))
    site.must("publish", DAY)
    site.stop()
    site.wipe(site.controls, "etcd")
    start([*site.nodes[:OFF], SPARE])
    until(site.halted, 30, "the halt")
    say("restore:", site.must("cluster", "restore").stderr.strip())
    say("members:", *sorted(member["id"] for member in site.status()["roster"]["members"]))
    time.sleep(10)
    members = sorted(member["id"] for member in site.status()["roster"]["members"])
    say("the day is exact:", site.cells(DAY)[0] == captures.truth[DAY])
    return "w15" not in members, f"expected w15 to be missed; `health` says {site.health()}, of {members}"


main(case)
