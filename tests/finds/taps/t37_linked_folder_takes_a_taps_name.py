"""T37: a link to a tap's folder takes that tap's packets and sign-off, if its name sorts first.

spool has the folders east and west, and a link `latest` to west. The control names the link `zlatest`.
"""

import json

from lib import CONTROL, DAY, main, packets, write


def case(bench):
    bench.cluster("east", "west")
    for tag, tap in enumerate(("east", "west"), 1):
        write(bench.dir / f"spool/{tap}/a.pcap", packets(tag, 1000))
    (bench.dir / "spool" / ("zlatest" if CONTROL else "latest")).symlink_to("west")
    done = bench.run("send", "spool", "--done", DAY, check=True)
    bench.run("publish", DAY, check=True)
    taps = {tap["tap"]: tap["packets"] for tap in json.loads(bench.run("taps", DAY, "--json").stdout)}
    signed = bench.status()["signed_off"]
    right = taps == {"east": 1000, "west": 1000} and signed == ["east", "west"]
    return (
        right,
        f"the taps are {taps}, {signed} signed off, and a skip was named: {'skipped' in done.stderr}",
    )


main(case)
