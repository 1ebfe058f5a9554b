"""O46: one kill in the middle of a migration leaves it without room for good. Needs etcd, HYPERSUM_OLD.

Three nodes of 0.4.0 hold a published day whose captures are gone. Its matrix takes 40% of each disk, so there
is room for one and a half more. The coordinator is killed once, late in the copying, and started again. With
--control it is not killed. With --later there is also a later, deleted day, and O45 then deletes tiles.
"""

import sys

from lib import CONTROL, Captures, Site, Trouble, main, say, until

DAY, LATER = "2026-03-01", "2026-03-02"


def case(root):
    site = Site(root, 3, old=True, settings=["audit_every_s=1", "tile_cells=5000"]).up()
    captures = Captures(root / "in")
    site.must("send", captures.make(DAY, packets=480_000, start_s=0, span_s=86400, hosts=2**24))
    site.must("publish", DAY)
    if "--later" in sys.argv:
        site.must("send", captures.make(LATER))
        site.must("publish", LATER)
        site.must("delete", LATER)
    until(lambda: not site.run("delete", DAY, "--captures").returncode, 60, "the captures' deletion")

    def used():
        return max(report["used_bytes"] for report in site.status()["reports"].values())

    def tiles():
        return {path.name for path in (site.folder(0) / "blobs" / DAY).rglob("*.tile*")}

    until(lambda: used() < 1.1 * sum(p.stat().st_size for p in site.blobs(0, ".tile")), 60, "the room")
    old, quota, config = tiles(), int(used() / 0.4), site.dir / "cluster.toml"
    site.stop()
    settings = config.read_text()
    config.write_text(settings.replace("[settings]", f"[settings]\ndisk_bytes = {quota}"))
    site.upgrade()
    marks = [len(site.log(node)) for node in site.nodes]
    site.start()
    if not CONTROL:
        until(lambda: len(tiles() - old) > 0.7 * len(old), 60, "the copying", every=0.005)
        leaders = [node for node in site.nodes if "coordinating term" in site.log(node)[marks[node] :]]
        site.stop(leaders, kill=True)
        if not old <= tiles():
            raise Trouble("the kill came too late")
        say(f"node {leaders} is killed, with {len(tiles() - old)} of {len(old)} tiles copied")
        site.start(leaders)
    if until(site.serving, 45):
        exact = site.cells(DAY)[0] == captures.truth[DAY]
        return not exact, f"the migration has ended, and the day is {'exact' if exact else 'lost'}"
    return True, (
        f"expected the migration to end; after 45 s, {len(old - tiles())} old tiles are deleted, "
        f"{len(tiles() - old)} copies are kept, and {site.halted()}"
    )


main(case)
