"""R124: a watched file whose first append crosses midnight counts twice. `--control`: a later one does."""

import subprocess

from lib import CONTROL, DAY, HEADER, HYPERSUM, at, background, cluster, main, record, wait_until

NEXT = "2026-03-11"


def case(folder):
    records = [record(at(NEXT, 0, (n - 1000) / 10), "10.0.0.1", "192.0.2.1") for n in range(2000)]
    cut = 500 if CONTROL else 1500
    (spool := folder / "spool").mkdir()
    with cluster(folder) as site, (spool / "a.pcap").open("wb", buffering=0) as file:

        def acknowledged():
            return sum(day["packets"] for day in site.ask("status")["days"])

        file.write(HEADER + b"".join(records[:cut]))
        words = "send", spool, "--watch", "--tap", "east", "--store", site.client
        with background(HYPERSUM, *words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            wait_until(lambda: acknowledged() == cut, 120, "no first append")
            file.write(b"".join(records[cut:]))
            wait_until(lambda: acknowledged() == len(records), 120, "no second append")
        for day in DAY, NEXT:
            site.run("publish", day)
        files = [report["files"] for report in site.ask("taps", f"{DAY}..{NEXT}")]
    return files == [1, 0], f"one file came in appends, and its two days have {files} files"


main(case)
