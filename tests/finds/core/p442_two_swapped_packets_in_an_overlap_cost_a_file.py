"""P442: a restarted writer has two packets of its overlap in the other order. With --control it has not."""

from lib import CONTROL, run
from writers import built, write


def case(folder):
    later = list(range(9_500, 20_000))
    if not CONTROL:
        later[500], later[501] = later[501], later[500]
    write(folder / "east/a.pcap", range(10_500))
    write(folder / "east/b.pcap", later, late=0.9)
    came = built(folder)
    return came != 20_000, "20,000 packets", f"{came:,}" if came else "the refusal of a whole file"


run(case)
