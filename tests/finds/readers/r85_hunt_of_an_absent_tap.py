"""R85: `hunt --tap` refuses a tap that sent nothing all day, though the hunt of all taps finds it quiet.

With --control the tap dies after the day's first hour.
"""

import json

from lib import CONTROL, DAY, ask, at, main, run, write

BEFORE = "2026-03-09"


def case(folder):
    for number, (tap, hours) in enumerate({"east": int(CONTROL), "west": 24}.items()):
        periods = [*((BEFORE, hour) for hour in range(24)), *((DAY, hour) for hour in range(hours))]
        packets = [
            (at(day, hour, n), f"10.{number}.0.1", "192.0.2.1") for day, hour in periods for n in range(200)
        ]
        write(folder / "in" / tap / "a.pcap", packets)
    run("build", folder / "in", "--out", store := folder / "store", "--jobs", 1)

    def quiet(findings):
        return [found["address"] for found in findings if found["kind"] == "quiet-tap"]

    if quiet(ask("hunt", DAY, "--store", store)) != ["east"]:
        raise RuntimeError("the hunt of all taps misses it")
    done = run("hunt", DAY, "--tap", "east", "--store", store, "--json", check=False)
    if done.returncode:
        return False, done.stderr.strip()
    return (found := quiet(json.loads(done.stdout))) == ["east"], f"quiet taps: {found}"


main(case)
