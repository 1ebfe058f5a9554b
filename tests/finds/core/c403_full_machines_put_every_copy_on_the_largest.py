"""C403: once the smaller machines are full, every copy of a new capture goes to the largest one.

Two machines have one disk each, and a third has four. All disks are alike. Days are sent and published until
more has come than the small machines hold. One more day is sent, and then the large machine loses its disks.
--control   the disks are ten times as large, so none fills.
"""

import shutil

from lib import CONTROL, MB, Cluster, last_line, run, say, sized_capture, until

MACHINE_OF = "small1", "small2", "large", "large", "large", "large"
LARGE, DAY = (2, 3, 4, 5), "2026-03-20"


def case(folder):
    quota = (400 if CONTROL else 40) * MB
    cluster = Cluster(folder, 6, zones="", start=False, audit_every_s=2, disk_bytes=quota)
    for node, name in enumerate(MACHINE_OF):
        cluster.launcher_of[node] = "sh", "-c", f'exec "$@" --machine {name}', "sh"
    cluster.start_all()
    for number in range(1, 5):
        day = f"2026-03-{number:02}"
        for seed in range(10 * number, 10 * number + 3):
            cluster.ok("send", sized_capture(folder / "old.pcap", day, 3 * MB, seed), "--tap", "east")
        cluster.ok("publish", day)
    # This is ample time to let the oldest captures go, and later to move the new copies apart.
    until(lambda: CONTROL or cluster.expired("2026-03-01"), 25, every=3)
    before = cluster.copies("captures/*.piece-*")
    cluster.ok("send", sized_capture(folder / "new.pcap", DAY, 3 * MB, 1), "--tap", "east")

    def holders():
        new = (nodes for blob, nodes in cluster.copies("captures/*.piece-*").items() if blob not in before)
        return sorted(MACHINE_OF[node] for nodes in new for node in nodes)

    until(lambda: set(holders()) == set(MACHINE_OF), 20)
    say("the new capture lies on", holders(), "and the disks hold", cluster.used())
    say(f"{cluster.expired('2026-03-01')} captures of the oldest day have gone;", cluster.health())
    cluster.kill(*LARGE)
    for node in LARGE:
        shutil.rmtree(cluster.disk(node))
        cluster.start(node)
    cluster.wait_up()
    results = cluster("publish", DAY, "--timeout", 20), cluster("rebuild", DAY, "--timeout", 20)
    failure = next((last_line(done) for done in results if done.returncode), "")
    say("health:", cluster.health())
    return failure, "an acknowledged capture to outlast one machine of three", failure or "that"


run(case)
