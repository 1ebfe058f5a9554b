"""T96: `send --remove-sent --done`, run again as it advises, leaves a linked tap unsigned in silence.

The spool has a folder for west, and a link to east's on another disk. With --control east's is a folder too.
"""

from lib import CONTROL, DAY, main, need, packets, write


def case(bench):
    bench.cluster("east", "west")
    spool = bench.folder("spool")
    if not CONTROL:
        (spool / "east").symlink_to(bench.folder("disk/east"))
    for tag, tap in enumerate(("east", "west")):
        write(spool / tap / "a.pcap", packets(tag, 500))
        write(spool / tap / "b.pcap.part", packets(tag + 2, 500))
    command = "send", spool, "--remove-sent", "--done", DAY
    need("send again" in bench.run(*command).stderr, "the half-made copies didn't hold the sign-offs")
    (spool / "east/b.pcap.part").unlink()
    (spool / "west/b.pcap.part").rename(spool / "west/b.pcap")
    again, signed = bench.run(*command), bench.status()["signed_off"]
    return "east" in signed or (again.returncode == 1 and "east" in again.stderr), (
        f"the second run gave status {again.returncode} and said {again.stderr!r}. Signed off: {signed}"
    )


main(case)
