"""H28: `send` with a valid token fails on a 403, if it resumes an upload that an old token began.

A tap's token is changed: its `send` is stopped during a large file, the old token is revoked, and the
command is run again with a new one. --control keeps the old token valid. Needs what lib.py needs.
"""

import os
import signal
import time
from pathlib import Path

from lib import CONTROL, DAY, Site, main, say, until

PACKETS = 100_000


def script(folder):
    site = Site(folder, nodes=3)
    for name in "old", "new":
        site.run("token", "create", name, "--role", "tap", "--tap", "east", "--out", folder / f"{name}.toml")
    words = "send", site.write("east", 1, PACKETS, pad=1400).parent
    sender, bookmarks = site.spawn(*words, store=folder / "old.toml"), Path(os.environ["XDG_CACHE_HOME"])

    def has_bookmark():
        """It runs in short turns, so that the file takes some seconds, as on a slow link."""
        sender.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        sender.send_signal(signal.SIGCONT)
        return [path for path in bookmarks.glob("hypersum/uploads/*") if not path.suffix]

    until(has_bookmark, 60, "an upload that can be resumed", 0.02)
    sender.kill()
    sender.wait()
    assert not site.ask("get-day", day=DAY)["packets"]
    if not CONTROL:
        site.run("token", "revoke", "old")
    say("`send` starts again, with the new token")
    done = site.run(*words, store=folder / "new.toml", check=False)
    packets = site.ask("get-day", day=DAY)["packets"]
    return packets != PACKETS, (
        f"expected {PACKETS} packets; the day has {packets}, and `send` gave "
        f"{done.returncode} {done.stderr!r}"
    )


main(script)
