"""T71: `send --remove-sent --done`, run again as it advises, exits 0 and leaves a tap unsigned in silence.

Both taps have a half-made copy, so the first run signs nothing. East's is then removed and west's completed.
The control leaves `--remove-sent` out.
"""

from lib import CONTROL, DAY, YESTERDAY_S, main, need, packets, write


def case(bench):
    bench.cluster("east", "west")
    for tag, tap in enumerate(("east", "west"), 1):
        write(bench.dir / "spool" / tap / "a.pcap", packets(tag, 500))
        write(bench.dir / "spool" / tap / "b.pcap.part", packets(tag, 300, YESTERDAY_S + 9000))
    words = "send", "spool", "--done", DAY, *["--remove-sent"] * (not CONTROL)
    need("complete or remove it" in bench.run(*words).stderr, "the first run didn't wait for the copies")
    (bench.dir / "spool/east/b.pcap.part").unlink()
    (bench.dir / "spool/west/b.pcap.part").rename(bench.dir / "spool/west/b.pcap")
    again, signed = bench.run(*words), bench.status()["signed_off"]
    right = "east" in signed or "east" in again.stderr
    return right, f"the second run exits {again.returncode}, says {again.stderr!r}, and {signed} signed off"


main(case)
