"""O49: a new `admin_token` in cluster.toml can't restore an emptied catalog, and leaves no admin.

The catalog is lost, and so is site/client.toml. The operator sees the halt, and puts a new token in
cluster.toml as the manual says. With --early that is done before the nodes first start. With --control the
first token isn't lost. Needs etcd.
"""

import re
import sys

from lib import CONTROL, Captures, Site, main, say, until

DAY, NEW = "2026-03-01", "ab" * 32


def case(root):
    site = Site(root, 3).up()
    site.must("send", Captures(root / "in").make(DAY))
    site.stop()
    site.wipe(site.controls, "etcd")
    if "--early" not in sys.argv:
        site.start()
        until(lambda: "backwards" in site.halted(), 60, "the halt")
        site.stop()
    for path in () if CONTROL else (site.dir / "cluster.toml", site.client):
        path.write_text(re.sub(r'(?m)^((admin_)?token) = ".*"', rf'\1 = "{NEW}"', path.read_text()))
    site.start()
    restored = site.run("cluster", "restore")
    say("restore:", restored.returncode, restored.stderr.strip())
    if restored.returncode:
        return True, "expected the new token to restore the catalog, and it isn't taken"
    listed = site.run("token", "list")
    return listed.returncode, f"expected an admin's token that works: {listed.stderr.strip() or 'it does'}"


main(case)
