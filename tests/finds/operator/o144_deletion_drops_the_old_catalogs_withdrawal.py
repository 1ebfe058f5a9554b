"""O144: if the lost history has deleted a day, a restore drops what the old catalog has said of it since.

The lost history deletes three days, and signs two of them off after they are sent again. The old catalog
deletes two of the three too, withdraws both sign-offs, and publishes the third day.
With --control, the lost history deletes nothing.
"""

import two_histories as two
from lib import CONTROL, Captures, Trouble, main, say, until

DAYS = ONCE, TWICE, PUBLISHED = "2026-03-02", "2026-03-04", "2026-03-06"
NOTE = "may be incomplete"


def case(root):
    site, captures = two.begin(root), Captures(root / "in")
    files = {day: captures.make(day) for day in DAYS}

    def send_and_sign_off(*days):
        site.must("send", *map(files.get, days), *(word for day in days for word in ("--done", day)))
        for day in days:
            site.must("publish", day)

    def faults():
        read = {day: site.cells(day) for day in DAYS}
        found = [f"{day} isn't published" for day in DAYS if read[day][0] is None]
        quiet = (day for day in (ONCE, TWICE) if read[day][0] and NOTE not in read[day][1])
        return found + [f"{day} is read as complete, though its sign-off was withdrawn" for day in quiet]

    site.must("tap", "add", "east")
    send_and_sign_off(*DAYS)
    two.true_history(site)
    if not CONTROL:
        site.must("delete", f"{ONCE}..{PUBLISHED}")
    send_and_sign_off(ONCE, TWICE)
    two.side_history(site)
    site.must("delete", f"{TWICE}..{PUBLISHED}")
    send_and_sign_off(TWICE, PUBLISHED)
    for day in ONCE, TWICE:
        site.must("tap", "withdraw", "east", day)
    if before := faults():
        raise Trouble(f"before the restore: {before}")
    if two.restore(site).returncode:
        raise Trouble("the restore failed")
    until(lambda: not faults(), 10)
    say({day: (one["version"], one["signed_off"]) for day, one in site.days().items()})
    found = faults()
    return found, "; ".join(found) or "both withdrawals and the publication stand"


main(case)
