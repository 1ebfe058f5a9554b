"""O40: `tap add` with several names can publish a day that one of those taps has yet to send. Needs etcd.

No tap is listed, and 39 of 40 have signed a day off. One command lists all 40. They are listed one by one,
so for a moment every listed tap has signed off. With --control the tap that is still sending is named
first.
"""

from lib import CONTROL, Captures, Site, Trouble, main, say, until

DAY, DONE, LATE = "2026-03-02", [f"tap{number:02}" for number in range(39)], "west"


def case(root):
    site, captures = Site(root, 3).up(), Captures(root / "in")
    site.must("send", captures.make(DAY, tap=DONE[0]), captures.make(DAY, tap=LATE))
    for tap in DONE:
        site.call("sign-off", {"tap": tap, "day": DAY})
    if len((day := site.days()[DAY])["signed_off"]) != len(DONE) or day["version"]:
        raise Trouble(f"the day is {day}")
    site.must("tap", "add", *([LATE, *DONE] if CONTROL else [*DONE, LATE]))
    version = until(lambda: site.days()[DAY]["version"], 10)
    if version:
        say("readers are told:", repr(site.cells(DAY)[1]))
    return version, f"expected the day to wait for {LATE}; it is {'published' if version else 'waiting'}"


main(case)
