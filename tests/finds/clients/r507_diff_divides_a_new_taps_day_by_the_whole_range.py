"""R507: a tap came a day ago, and its link is steady. `diff --tap --against 3d` shows it as tripled.

With --control, the tap was there on all the days.
"""

import json

from common import CONTROL, DAY, new_tap, ok, run


def case(folder):
    store = new_tap(folder, "2027-01-02" if CONTROL else "2027-01-04")
    rows = json.loads(ok("--store", store, "diff", DAY, "--tap", "west", "--against", "3d", "--json"))
    is_told = not rows or any("west" in one["text"] for one in rows[0].get("caveats", ()))
    return not is_told, "no change, or a caveat that names the tap", rows


run(case)
