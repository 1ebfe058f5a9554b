"""O141: a restore drops an old catalog's token if the lost history has one of that name.

The lost history makes a tap's token. The old catalog lacks it, so the operator makes it again, and the tap
sends with that. Nothing is revoked. With --control, the second token has another name.
"""

import two_histories as two
from lib import CONTROL, Captures, Trouble, main

DAY = "2026-03-02"


def case(root):
    site, captures = two.begin(root), Captures(root / "in")
    two.true_history(site)
    site.must("token", "create", "east", "--role", "tap", "--out", root / "first.toml")
    two.side_history(site)
    second = root / "second.toml"
    site.must("token", "create", "other" if CONTROL else "east", "--role", "tap", "--out", second)
    site.must("send", captures.make(DAY), store=second)
    if two.restore(site).returncode:
        raise Trouble("the restore failed")
    done = site.run("send", captures.make(DAY), store=second)
    return done.returncode, f"after the restore, `send` exits {done.returncode}: {done.stderr.strip()}"


main(case)
