"""O50: after `restore --without`, a migrated day's matrix is deleted, though it was to stay.

Three published days of 0.4.0, whose captures are gone, are migrated. The catalog is lost, and so are the
parts of the journal that name one of them. The refusal says that this day's data stays on the disks. With
--control this release published the days itself. Needs etcd, HYPERSUM_OLD.
"""

import time

import zstandard
from lib import CONTROL, Captures, Site, Trouble, main, say, until

DAYS, LOST = [f"2026-03-0{number}" for number in range(1, 4)], "2026-03-02"


def names_the_day(path):
    data = path.read_bytes()
    return LOST.encode() in zstandard.ZstdDecompressor().decompressobj().decompress(
        data[data.find(b"\x28\xb5\x2f\xfd") :]
    )


def case(root):
    site, captures = Site(root, 3, old=not CONTROL, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    for day in DAYS:
        site.must("send", captures.make(day))
        site.must("publish", day)
        until(lambda day=day: not site.run("delete", day, "--captures").returncode, 60, "the deletion")
    site.stop()
    site.upgrade()
    site.start()
    until(site.serving, 90, "the migration's end")
    site.must("tap", "add", "east")
    time.sleep(8)
    site.stop()
    site.wipe(site.controls, "etcd")
    for path in [path for node in site.nodes for path in site.blobs(node, ".batch-")]:
        if names_the_day(path):
            path.unlink()

    def tiles():
        return [path for node in site.nodes for path in site.blobs(node, f"/{LOST}/") if ".tile" in path.name]

    before = len(tiles())
    site.start()
    until(lambda: "backwards" in site.halted(), 60, "the halt")
    say("restore:", refusal := site.run("cluster", "restore").stderr.strip())
    if f"{LOST} with no record: their data stays on the disks" not in refusal:
        raise Trouble("the day has a record")
    say("restore --without 1:", site.must("cluster", "restore", "--without", 1).stderr.strip())
    until(lambda: not tiles(), 25)
    say("health:", *site.health())
    return len(
        tiles()
    ) < before, f"expected the day's {before} files of tiles to stay, and {len(tiles())} did"


main(case)
