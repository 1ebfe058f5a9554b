"""O510: a day that 0.6.0 published without a tap's sign-off loses that caveat once the tap is retired.

The control doesn't retire the tap.
"""

import re
import tarfile
from pathlib import Path

from lib import CONTROL, Site, need, run

DAY, CAVEAT = "2027-01-04", "no sign-off from north, south"
AS_STORED = {"name": "hypersum-release", "catalog": "sqlite", "id": "0"}
AS_STORED |= dict.fromkeys(("admin_token", "token"), "not-a-secret")


def upgraded(folder):
    site = Site(folder, found=False)
    with tarfile.open(Path(__file__).parents[2] / "releases" / "0.6.0.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(folder)
    (folder / "cluster" / "nodes" / "0").rename(site.disk())
    (folder / "cluster" / "catalog.sqlite").rename(site.dir / "catalog.sqlite")
    for path in site.dir / "cluster.toml", site.dir / "client.toml":
        for key, value in AS_STORED.items():
            path.write_text(re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', path.read_text()))
    site.launch(site.nodes)
    return site


def case(folder):
    site = upgraded(folder)
    need(CAVEAT in site.ok("top", DAY).stderr, "the old day has no such caveat")
    if not CONTROL:
        site.ok("tap", "retire", "south")
    site.ok("rebuild", DAY)
    told = [line for line in site.ok("top", DAY).stderr.splitlines() if "sign-off" in line]
    return CAVEAT not in "".join(told), repr(CAVEAT), told


run(case)
