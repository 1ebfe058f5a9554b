"""T142: an early copy makes up for the whole file that a deletion took, if the watcher knew only the copy.

The watcher has sent a growing file's first half, and the whole file is sent by hand. The day is deleted, and
only the half is spooled again. With --control the watcher sends the whole file.
"""

from lib import CONTROL, DAY, TODAY, TODAY_S, main, need, packets, until, write


def case(bench):
    bench.cluster("east", "west")
    spool, rows = bench.folder("east"), packets(1, 1000)
    watcher = bench.watch("--remove-sent", spool)

    def spooled(name, part):
        write(bench.dir / name, part).rename(spool / name)
        need(until(lambda: not any(spool.iterdir()), 30), f"{name} wasn't removed")

    spooled("a.pcap", rows[:500])
    if CONTROL:
        spooled("a.pcap", rows)
    else:
        bench.run("send", "--tap", "east", write(bench.dir / "a.pcap", rows), check=True)
    bench.await_packets(1000)
    bench.run("publish", DAY, check=True)
    bench.run("delete", DAY, check=True)
    spooled("a.pcap", rows[:500])
    spooled("c.pcap", packets(3, 500, TODAY_S))
    bench.await_packets(500, TODAY)
    until(lambda: "sign" in watcher.said(), 15)
    status = bench.status()
    return not status["signed_off"], (
        f"with {status['packets']} of the 1,000 deleted packets, the day is signed off by "
        f"{status['signed_off']}. The watcher said {watcher.said().splitlines()[-1:]}"
    )


main(case)
