"""R46: appends of another day cut a live file into parts, which `--window` reads in any order.

In the control every append is of the same day. It takes about 40 s.
"""

import json
import subprocess

from lib import CONTROL, DAY, HEADER, HYPERSUM, at, background, cluster, main, record, wait_until

PACKETS = 120  # In each append.


def case(folder):
    (spool := folder / "spool").mkdir()
    days = [DAY if CONTROL or not number % 2 else "2026-03-11" for number in range(9)]
    with cluster(folder) as own, (spool / "a.pcap").open("wb", buffering=0) as file:

        def packets(day):
            done = own.run("manifest", day, "--so-far", "--json", check=False)
            return 0 if done.returncode else json.loads(done.stdout)["packets"]

        words = "send", spool, "--watch", "--tap", "east", "--store", own.client
        with background(HYPERSUM, *words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            file.write(HEADER)
            for number, day in enumerate(days):
                seconds = range(number * PACKETS, (number + 1) * PACKETS)
                file.write(b"".join(record(at(day, 3, second), "10.0.0.1", "10.0.0.2") for second in seconds))
                due = PACKETS * days[: number + 1].count(day)
                wait_until(lambda day=day, due=due: packets(day) == due, 60, "an append wasn't counted")
        firsts = [row["first"][11:19] for row in own.ask("stats", DAY, "--so-far", "--window", PACKETS)]
    return firsts == sorted(firsts), f"the windows begin at {' '.join(firsts)}"


main(case)
