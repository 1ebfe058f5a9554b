"""P55: `salvage` never ends once an early copy has filled the gap of a lost append. Needs etcd.

A watcher sends two open files in four parts each. Their second parts are lost, and so are the day's tiles.
A copy of one file's first three parts is then sent. With --control it has all four.
"""

import subprocess

from lib import CONTROL, Captures, Site, main, until

DAY, PARTS, PACKETS = "2026-03-02", 4, 200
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
    lost = uploads[2] - uploads[1]
    for path in (path for node in site.nodes for path in site.blobs(node)):
        if path.name.partition(".")[0] in lost or ".tile" in path.name:
            path.unlink()
    site.up()
    until(lambda: all(name in site.health()[1] for name in ("a.pcap", "b.pcap")), 60, "the alarm")
    site.must("salvage", DAY)
    files[0].write_bytes(files[0].read_bytes()[: HEADER + (3 + CONTROL) * PACKETS * RECORD])
    site.must("send", files[0])
    done = site.run("salvage", DAY, seconds=25)
    found, expected = sum(site.cells(DAY, "--so-far")[0].values()), (2 * PARTS - 1) * PACKETS
    return bool(done.returncode) or found != expected, (
        f"expected {expected} packets salvaged, and there are {found}. {done.stderr.strip()[:100]}"
    )


main(case)
