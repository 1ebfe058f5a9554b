"""T73: after a deletion, the watcher refuses the sign-off though all of the day's files were spooled again.

The day's only file runs on past midnight. It was first sent whole, and comes back by a slow copy, which the
watcher follows. In the control it comes back at once.
"""

from lib import CONTROL, DAY, TODAY, TODAY_S, main, need, packets, pcap, until, write


def case(bench):
    bench.cluster("east")
    first, rest = (packets(1, 1000, TODAY_S - 60), packets(1, 200, TODAY_S + 2)), packets(1, 800, TODAY_S + 9)
    path = write(bench.dir / "east/a.pcap", *first, rest)
    watcher = bench.watch("east", "--remove-sent")
    need(until(lambda: "has signed off" in watcher.said() and not path.exists(), 60), "no first sign-off")
    bench.run("publish", DAY, check=True)
    bench.run("delete", DAY, check=True)
    with path.open("wb", buffering=0) as file:
        file.write(pcap(*first, *[rest] * CONTROL))
        if not CONTROL:
            bench.await_packets(1000)
            file.write(rest.tobytes())
    bench.await_packets(1000)
    bench.await_packets(1000, TODAY)
    need(until(lambda: not path.exists(), 60), "the file wasn't sent again")
    signed = until(lambda: "east" in bench.status()["signed_off"], 15, 0.5)
    return signed, f"{DAY} has all of its 1000 packets again, and the watcher said {watcher.said()[-250:]!r}"


main(case)
