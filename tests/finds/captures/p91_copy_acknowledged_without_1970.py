"""P91: after 1970-01-01 is deleted, a copy is acknowledged, and its untimed packets are in no day.

With --control the original isn't sent, and the first copy is sent again. It needs editcap.
"""

from lib import CONTROL, HYPERSUM, cluster, copy_of, in_all_days, original, run, send, tool, write


def main(folder):
    untimed = range(5, 300, 10)
    whole = write(folder / "whole.pcapng", original(400, untimed=untimed))
    copy = copy_of(whole, 300, "pcap")
    with cluster(folder) as store:
        assert not send(store, copy).refused
        assert CONTROL or not send(store, whole).refused
        tool(HYPERSUM, "delete", "1970-01-01", "--store", store)
        outcome = send(store, copy if CONTROL else copy_of(whole, 400, "pcap"))
        found = in_all_days(store)
    expected = 300 if CONTROL else 400
    return not outcome.refused and found != expected, f"{expected} acknowledged, and all days have {found}"


run(main)
