"""P92: an original in binary times with untimed packets counts again after its copy as pcap has gone.

Either the copy's capture has expired, or its real day has been deleted while 1970-01-01 stays.
With --control the original has decimal times. It needs editcap.
"""

from lib import CONTROL, HYPERSUM, cluster, copy_of, hypersum, in_all_days, original, run, send, tool, write


def main(folder):
    data = original(400, untimed=range(5, 400, 10), binary=0 if CONTROL else 20)
    whole, found = write(folder / "whole.pcapng", data), []
    with cluster(folder) as store:
        for options in ([], ["--captures"]):
            assert not send(store, copy_of(whole, 400, "pcap")).refused
            tool(HYPERSUM, "delete", "2026-01-01", *options, "--store", store)
            send(store, whole)
            found.append(in_all_days(store))
            for day in ("1970-01-01", "2026-01-01"):
                hypersum("delete", day, "--store", store)
    return max(found) > 400, f"of 400 packets, {found[0]} after a deletion and {found[1]} after an expiry"


run(main)
