"""T46: a tap is credited with another's packets if their files begin alike, and its own was sent while short.

Two taps' files have 1,000 packets each, of which the first 50 are the same, so both count in full. East sends
its file when it has those 50, as a watcher does, and again after west. The control leaves the early copy out.
"""

from lib import CONTROL, DAY, YESTERDAY_S, main, packets, write


def case(bench):
    bench.cluster()
    shared = packets(1, 50)
    if not CONTROL:
        bench.run("send", write(bench.dir / "east/a.pcap", shared), check=True)
    for tag, tap in enumerate(("west", "east"), 2):
        bench.run(
            "send",
            write(bench.dir / tap / "a.pcap", shared, packets(tag, 950, YESTERDAY_S + 3601)),
            check=True,
        )
    bench.run("publish", DAY, check=True)
    got = {}
    for tap in "east", "west":
        lines = bench.run(
            "export", DAY, "--tap", tap, "--format", "csv", "--out", "-", check=True
        ).stdout.split()
        got[tap] = sum(int(line.rpartition(",")[2]) for line in lines[1:])
    return got == {"east": 1000, "west": 1000}, f"each tap captured 1000 packets, and --tap gives {got}"


main(case)
