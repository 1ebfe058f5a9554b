"""R401: in a table of groups, a wide range takes the packets of the narrow prefixes inside it.

In the control, the wide entries are written as prefixes.
"""

import json

from common import CONTROL, DAY, built, ok, run

RANGES = "10.1.0.1-10.1.255.254,campus\n10.2.0.0-10.2.2.255,clinic\n"
PREFIXES = "10.1.0.0/16,campus\n10.2.0.0/22,clinic\n"
SENT = {"10.1.0.77": 100, "10.1.9.9": 7, "10.2.2.5": 30, "10.2.0.5": 2}
TRUTH = {"lab": 100, "campus": 7, "ward": 30, "clinic": 2}


def case(folder):
    store = built(folder, [(at, src, "192.0.2.1") for src, count in SENT.items() for at in range(count)])
    wide = PREFIXES if CONTROL else RANGES
    (sites := folder / "sites.csv").write_text(f"net,name\n{wide}10.1.0.0/24,lab\n10.2.2.0/24,ward\n")
    rows = json.loads(ok("query", DAY, "--group-src", sites, "--json", "--store", store))
    found = {row["src"]: row["packets"] for row in rows}
    return found != TRUTH, TRUTH, found


run(case)
