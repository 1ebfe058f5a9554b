"""O45: a migration that is short of room deletes the only copies of a published matrix.

Three nodes of 0.4.0 hold a published day whose captures are gone, and a later day that was deleted. The disks
are 70% used, so the matrix can't be copied. The operator raises `disk_bytes`, as `health` advises, and the
migration ends. With --control there is no later day. Needs etcd, HYPERSUM_OLD.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, LATER = "2026-03-01", "2026-03-02"


def case(root):
    site, captures = Site(root, 3, old=True, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    site.must("send", captures.make(DAY, packets=480_000, start_s=0, span_s=86400, hosts=2**24))
    site.must("publish", DAY)
    if not CONTROL:
        site.must("send", captures.make(LATER))
        site.must("publish", LATER)
        site.must("delete", LATER)
    until(lambda: not site.run("delete", DAY, "--captures").returncode, 60, "the captures' deletion")

    def used():
        return max(report["used_bytes"] for report in site.status()["reports"].values())

    def tiles():
        return {path.name: path.stat().st_size for path in site.blobs(0, ".tile")}

    until(lambda: used() < 1.1 * sum(tiles().values()), 60, "the captures to go")
    old, quota, config = tiles(), int(used() / 0.7), site.dir / "cluster.toml"
    site.stop()
    settings = config.read_text()
    config.write_text(settings.replace("[settings]", f"[settings]\ndisk_bytes = {quota}"))
    site.upgrade()
    site.start()
    until(lambda: "are full" in site.halted(), 60, "the migration to wait for room")
    say("health:", *site.health())
    until(lambda: old.keys() - tiles().keys(), 25)
    time.sleep(2)
    say(f"{len(old.keys() - tiles().keys())} of the day's {len(old)} old tiles are deleted;", site.halted())
    site.stop()
    config.write_text(settings)
    site.start()
    until(site.serving, 60, "the migration's end")
    cells, words = site.cells(DAY)
    time.sleep(3)
    say("export:", words[-300:], "; health:", *site.health())
    return cells != captures.truth[DAY], (
        f"expected the day's {captures.total(DAY)} packets; {sum((cells or {}).values())} can be read"
    )


main(case)
