"""A day is published without the listed tap west, which is dead, and its readers are told.

West is later retired. The same packets then read as a whole day in the next version.
With --control, west stays listed.
"""

from lib import CONTROL, DAY, Captures, Trouble, main, publish_whole, single_server


def case(root):
    site = single_server(root)
    site.must("tap", "add", "east", "west")
    publish_whole(site, Captures(root / "captures"))
    if not CONTROL:
        site.must("tap", "retire", "west")
    before, warning = site.cells(DAY)
    site.must("rebuild", DAY)
    after, said = site.cells(DAY)
    if "west" not in warning or before != after:
        raise Trouble("the first version doesn't name west, or has other cells")
    return "west" not in said, f"expected {warning!r} for the same cells, got {said!r}"


main(case)
