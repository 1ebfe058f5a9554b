"""R424: `=inside` reads the path of a URL as a prefix length, unless `://` stands just before the address.

With --control, the URLs begin with `http://`.
"""

import json

from common import CONTROL, DAY, built, ok, run

FEEDS = ["192.0.2.8/2/login.php", "hxxp[://]192[.]0[.]2[.]8/2/login.php"]


def case(folder):
    peers = "192.0.2.8", "198.51.100.1", "203.0.113.1"
    store = built(folder, [(n, "10.0.0.1", peer) for n in range(100) for peer in peers])
    came = []
    for line in ["http://192.0.2.8/2/login.php"] if CONTROL else FEEDS:
        (feed := folder / "feed.txt").write_text(f"{line}\n")
        rows = json.loads(ok("--store", store, "query", DAY, "--dst", f"@{feed}:all=inside", "--json"))
        came.append([row["dst"] for row in rows])
    return any(own != [peers[0]] for own in came), f"only {peers[0]} for each feed", came


run(case)
