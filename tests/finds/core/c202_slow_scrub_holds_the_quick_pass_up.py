"""C202: with a low `scrub_bytes_per_s`, a find of damage starts no quick pass.

Three nodes have a published day, and scrub at 1,000 bytes a second. A bit is flipped in each capture on one
disk, and one more is cut short, so that an audit finds it. The node should then read its whole disk at once.
--control   `scrub_bytes_per_s` has its default.
"""

import time

from lib import CONTROL, MB, Cluster, need, run, say, sized_capture, until

DAY, WAIT_S = "2026-03-01", 60


def case(folder):
    cluster = Cluster(folder, 3, audit_every_s=2, **{} if CONTROL else {"scrub_bytes_per_s": 1000})
    for seed in range(8):
        cluster.ok("send", sized_capture(folder / "one.pcap", DAY, 2 * MB, seed), "--tap", "east")
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    time.sleep(3)
    sound = {path: path.read_bytes() for path in cluster.disk(2).glob("blobs/captures/*.piece-*")}
    for index, (path, data) in enumerate(sound.items()):
        path.write_bytes(b"x" + data[1:] if index else data[:1000])
    need(until(lambda: cluster.status()["reports"]["2"]["damaged"], 60), "no damage was found")
    say("the node has found damage")

    def left():
        return sum(not path.exists() or path.read_bytes() != data for path, data in sound.items())

    until(lambda: not left(), WAIT_S, 2)
    say(cluster.health())
    return left(), "all copies to be made again", f"{left()} of {len(sound)} still damaged"


run(case)
