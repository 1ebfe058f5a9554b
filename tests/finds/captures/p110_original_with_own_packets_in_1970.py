"""P110: an original whose clock starts in 1970 and its copy lose or repeat packets after a deletion.

With --control the clock is right from the start. It needs editcap.
"""

from lib import CONTROL, HYPERSUM, cluster, copy_of, hypersum, in_all_days, original, run, send, tool, write

DAYS = "1970-01-01", "2026-01-01"


def main(folder):
    found, unset = [], range(0 if CONTROL else 30)
    cases = (0, [DAYS[:1]]), (0, [DAYS[1:]]), (20, [(day, "--captures") for day in DAYS])
    with cluster(folder) as store:
        for binary, deletions in cases:
            data = original(400, untimed=range(55, 400, 10), binary=binary, unset=unset)
            whole = write(folder / "whole.pcapng", data)
            assert not send(store, copy_of(whole, 400, "pcap")).refused
            for arguments in deletions:
                tool(HYPERSUM, "delete", *arguments, "--store", store)
            found.append("refused" if send(store, whole).refused else in_all_days(store))
            for day in DAYS:
                hypersum("delete", day, "--store", store)
    line = "of 400 packets: {} after 1970 was deleted, {} after the real day was, {} after an expiry"
    return bool(set(found) - {400, "refused"}), line.format(*found)


run(main)
