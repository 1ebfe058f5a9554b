"""O706: `archive --from` fills the disks with a day that can't fit, and keeps them full while it waits.

In the control, the day fits.
"""

import subprocess

from lib import CLEANUP, CONTROL, DAY, HYPERSUM, Site, capture, need, run, said, until


def case(folder):
    old, archive = Site(folder / "old", tile_cells=2000), folder / "archive"
    old.publish(capture(folder / "east" / "1.pcap", 200_000))
    old.ok("archive", "all", "--to", archive)
    old.stop()
    size = sum(path.stat().st_size for path in archive.glob("days/*/*"))
    site = Site(folder / "new", disk_bytes=size * (4 if CONTROL else 1))
    words = [HYPERSUM, "archive", DAY, "--from", archive, "--store", site.dir / "client.toml"]
    taking = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CLEANUP.callback(taking.kill)
    need(until(lambda: taking.poll() is not None or "no room" in site("health").stdout, 240), "it hangs")
    done = site.show("send", capture(folder / "east" / "2.pcap", since_s=86400), "--timeout", 20)
    site.show("health")
    return done.returncode and taking.poll() is None, "an acknowledgement", said(done)


run(case)
