"""T124: a file that another tap sent first makes up for a deleted one that the watcher never saw.

With --control no other tap sends it.
"""

from lib import CONTROL, DAY, TODAY_S, YESTERDAY_S, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    spool, rows = bench.folder("east"), packets(1, 500)
    if not CONTROL:
        bench.run("send", write(bench.dir / "copies/a.pcap", rows), check=True)  # Its tap is `copies`.
    by_hand = write(bench.dir / "b.pcap", packets(2, 500, YESTERDAY_S + 7200))
    bench.run("send", by_hand, "--tap", "east", check=True)
    write(spool / "a.pcap", rows)
    write(spool / "c.pcap", packets(3, 500, TODAY_S))
    bench.watch("--remove-sent", spool)
    need(until(lambda: bench.status()["signed_off"], 40, 0.5), "no first sign-off")
    bench.run("publish", DAY, check=True)
    bench.run("delete", DAY, check=True)
    write(spool / "a.pcap", rows)
    bench.await_packets(500)
    until(lambda: bench.status()["signed_off"], 10, 0.5)
    status = bench.status()
    return not status["signed_off"], (
        f"with {status['packets']} of 1,000 packets, the day is signed off by {status['signed_off']}"
    )


main(case)
