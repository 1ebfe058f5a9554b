"""R502: in the cell `10.1.0.0/16 / 2001:db8:1::/48`, `=inside` selects only 10.1.0.0 of the first prefix.

With --control, the word `and` stands between them.
"""

import json

from common import CONTROL, DAY, built, ok, run


def case(folder):
    store = built(folder, [(5, "10.1.2.3", "10.0.0.2")] * 100 + [(9, "2001:db8:1::1", "2001:db8::2")])
    between = "and" if CONTROL else "/"
    (sites := folder / "sites.csv").write_text(
        f"site,nets\nlab,10.1.0.0/16 {between} 2001:db8:1::/48\nhq,10.2.0.0/16\n"
    )
    stats = json.loads(ok("--store", store, "stats", DAY, "--src", f"@{sites}:nets=inside", "--json"))
    return stats["n_packets"] != 101, "101 packets", stats["n_packets"]


run(case)
