"""R50: `hunt --tap east` says that nothing stands out on a day when east was dead.

East has 1,000 packets an hour on one day. On the next it has none, and signs off with nothing to send, while
west goes on. The control leaves `--tap` out.
"""

from lib import CONTROL, at, cluster, main, write

BEFORE, DAY = "2026-03-09", "2026-03-10"


def case(folder):
    for tap, day in ("east", BEFORE), ("west", BEFORE), ("west", DAY):
        write(
            folder / "in" / tap / f"{day}.pcap",
            ((at(day, 0, n * 3.6), f"10.0.{ord(tap[0])}.{n % 50}", "10.1.0.1") for n in range(24_000)),
        )
    with cluster(folder) as site:
        site.run("tap", "add", "east", "west")
        site.run("send", folder / "in", "--done", BEFORE, "--done", DAY)
        site.run("publish", f"{BEFORE}..{DAY}")
        found = site.ask("hunt", DAY, *() if CONTROL else ("--tap", "east"))
    quiet = [one["address"] for one in found if one["kind"] == "quiet-tap"]
    return quiet == ["east"], f"east saw nothing all day, and the quiet taps are {quiet}"


main(case)
