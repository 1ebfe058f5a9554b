"""C405: a round with one of three machines away leaves a day's receipts on the other two alone.

Each machine has two nodes. A published day has let its capture go, and a late file is acknowledged with every
node up. One machine is off during the next round. The other two lose their disks, and it comes back.
--control   it goes off just after that round.
"""

import shutil

from lib import CONTROL, Cluster, capture, last_line, need, run, say

DAY = "2026-03-01"
MACHINES = {"m0": (0, 3), "m1": (1, 4), "m2": (2, 5)}


def case(folder):
    cluster = Cluster(folder, 6, zones="", start=False, audit_every_s=2)
    for name, nodes in MACHINES.items():
        cluster.launcher_of |= dict.fromkeys(nodes, ("sh", "-c", f'exec "$@" --machine {name}', "sh"))
    cluster.start_all()
    keys = [capture(folder / f"{seed}.pcap", DAY, 1000, seed=seed) for seed in (1, 2)]
    cluster.ok("tap", "add", "east", "west")
    cluster.ok("send", folder / "1.pcap", "--tap", "east")
    cluster.ok("publish", DAY)
    cluster.ok("delete", DAY, "--captures")
    away = next(nodes for nodes in MACHINES.values() if cluster.coordinator() not in nodes)
    cluster.ok("send", folder / "2.pcap", "--tap", "west")
    if CONTROL:
        cluster.ok("publish", DAY)
        cluster.ok("stats", DAY, "--bytes")
    cluster.kill(*away)
    need(CONTROL or cluster.day(DAY)["version"] == 1, "the round came before the machine was off")
    cluster.ok("publish", DAY)
    cluster.kill(*(lost := list(cluster.running)))
    for node in lost:
        shutil.rmtree(cluster.disk(node))
    cluster.start_all()
    done = cluster("publish", DAY, "--timeout", 30)
    wrong = last_line(done) if done.returncode else cluster.wrong(DAY, keys)
    say("health:", cluster.health())
    if wrong:
        say("version 1 is", cluster.wrong(DAY, keys[:1], "--version", 1) or "whole")
        say("salvage:", last_line(cluster("salvage", DAY, seconds=20)))
    return wrong, "the day to outlast two machines", wrong or "that"


run(case)
