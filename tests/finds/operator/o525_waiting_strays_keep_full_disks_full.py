"""O525: files with a stray time in an expired day can't go, and full disks don't let that day come back.

In the control, the files have no stray time.
"""

from lib import CONTROL, Site, capture, need, run, said, with_strays

MB = 10**6


def padded(path):
    """Make its last packet so long that the capture is far larger than its matrices."""
    data, size = path.read_bytes(), (2 * MB).to_bytes(4, "little")
    path.write_bytes(data[:-50] + size * 2 + data[-42:].ljust(2 * MB, b"\1"))
    return path


def case(folder):
    site, archive = Site(folder, keep_days=1, disk_bytes=30 * MB), folder / "offsite"
    site.publish(capture(folder / "east" / "old.pcap", 100_000))
    site.expire(archive)
    for number in range(16):
        path = folder / "east" / f"{number}.pcap"
        padded(with_strays(path, 0 if CONTROL else 1, packets=100, since_s=(4 + number) * 86400))
        if (sending := site("send", path, "--timeout", 30)).returncode:
            need("full" in said(sending), said(sending))
            break
        site.ok("publish", f"2026-03-{5 + number:02}")
    if sending.returncode:
        site.show("health")
        site.show("archive", "all", "--to", archive, seconds=40)
        site.show("delete", "2026-03-05", "--captures")
        sending = site("send", path, "--timeout", 30)
    return sending.returncode, "published captures to make room", repr(said(sending))


run(case)
