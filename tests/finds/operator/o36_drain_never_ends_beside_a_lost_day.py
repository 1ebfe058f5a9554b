"""O36: while one old day's manifest is lost, no sound node can be drained. Needs etcd.

Five nodes hold two days. The older has lost every copy of its manifest, and its captures have expired. A
running worker is then drained. With --control the day has lost a tile instead.
"""

from lib import CONTROL, Captures, Site, Trouble, main, say, until

OLD, NEW, NODE = "2026-03-01", "2026-03-02", 4


def case(root):
    site, captures = Site(root, 5, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    for day in OLD, NEW:
        site.must("send", *captures.many(day, 4))
        site.must("publish", day)
    site.must("delete", OLD, "--captures")
    site.stop()
    paths = [path for node in site.nodes for path in site.blobs(node, f"/{OLD}/")]
    if not (lost := [path for path in paths if (".tile" if CONTROL else ".manifest") in path.name]):
        raise Trouble(f"no such blob among {[path.name for path in paths]}")
    for path in lost:
        path.unlink()
    site.up()
    until(lambda: "too few copies" in site.health()[1], 30, "the alarm")
    done = site.run("cluster", "drain", site.id(NODE), "--timeout", 35)
    say("drain:", done.returncode, " | ".join(done.stderr.strip().splitlines()))
    left = len(site.blobs(NODE, f"/{NEW}/"))
    return done.returncode and OLD not in done.stderr, (
        f"expected the drain to end, or to name {OLD}; it exits {done.returncode}, "
        f"with {left} blobs of {NEW} on the node"
    )


main(case)
