"""P93: a copy's refusal says to cut off too few packets, so the rest that it asks for counts twice.

With --control the early reading of 60 packets isn't sent. It needs editcap.
"""

import re

from lib import CONTROL, build, copy_of, in_all_days, original, run, tool, write


def main(folder):
    whole, store = write(folder / "whole.pcapng", original(400, binary=20)), folder / "store"
    for count in (300,) if CONTROL else (60, 300):
        assert not build(copy_of(whole, count, "pcap"), out=store).refused
    outcome = build(copy := copy_of(whole, 400, "pcapng"), out=store)
    if advice := re.search(r"editcap IN OUT (1-\d+)", outcome.message):
        tool("editcap", copy, rest := folder / "rest.pcapng", advice[1])
        assert not build(rest, out=store).refused
    found = in_all_days(store)
    return found != 400, f"of 400 packets, the day has {found} after cutting off {advice and advice[1]}"


run(main)
