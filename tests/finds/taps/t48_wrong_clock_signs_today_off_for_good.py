"""T48: a tap whose clock is a day ahead for a moment signs today off, and that stands once it is right.

It needs faketime. The tap captures one file with the wrong clock. Then the clock is right again, and the
watcher sends an open file of today. In the control the clock is always right.
"""

from lib import CONTROL, TODAY, TODAY_S, end, main, packets, pcap, until, write


def case(bench):
    bench.cluster("east", "west")
    ahead_s = 0 if CONTROL else 86400
    folder = write(bench.dir / "east/a.pcap", packets(1, 1000, TODAY_S)).parent
    write(folder / "b.pcap", packets(2, 10, TODAY_S + ahead_s + 1))
    watcher = bench.watch(folder, before=["faketime", "-f", f"+{ahead_s}"])
    bench.await_packets(1000, TODAY)
    until(lambda: "signed off" in watcher.said(), 5)
    end(watcher)
    bench.watch(folder)
    with (folder / "c.pcap").open("wb", buffering=0) as file:
        file.write(pcap(packets(3, 1000, TODAY_S + 2)))
        bench.await_packets(2000, TODAY)
        until(lambda: not bench.status(TODAY)["signed_off"], 5, 0.5)
        signed = bench.status(TODAY)["signed_off"]
    return not signed, f"{TODAY} hasn't ended and east is still writing it; it is signed off by {signed}"


main(case)
