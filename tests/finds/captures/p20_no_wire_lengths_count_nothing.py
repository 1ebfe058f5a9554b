"""P20: a capture whose writer leaves the wire length at 0 is acknowledged as empty, and `--remove-sent`
removes it.

Its 1,000 records have true times and whole IP packets, and nothing says that they were passed over. The
control has wire lengths.
"""

import json

from lib import CONTROL, cluster, hypersum, pcap, run, traffic, write


def main(folder):
    packets = [packet if CONTROL else packet._replace(wire=0) for packet in traffic(1000)]
    path = write(folder / "east/a.pcap", pcap(packets))
    with cluster(folder) as store:
        done = hypersum("send", path, "--remove-sent", "--json", "--store", store)
    if done.returncode:
        return False, f"refused: {done.stderr.strip()}"
    counted = json.loads(done.stdout)["packets"]
    line = f"{counted} of 1000 counted, the file is kept: {path.exists()}, notes: {done.stderr!r}"
    return counted != 1000 and not done.stderr, line


run(main)
