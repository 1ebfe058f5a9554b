"""P114: the refusal of a copy says that a day has been deleted, though none has, and advises deleting two.

With --control the clock never falls back to 1970. It needs editcap.
"""

from lib import CONTROL, build, copy_of, original, run, write


def main(folder):
    def part(count):
        data = original(count, untimed=range(55, 400, 10), unset=() if CONTROL else range(300, 350))
        return write(folder / f"{count}.pcapng", data)

    for count in (200, 400):
        assert not build(part(count), out=folder / "store").refused
    outcome = build(copy_of(part(500), 500, "pcap"), out=folder / "store")
    return "has been deleted" in outcome.message, outcome.message.strip().partition("\n")[0] or str(outcome)


run(main)
