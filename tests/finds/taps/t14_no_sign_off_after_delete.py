"""T14: the watcher doesn't sign off a deleted day if other files have taken the place of its old ones.

With --control the old file is spooled again.
"""

from lib import CONTROL, DAY, TODAY_S, YESTERDAY_S, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    bench.watch("--remove-sent", folder := bench.folder("east"))
    write(folder / "a.pcap", packets(1, 1000))
    bench.await_packets(1000)
    write(folder / "today-1.pcap", packets(2, 1000, TODAY_S))
    need(until(lambda: bench.status()["signed_off"], 120), "no first sign-off")
    bench.run("publish", DAY, check=True)
    bench.run("delete", DAY, check=True)
    write(folder / "a-corrected.pcap", packets(3, 2000, YESTERDAY_S + 3600))
    if CONTROL:
        write(folder / "a.pcap", packets(1, 1000))
    bench.await_packets(2000 + 1000 * CONTROL)
    write(folder / "today-2.pcap", packets(4, 1000, TODAY_S + 60))
    signed = until(lambda: bench.status()["signed_off"], 30, 0.5)
    return bool(
        signed
    ), f"expected east's sign-off of the day that was sent again; after 30 s there is {signed}"


main(case)
