"""P127: a watcher follows a pcapng with an untimed packet into a day that still has its copy as pcap.

The copy's first day and 1970 have been deleted. The control sends the original whole. Needs `editcap`.
"""

from lib import CONTROL, DAYS, cluster, pcapng, run, tool, wait_for, write


def main(folder):
    start, whole = pcapng(150, untimed=[55]), pcapng(400, untimed=[55])
    tool("editcap", "-F", "pcap", write(folder / "original", whole), copy := folder / "copy.pcap")
    with cluster(folder) as hypersum:
        hypersum("send", copy, "--tap", "east")
        for day in "1970-01-01", DAYS[0]:
            hypersum("publish", day)
            hypersum("delete", day)
        path = write(folder / "east/a.pcapng", whole if CONTROL else start)
        with path.open("ab", buffering=0) as file, hypersum.watcher(path.parent) as said:
            if not CONTROL:
                wait_for(lambda: hypersum.taken(DAYS[0]) or "afresh" in said() or "once it is" in said())
                file.write(whole[len(start) :])
            file.close()
            wait_for(lambda: "a.pcapng: 400 packets" in said() or f"hypersum: {path}" in said())
        print(said())
        packets = hypersum.cells(DAYS[1]).total()
    return packets != 200, f"{DAYS[1]} has {packets} packets, of 200"


run(main)
