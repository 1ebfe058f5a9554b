"""O38: after a gap in the journal, a restore throws away a whole published matrix. Needs etcd.

The catalog is lost, and so is the one batch of the journal that has a day's second receipt. The batch that
published the day is there, and so are its manifest, tiles and captures. With --control the lost batch has
only a token.
"""

import re
import time

from lib import CONTROL, Captures, Site, Trouble, main, say, until

DAY = "2026-03-02"


def case(root):
    site, captures = Site(root, 3, settings=["audit_every_s=1"]).up(), Captures(root / "in")

    def journal():
        return {path.name for node in site.nodes for path in site.blobs(node, "/journal/")}

    def written_by(*words):
        before = journal()
        site.must(*words)
        return journal() - before

    site.must("send", captures.make(DAY))
    token = written_by("token", "create", "ana", "--role", "read")
    receipt = written_by("send", captures.make(DAY))
    site.must("send", *captures.many(DAY, 3))
    site.must("publish", DAY)
    time.sleep(1)
    site.stop()
    if not (lost := token if CONTROL else receipt):
        raise Trouble("no batch was written")
    for path in (path for node in site.nodes for path in site.blobs(node, "/journal/") if path.name in lost):
        path.unlink()
    site.wipe(site.controls, "etcd")
    site.start()
    until(lambda: "backwards" in site.halted(), 60, "the halt")
    site.wait()
    done = site.run("cluster", "restore")
    say("restore:", done.returncode, done.stderr.strip())
    if advised := done.returncode and re.search(r"--without (\d+)", done.stderr):
        say("with that:", site.must("cluster", "restore", "--without", advised[1]).stderr.strip())
    kept = site.cells(DAY)[0] == captures.truth[DAY]
    site.must("publish", DAY)
    cells, version = site.cells(DAY)[0], site.days()[DAY]["version"]
    return not kept, (
        f"expected version 1, with {captures.total(DAY)} packets; it is {'back' if kept else 'gone'}, "
        "and `publish` "
        f"gives version {version}, with {sum(cells.values())}"
    )


main(case)
