"""O529: a trial refuses a merge for good, and `health` goes on advising deletions to make room for it.

In the control, the merge fits.
"""

import random

from lib import CONTROL, DAY, Site, capture, need, run, said, until

MB, RECORD_BYTES = 10**6, 58


def long_records(path, packets, since_s):
    data, size = (
        capture(path, packets, since_s=since_s, lasts_s=3600).read_bytes(),
        (1042).to_bytes(4, "little"),
    )
    records = (data[at : at + RECORD_BYTES] for at in range(24, len(data), RECORD_BYTES))
    return data[:24], [one[:8] + size * 2 + one[16:] + random.randbytes(1000) for one in records]


def case(folder):
    random.seed(1)
    site, file = Site(folder, 3, disk_bytes=100 * MB), folder / "east" / "1.pcap"
    (header, first), (_, second) = long_records(file, 14_000, 0), long_records(file, 26_000, 3600)
    file.write_bytes(b"".join([header, *first]))
    site.publish(file)
    file.write_bytes(b"".join([header, *long_records(file, 43_000, 86400)[1]]))
    site.ok("send", file)
    site.ok("publish", "2026-03-02")
    file.write_bytes(b"".join([header, *first[1::2], *second[: 1000 if CONTROL else None]]))
    need("shares packets" in said(site.show("send", file, "--timeout", 60)), "the merge wasn't refused")
    site.ok("verify", DAY, "--deep")
    is_calm = until(lambda: "no room for east" not in site("health").stdout, 15)
    return not is_calm, "no call for room", repr(said(site("health")))


run(case)
