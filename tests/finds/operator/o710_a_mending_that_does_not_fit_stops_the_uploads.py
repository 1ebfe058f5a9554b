"""O710: `archive --from` fills the disks with a mending that can't fit, and keeps them full while it waits.

In the control, it fits.
"""

import subprocess

from lib import CLEANUP, CONTROL, DAY, HYPERSUM, Site, capture, need, run, said, until


def case(folder):
    old, archive = Site(folder / "old", tile_cells=2000), folder / "archive"
    old.publish(capture(folder / "east" / "1.pcap", 200_000))
    old.ok("archive", "all", "--to", archive)
    old.stop()
    size = sum(path.stat().st_size for path in archive.glob("days/*/*"))
    site = Site(folder / "new", disk_bytes=int(size * (4 if CONTROL else 1.6)))
    site.ok("archive", DAY, "--from", archive)
    site.stop()
    max(site.disk().glob(f"blobs/{DAY}/*"), key=lambda path: path.stat().st_size).unlink()
    site.start()
    need(until(lambda: "too few copies" in site("health").stdout, 120), "the loss was not reported")
    words = [HYPERSUM, "archive", DAY, "--from", archive, "--store", site.dir / "client.toml"]
    mending = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CLEANUP.callback(mending.kill)
    need(until(lambda: mending.poll() is not None or "no room" in site("health").stdout, 240), "it hangs")
    done = site.show("send", capture(folder / "east" / "2.pcap", since_s=86400), "--timeout", 15)
    return done.returncode and mending.poll() is None, "an acknowledgement", said(done)


run(case)
