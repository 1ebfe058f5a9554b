"""T143: a link to the newest file holds every tap's sign-offs once `--remove-sent` has removed that file.

West's files have Snort's names, and `latest` leads to the newest. With --control they end in .pcap.
"""

from lib import CONTROL, TODAY, TODAY_S, YESTERDAY_S, main, packets, until, write


def case(bench):
    bench.cluster("east", "west")
    spool, suffix = bench.folder("spool"), ".pcap" if CONTROL else ""
    write(spool / "east/a.pcap", packets(1, 500))
    write(spool / f"west/snort.log.{YESTERDAY_S}{suffix}", packets(2, 500))
    newest = write(spool / f"west/snort.log.{TODAY_S}{suffix}", packets(3, 500, TODAY_S))
    write(spool / "east/b.pcap", packets(4, 500, TODAY_S))
    (spool / "west/latest").symlink_to(newest.name)
    watcher = bench.watch("--remove-sent", spool)
    bench.await_packets(1000)
    bench.await_packets(1000, TODAY)
    until(lambda: len(bench.status()["signed_off"]) == 2, 20, 0.5)
    signed = bench.status()["signed_off"]
    return len(signed) == 2, (
        f"with every file sent, the day is signed off by {signed}. "
        f"The watcher said {watcher.said().splitlines()[-1:]}"
    )


main(case)
