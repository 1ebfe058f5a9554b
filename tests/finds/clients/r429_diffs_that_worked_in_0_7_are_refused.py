"""R429: `diff` refuses a tap whose files came after the other version, and says that the day lacks it.

With --control, the tap has a file in the first version too.
"""

import json

from common import CONTROL, DAY, built, command, last_line, ok, pcap, run


def case(folder):
    store = built(folder, [(n, "10.0.0.1", "192.0.2.7") for n in range(100)])
    tap = "east" if CONTROL else "west"
    ok(
        "build",
        pcap(folder / tap / "late.pcap", [(500 + n, "10.0.0.3", "192.0.2.7") for n in range(200)]),
        "--out",
        store,
    )
    ok("--store", store, "query", DAY, "--tap", tap)
    done = command("--store", store, "diff", DAY, "--tap", tap, "--against-version", 1, "--json")
    came = last_line(done) if done.returncode else [row["change"] for row in json.loads(done.stdout)]
    return came != [200], "one link with 200 more packets", came


run(case)
