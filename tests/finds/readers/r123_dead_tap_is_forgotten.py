"""R123: `hunt` is silent on a tap's second dead day. `--control` hunts with `--tap`."""

from lib import CONTROL, ask, at, main, run, write

DAYS = [f"2026-03-0{n}" for n in range(1, 6)]


def case(folder):
    for number, tap in enumerate(("east", "west", "north")):
        for day in DAYS[:3] if tap == "north" else DAYS:
            times = [at(day, hour, 17 * n) for hour in range(24) for n in range(200)]
            write(folder / "in" / tap / f"{day}.pcap", [(t, f"10.{number}.0.1", "192.0.2.1") for t in times])
    run("build", folder / "in", "--out", folder / "store", "--jobs", 1)
    options = ["--store", folder / "store", *["--tap", "north"] * CONTROL]
    quiet = [
        [f["address"] for f in ask("hunt", day, *options) if f["kind"] == "quiet-tap"] for day in DAYS[3:]
    ]
    return quiet == [["north"], ["north"]], f"quiet taps on the first dead day and the second: {quiet}"


main(case)
