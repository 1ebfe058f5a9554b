"""H703: two control nodes can't reach each other, which the cluster outlasts. Then the third is restarted.

It needs root, unshare, setpriv and nft, and runs in a network of its own. With --control the link is sound.
"""

import os
import subprocess
import sys
import time
import tomllib

from lib import CONTROL, Cluster, need, run, until

GROUP, WAIT_S = 61_000, 20  # Each node's packets are told by its group.


def case(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(folder, 3, zones="", start=False, catalog="etcd")
    cluster.launcher_of = {n: ["setpriv", f"--regid={GROUP + n}", "--clear-groups"] for n in range(3)}
    cluster.start_all()
    third = cluster.coordinator()
    one, other = {0, 1, 2} - {third}
    control = tomllib.loads((cluster.dir / "cluster.toml").read_text())["control"]
    rules = ["add table ip f", "add chain ip f out { type filter hook output priority 0; }"]
    for sender, target in () if CONTROL else ((one, other), (other, one)):
        own = control[target]
        ports = f"{own['address'].rpartition(':')[2]}, {own['etcd_client_port']}, {own['etcd_peer_port']}"
        rules.append(f"add rule ip f out meta skgid {GROUP + sender} tcp dport {{ {ports} }} drop")
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
    time.sleep(3)
    need(until(lambda: cluster("days").returncode == 0, 120), "it doesn't serve with the bad link")
    cluster.kill(third)
    cluster.start(third)
    began_s = time.monotonic()
    serves = until(lambda: cluster("days", seconds=5).returncode == 0, WAIT_S)
    waits = "further on start first" in cluster.logs()
    came = f"{'an answer' if serves else 'none'} after {time.monotonic() - began_s:.0f} s"
    return waits and not serves, "an answer soon after its return", came


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
run(case)
