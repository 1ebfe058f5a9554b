"""A watcher has sent yesterday's capture in a subfolder, and then gets a token that is only for its own tap.

Its notes still owe the subfolder's tap a sign-off. In the control, that capture is of today.
"""

from common import CONTROL, DAY_S, HEADER, TODAY_S, Watcher, packets, run, site, until, write


def case(folder):
    cluster, east = site(folder), folder / "east"
    cluster.ok("token", "create", "all", "--role", "tap", "--out", folder / "all.toml")
    cluster.ok("token", "create", "east", "--role", "tap", "--tap", "east", "--out", folder / "east.toml")
    write(east / "keep/1.pcap", packets(1, 500, TODAY_S if CONTROL else DAY_S + 86_000))
    with (east / "keep/2.pcap").open("wb", buffering=0) as file:
        watcher = Watcher(cluster, east, store=folder / "all.toml")
        watcher.wait_for("1.pcap")
        watcher.stop()
        # This shows at once that the other tap has moved on. Without it, that takes five quiet minutes.
        file.write(HEADER + packets(2, 200, TODAY_S + 500))
        watcher = Watcher(cluster, east, store=folder / "east.toml")
        ended = until(lambda: watcher.process.poll() is not None, 50)
    return ended, "a running watcher", f"status {watcher.process.poll()}: {watcher.said().splitlines()[-1]}"


run(case)
