"""A site of six nodes whose catalog goes backwards, serves for a while, and is restored.

The histories part while the site is stopped, so they share the whole of their last common term.
"""

from lib import Site, say, until

ROLLED_BACK, ADDED = [0, 1], [3, 4, 5]


def begin(root, *settings):
    site = Site(root, 6, settings=["audit_every_s=1", *settings])
    site.start(site.controls)
    site.founding.wait()
    site.wait()
    return site


def true_history(site):
    """Take images of two control nodes, and go on with three workers and without the third."""
    site.stop()
    site.image(ROLLED_BACK, "image")
    site.start(ROLLED_BACK + ADDED)
    until(site.serving, 150, "the cluster to serve")
    site.wait()


def side_history(site):
    site.stop()
    site.roll_back(ROLLED_BACK, "image")
    site.start(site.controls)
    until(site.serving, 90, "the old catalog to serve")


def restore(site):
    site.start(ADDED)
    until(site.halted, 90, "the halt")
    site.wait()
    say(site.must("cluster", "restore").stderr.strip())
