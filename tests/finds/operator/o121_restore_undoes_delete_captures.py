"""O121: a restore undoes `delete --captures`, if the old catalog has replaced the day's version.

Needs etcd. With --control the old catalog still keeps the first version at the restore.
"""

import two_histories as two
from lib import CONTROL, Captures, main, say, until

DAY = "2026-03-02"


def case(root):
    site, captures = (
        two.begin(root, f"keep_versions_s={3600 if CONTROL else 2}", "give_up_node_s=3"),
        Captures(root / "in"),
    )

    def is_kept():
        return bool(until(lambda: site.call("list-receipts", {"day": DAY}), 30, "the receipts")[0]["stored"])

    site.must("send", captures.make(DAY))
    site.must("publish", DAY)
    two.true_history(site)
    say(site.must("delete", DAY, "--captures", seconds=60).stdout.strip())
    two.side_history(site)
    site.must("send", captures.make(DAY, start_s=9000))
    site.must("publish", DAY)
    if not CONTROL:
        until(lambda: site.cells(DAY, "--version", 1)[0] is None, 60, "the first version to expire")
    two.restore(site)
    site.must("publish", DAY)
    say(site.run("delete", DAY, "--captures", "--dry-run").stdout.strip(), site.health())
    return (
        is_kept(),
        f"expected the first capture to stay deleted, and it is {'kept' if is_kept() else 'gone'}",
    )


main(case)
