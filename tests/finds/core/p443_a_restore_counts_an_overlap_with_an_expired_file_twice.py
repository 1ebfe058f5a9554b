"""P443: an old catalog takes a file that overlaps one which the lost history has let expire.

With --control, that capture is kept.
"""

from histories import restored
from lib import CONTROL, last_line, need, run, say
from writers import DAY, total, write


def case(folder):
    def lost(cluster):
        cluster.ok("send", "--tap", "east", write(folder / "a.pcap", range(12_000)))
        cluster.ok("publish", DAY)
        if not CONTROL:
            cluster.ok("delete", DAY, "--captures", "--yes")

    later = write(folder / "b.pcap", range(8_000, 20_000))
    cluster, done = restored(folder, lost, lambda cluster: cluster.ok("send", "--tap", "east", later))
    expected = "20,000 packets, or a restore that names b.pcap"
    if "b.pcap" in done.stderr:
        return False, expected, last_line(done)
    need(done.returncode == 0, last_line(done))
    cluster.ok("publish", DAY)
    say(cluster.ok("top", DAY).stderr.strip())
    came = total(cluster.dir / "client.toml")
    return came != 20_000, expected, f"{came:,}"


run(case)
