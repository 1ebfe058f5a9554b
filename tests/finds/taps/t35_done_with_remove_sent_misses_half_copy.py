"""T35: `send east/*.pcap --remove-sent --done DAY` signs the day off beside a half-made copy.

The folder has a.pcap, and b.pcap.part, which is open for writing and begins with that day's packets. The
control leaves `--remove-sent` out.
"""

from lib import CONTROL, DAY, YESTERDAY_S, main, need, packets, write


def case(bench):
    bench.cluster("east")
    sent = write(bench.dir / "east/a.pcap", packets(1, 1000))
    half = write(bench.dir / "east/b.pcap.part", packets(2, 1000, YESTERDAY_S + 7200))
    with half.open("ab"):
        done = bench.run("send", sent, "--done", DAY, *([] if CONTROL else ["--remove-sent"]))
    status = bench.status()
    need(status["packets"] == 1000, "a.pcap wasn't acknowledged")
    signed = status["signed_off"]
    right = done.returncode == 1 and not signed
    return right, f"expected exit 1 and no sign-off; got exit {done.returncode} and sign-offs by {signed}"


main(case)
