"""T43: a day is signed off while rsync is still copying a capture whose name begins with an underscore.

rsync writes _b.pcap as ._b.pcap.Qx81Lm, which is taken for one of macOS's ._ files. It needs rsync.
In the control the name is b.pcap.
"""

from lib import CONTROL, DAY, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    write(bench.dir / "east/a.pcap", packets(1, 1000))
    source = write(bench.dir / "source" / ("b.pcap" if CONTROL else "_b.pcap"), packets(2, 100_000))
    copying = bench.spawn(["rsync", "--bwlimit=100", source, "east/"])
    need(until(lambda: any(path.stat().st_size for path in bench.dir.glob("east/.*")), 20), "no copy began")
    done = bench.run("send", "east", "--done", DAY)
    status = bench.status()
    need(copying.poll() is None, "the copy ended too soon")
    signed = status["signed_off"]
    return (
        not signed,
        f"exit {done.returncode}, signed off by {signed}, {status['packets']} of 101000 packets",
    )


main(case)
