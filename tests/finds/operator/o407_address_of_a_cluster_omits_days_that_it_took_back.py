"""A second cluster takes a day back, adds another, and archives all. `ARCHIVE#CLUSTER` lacks the first.

So a third cluster that takes `all` of that cluster's days gets one of two, with status 0.
With --control, the first day gains a file in the second cluster.
"""

from lib import CONTROL, DAY, Captures, main, publish_whole, show, single_server

NEXT_DAY = "2026-12-02"


def case(root):
    captures, archive = Captures(root / "captures"), root / "offsite"
    publish_whole(first := single_server(root), captures)
    first.must("archive", "all", "--to", archive)
    first.stop()
    (second := single_server(root, "b")).must("archive", "all", "--from", archive)
    second.must("tap", "add", "east", "west")
    if CONTROL:
        publish_whole(second, captures, tap="west")
    publish_whole(second, captures, NEXT_DAY)
    show(second, "archive", "all", "--to", archive, "--check")
    second.stop()
    [entry] = (archive / "versions").glob(f"{NEXT_DAY}_*")
    cluster = entry.name.split("_")[1].partition("-")[0]
    done = show(third := single_server(root, "c"), "archive", "all", "--from", f"{archive}#{cluster}")
    days = sorted(third.days())
    return not done.returncode and days != [DAY, NEXT_DAY], f"expected {DAY} and {NEXT_DAY}, got {days}"


main(case)
