"""R408: `hunt --watch ADDRESS` watches something else if the working folder has a file of that name.

In the control, the file's name ends in `.txt`.
"""

import json
import os

from common import CONTROL, DAY, built, ok, run

WATCHED = "203.0.113.9"


def case(folder):
    store = built(folder, [(second, "10.1.0.1", WATCHED) for second in range(100)])
    # An analyst's note of the hosts that it reached on another day.
    (folder / (WATCHED + ".txt" * CONTROL)).write_text("10.5.0.1\n10.5.0.2\n")
    os.chdir(folder)
    findings = json.loads(ok("hunt", DAY, "--watch", WATCHED, "--json", "--store", store))
    contacts = [one["address"] for one in findings if one["kind"] == "contact"]
    return contacts != [WATCHED], f"a contact with {WATCHED}", contacts


run(case)
