"""An unlisted tap's sign-off is withdrawn. The listed tap's sign-off has the day published all the same.

With --control, both taps are listed.
"""

from lib import CONTROL, DAY, Captures, main, single_server, until


def case(root):
    site, captures = single_server(root), Captures(root / "captures")
    site.must("tap", "add", "east", *["north"] * CONTROL)
    site.must("send", captures.make(DAY, tap="north"), "--tap", "north", "--done", DAY)
    site.must("tap", "withdraw", "north", DAY)
    site.must("send", captures.make(DAY), "--tap", "east", "--done", DAY)
    version = until(lambda: site.days()[DAY]["version"], 8)
    return version, f"expected the day to wait for north, got version {version}"


main(case)
