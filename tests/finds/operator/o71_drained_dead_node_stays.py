"""O71: of two dead machines, the first that is drained stays in `health`, though nothing is lost. Needs etcd.

With --control only one machine dies.
"""

from lib import CONTROL, Captures, Site, main, say, until

DAY = "2026-03-02"


def case(root):
    site = Site(root, 6, settings=["audit_every_s=1"]).up()
    site.must("send", *Captures(root / "in").many(DAY, 20))
    site.must("publish", DAY)
    dead = [4] if CONTROL else [4, 5]
    site.stop(dead, kill=True)
    until(lambda: len(site.status().get("roster", {}).get("down", ())) == len(dead), 60, "their silence")
    for node in dead:
        say(site.must("cluster", "drain", site.id(node)).stderr.strip())
    site.settled()
    until(lambda: "no heartbeat" not in site.health()[1], 20)
    status, text = site.health()
    return "no heartbeat" in text, f"expected no warning of drained nodes; `health` exits {status}: {text}"


main(case)
