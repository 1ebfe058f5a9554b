"""O39: `salvage` calls the sound appends after a lost one lost, and leaves their packets out. Needs etcd.

A watcher sends an open file in four parts of 1,000 packets. The second part is lost, and so are the day's
tiles. The other three have all their copies. With --control the lost part is the last.
"""

import json
import subprocess

from lib import CONTROL, Captures, Site, main, say, until

DAY, PARTS, PACKETS = "2026-03-02", 4, 1000
HEADER, RECORD = 24, 58


def case(root):
    site = Site(root, 3, settings=["audit_every_s=1"]).up()
    data, spool = Captures(root / "in").make(DAY, packets=PARTS * PACKETS).read_bytes(), root / "east"
    spool.mkdir()
    words = ["env", f"XDG_STATE_HOME={root}", site.program, "send", spool, "--watch", "--store", site.client]
    watcher, uploads = subprocess.Popen(words, stderr=subprocess.DEVNULL), [set()]
    with (spool / "open.pcap").open("wb", buffering=0) as file:
        try:
            for part in range(1, PARTS + 1):
                file.write(data[file.tell() : HEADER + part * PACKETS * RECORD])
                until(
                    lambda: site.days().get(DAY, {}).get("packets") == file.tell() // RECORD, 30, "an append"
                )
                uploads.append({path.name.partition(".")[0] for path in site.blobs(0, "/captures/")})
        finally:
            watcher.kill()
            watcher.wait()
    site.stop()
    lost = uploads[4] - uploads[3] if CONTROL else uploads[2] - uploads[1]
    for path in (path for node in site.nodes for path in site.blobs(node)):
        if path.name.partition(".")[0] in lost or ".tile" in path.name:
            path.unlink()
    site.up()
    until(lambda: "open.pcap" in site.health()[1], 30, "the alarm")
    say("`health` names", site.health()[1].count("open.pcap"), "lost capture")
    listed = json.loads(site.must("salvage", DAY, "--json").stdout)["left_out"]
    cells, notes = site.cells(DAY, "--so-far")
    say("readers are told:", notes.splitlines()[-1])
    return len(listed) != 1 or sum(cells.values()) != (PARTS - 1) * PACKETS, (
        f"expected 1 lost receipt and {(PARTS - 1) * PACKETS} packets salvaged; "
        f"{len(listed)} are listed as lost, and {sum(cells.values())} packets are salvaged"
    )


main(case)
