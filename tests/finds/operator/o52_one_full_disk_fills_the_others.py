"""O52: a migration that waits for one full disk fills all the others with garbage.

Three nodes of 0.4.0 hold a small published day, and a larger one whose captures are gone. Two disks are
35% used, and the third 70%. After the migration has waited, the third is given as much room as the others.
With --control it has that from the start. Needs etcd, HYPERSUM_OLD.
"""

from lib import CONTROL, Captures, Site, main, say, until

SMALL, LARGE = "2026-03-01", "2026-03-02"


def case(root):
    site, captures = Site(root, 3, old=True, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    site.must("send", captures.make(SMALL, pad=1000))
    site.must("send", captures.make(LARGE, packets=240_000, start_s=0, span_s=86400, hosts=2**24))
    for day in (SMALL, LARGE):
        site.must("publish", day)
    until(lambda: not site.run("delete", LARGE, "--captures").returncode, 60, "the captures' deletion")

    def used():
        return [report["used_bytes"] for _, report in sorted(site.status().get("reports", {}).items())]

    until(lambda: max(used()) < 1.3 * sum(p.stat().st_size for p in site.blobs(0, ".tile")), 60, "the room")
    size, settings = max(used()), (site.dir / "cluster.toml").read_text()
    roomy, tight = site.dir / "roomy.toml", site.dir / "tight.toml"
    for config, share in ((roomy, 0.35), (tight, 0.35 if CONTROL else 0.7)):
        config.write_text(settings.replace("[settings]", f"[settings]\ndisk_bytes = {int(size / share)}"))
    site.stop()
    site.upgrade()
    site.start([0, 1], config=roomy)
    site.start([2], config=tight)

    def let_go():
        return any("go early" in site.log(node) for node in site.nodes)

    until(lambda: site.serving() or let_go(), 70)
    say("used, in % of a roomy disk:", [round(35 * one / size) for one in used()], site.halted())
    site.stop([2])
    site.start([2], config=roomy)
    ended = until(site.serving, 30)
    say("used, in % of a roomy disk:", [round(35 * one / size) for one in used()], site.halted())
    return not ended or let_go(), (
        f"expected the migration to end, and no capture to go; ended: {bool(ended)}, let go: {let_go()}"
    )


main(case)
