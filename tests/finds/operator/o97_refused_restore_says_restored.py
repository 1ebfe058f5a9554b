"""O97: `cluster restore` with a token that may only read prints "Restored", and exits 0.

Needs etcd. With --control the command has the admin's token.
"""

import time

from lib import CONTROL, Captures, Site, main, until


def case(root):
    site, captures = Site(root, 3).up(), Captures(root / "in")
    site.must("token", "create", "ana", "--role", "read", "--out", reader := root / "ana.toml")
    site.stop()
    site.image(site.controls, "image", "etcd")
    site.up().must("send", captures.make("2026-03-02"))
    time.sleep(1)
    site.stop()
    site.roll_back(site.controls, "image", "etcd")
    site.up()
    until(site.halted, 90, "the halt")
    done = site.run("cluster", "restore", store=None if CONTROL else reader)
    serves = bool(until(site.serving, 10))
    line = f"exit status {done.returncode}, {done.stderr.strip()!r}; the cluster serves: {serves}"
    return not done.returncode and not serves, line


main(case)
