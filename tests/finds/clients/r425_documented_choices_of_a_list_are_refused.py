"""R425: commands that follow the manual of 0.7.0 on `=skip` and `:all` now fail.

With --control, the feed's URL has a name for its host, and each feed has an address.
"""

import json

from common import CONTROL, DAY, built, command, run

ADDRESS = "198.51.100.1"
MIXED = f"ioc,type\nhttp://{'bad.example' if CONTROL else '192.0.2.7'}/a,url\n{ADDRESS},ip\n"
NAMES = "bad.example\nworse.example\n" + f"{ADDRESS}\n" * CONTROL


def case(folder):
    store = built(folder, [(n, "10.0.0.1", peer) for n in range(100) for peer in (ADDRESS, "192.0.2.7")])
    came = []
    for text, choice in (MIXED, "ioc=skip"), (MIXED, "all"), (NAMES, "1=skip"):
        (feed := folder / "feed.csv").write_text(text)
        done = command("--store", store, "stats", DAY, "--dst", f"@{feed}:{choice}", "--json")
        came.append("refused" if done.returncode else json.loads(done.stdout)["n_packets"])
    expected = [100, 100, 100 * CONTROL]
    return came != expected, expected, came


run(case)
