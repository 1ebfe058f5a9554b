"""H25: one `delete` deletes twice if a restore comes before its reply. Needs what lib.py needs.

A `delete` takes effect, and its link fails before the reply. The catalog is lost and restored. The day is
sent anew and published, and the link heals. --control restarts the control nodes with their catalog instead.
"""

import shutil

from lib import CONTROL, DAY, Site, main, say, source, until
from link import Link


def script(folder):
    site = Site(folder, nodes=3)
    site.run("send", site.write("east", 1, 1000))
    site.run("publish", DAY)
    link = Link(site.coordinator(), passes_call=True)
    command = site.spawn("delete", DAY, store=site.client_file([link]))
    until(lambda: not site.ask("get-day", day=DAY)["receipts"], 20, "the deletion")
    for node in site.control:
        node.kill()
    for node in site.control:
        if not CONTROL:
            shutil.rmtree(node.dir / "etcd")
        node.start()
    if not CONTROL:
        until(lambda: "backwards" in site.ask("get-status")["halted"], 20, "the halt")
        site.run("cluster", "restore")
    site.run("send", site.write("east", 2, 2000))
    site.run("publish", DAY)
    expected = {source(2): 2000}
    assert site.read()[0] == expected
    say("the day is sent anew and published")
    assert command.poll() is None, "this took longer than the command waits"
    link.heal()
    out, err = command.communicate(timeout=60)
    found, said = site.read()
    return found != expected, (
        f"expected {expected}; `delete` gave {command.returncode} {(out + err).strip()!r}, "
        f"and a reader gets {found} {said}"
    )


main(script)
