"""P56: a lost last append stays a critical loss after its whole file has been sent again. Needs etcd.

A watcher sends two open files in three parts each. Their last parts are lost, and so are the day's tiles.
With --control the lost parts are the second.
"""

import subprocess

from lib import CONTROL, Captures, Site, main, until

DAY, PARTS, PACKETS = "2026-03-02", 3, 200
HEADER, RECORD = 24, 58


def case(root):
    site, captures = Site(root, 3, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    files, spool = captures.many(DAY, 2, packets=PARTS * PACKETS), root / "east"
    spool.mkdir()
    words = ["env", f"XDG_STATE_HOME={root}", site.program, "send", spool, "--watch", "--store", site.client]
    watcher, uploads = subprocess.Popen(words, stderr=subprocess.DEVNULL), [set()]
    with (spool / "a.pcap").open("wb", buffering=0) as a, (spool / "b.pcap").open("wb", buffering=0) as b:
        try:
            for part in range(1, PARTS + 1):
                for file, source in zip((a, b), files, strict=True):
                    file.write(source.read_bytes()[file.tell() : HEADER + part * PACKETS * RECORD])
                sent = 2 * (a.tell() // RECORD)
                until(lambda sent=sent: site.days().get(DAY, {}).get("packets") == sent, 60, "the appends")
                uploads.append({path.name.partition(".")[0] for path in site.blobs(0, "/captures/")})
        finally:
            watcher.kill()
            watcher.wait()
    site.stop()
    lost = uploads[2] - uploads[1] if CONTROL else uploads[3] - uploads[2]
    for path in (path for node in site.nodes for path in site.blobs(node)):
        if path.name.partition(".")[0] in lost or ".tile" in path.name:
            path.unlink()
    site.up()
    until(lambda: all(name in site.health()[1] for name in ("a.pcap", "b.pcap")), 60, "the alarm")
    site.must("send", *files)
    site.must("publish", DAY)
    until(lambda: "too few copies" not in site.health()[1], 20)
    said = site.health()[1]
    return "too few copies" in said, f"every packet is stored and published, and `health` says: {said}"


main(case)
