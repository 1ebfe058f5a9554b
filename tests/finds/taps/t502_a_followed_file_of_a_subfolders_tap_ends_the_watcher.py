"""A watcher with `--remove-sent` has followed a file in east/lab/, and then gets a token for east alone.

It must report the subfolder, and send east's files. In the control, that file was closed when it was found.
"""

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until, write


def case(folder):
    cluster, east = site(folder), folder / "east"
    cluster.ok("token", "create", "east", "--role", "tap", "--tap", "east", "--out", folder / "east.toml")
    (east / "lab").mkdir()
    with (east / "lab/1.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + packets(1, 300, DAY_S))
        if CONTROL:
            file.close()
        watcher = Watcher(cluster, east, "--remove-sent")
        need(until(lambda: cluster.day(DAY).get("packets"), 30), "nothing was sent")
    watcher.wait_for("1.pcap: 300 packets")
    watcher.stop()
    write(east / "2.pcap", packets(2, 500, DAY_S + 1000))
    watcher = Watcher(cluster, east, "--remove-sent", store=folder / "east.toml")
    until(lambda: "2.pcap: 500" in watcher.said() or watcher.process.poll() is not None, 60)
    came = f"the status {watcher.process.poll()}, and {watcher.said().splitlines()[-1]!r}"
    return "2.pcap: 500" not in watcher.said(), "east's file to be sent", came


run(case)
