"""H23: a `delete` that was held up is carried out after a later `publish`. Needs what lib.py needs.

The link fails under a `delete`, and the operator ends the command with Ctrl-C. The day is still there.
A tap sends another file, and `publish` returns 0. Then the link heals. --control never heals it.
"""

import signal

from lib import CONTROL, DAY, Site, main, say, source, until
from link import Link


def script(folder):
    site = Site(folder, nodes=3)
    site.run("send", site.write("east", 1, 1000))
    site.run("publish", DAY)
    link = Link(site.coordinator())
    command = site.spawn("delete", DAY, store=site.client_file([link]))
    assert link.failed.wait(20)
    until(lambda: command.poll() is not None, 1)
    command.send_signal(signal.SIGINT)
    command.communicate(timeout=10)
    say(f"`delete` has ended with {command.returncode}")
    site.run("send", site.write("east", 2, 2000))
    site.run("publish", DAY)
    expected = {source(1): 1000, source(2): 2000}
    assert site.read()[0] == expected
    say("a second file is acknowledged, and `publish` has returned 0")
    if not CONTROL:
        link.heal()
    until(lambda: not site.ask("get-day", day=DAY)["receipts"], 5)
    found, said = site.read()
    return found != expected, f"expected {expected}; a reader gets {found} {said}"


main(script)
