"""A site of five nodes whose catalog goes backwards, serves for a while, and is restored."""

import os
import time

from lib import Site, say, until

ROLLED_BACK, STOPPED, ADDED = [0, 1], 2, [3, 4]


def begin(root, *settings):
    site = Site(root, 5, settings=["audit_every_s=1", *settings])
    site.start(site.controls)
    site.founding.wait()
    site.wait()
    return site


def true_history(site):
    """Take images of two control nodes, add two workers, and stop the third control node."""
    site.stop()
    site.image(ROLLED_BACK, "image")
    site.up().stop([STOPPED])
    until(lambda: site.id(STOPPED) in site.status().get("roster", {}).get("down", ()), 60, "its absence")
    time.sleep(2)


def side_history(site):
    site.stop()
    site.roll_back(ROLLED_BACK, "image")
    site.start(site.controls)
    until(site.serving, 90, "the old catalog to serve")


def wait_for_removal(site, folder):
    """Wait until the control nodes have deleted the files of one folder of blobs."""

    def is_gone():
        return not any(
            files for n in site.controls for *_, files in os.walk(site.folder(n) / "blobs" / folder)
        )

    until(is_gone, 120, f"the removal of {folder}")


def restore(site):
    site.start(ADDED)
    until(site.halted, 90, "the halt")
    site.wait()
    done = site.run("cluster", "restore")
    say(done.stderr.strip())
    return done
