"""P111: the capture of a tap's second boot is refused as a copy of the first's, if both begin at time 0.

With --control the clock has run for a second by the first packet.
"""

from lib import CONTROL, HYPERSUM, NOON, cluster, pcap, run, send, tool, total, traffic, write


def boot(number):
    """Five packets that every boot sends, at slightly other times, and then a day's own traffic."""
    unset = traffic(5, start_us=CONTROL * 10**6, step_us=1000 + 37 * number)
    return pcap(unset + traffic(400, seed=5 + number, start_us=(NOON + number * 86400) * 10**6))


def main(folder):
    with cluster(folder) as store:
        assert not send(store, write(folder / "first.pcap", boot(0))).refused
        tool(HYPERSUM, "delete", "1970-01-01", "--captures", "--store", store)
        outcome = send(store, write(folder / "second.pcap", boot(1)))
    return total(
        outcome.cells
    ) != 810, f"of 810 packets: {outcome.message.strip() if outcome.refused else outcome}"


run(main)
