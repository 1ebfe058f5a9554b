"""T74: a watcher that is started again with one more folder signs off a day that was deleted with its files.

It then has other notes, as it has when they are lost. The control starts it with the same folders.
"""

from lib import CONTROL, DAY, TODAY_S, YESTERDAY_S, end, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    first = write(bench.dir / "east/a.pcap", packets(1, 500))
    watcher = bench.watch("east", "--remove-sent")
    need(until(lambda: not any(first.parent.iterdir()), 60), "the first file wasn't sent")
    end(watcher)
    bench.run("publish", DAY, check=True)
    bench.run("delete", DAY, check=True)
    write(bench.dir / "east/b.pcap", packets(1, 500, YESTERDAY_S + 7200), packets(1, 5, TODAY_S + 5))
    watcher = bench.watch("east", *[bench.folder("west")] * (not CONTROL), "--remove-sent")
    need(until(lambda: "sign" in watcher.said(), 60), "the watcher said nothing of a sign-off")
    status = bench.status()
    right = "east" not in status["signed_off"]
    return (
        right,
        f"{DAY} has {status['packets']} of east's 1000 packets, signed off by {status['signed_off']}",
    )


main(case)
