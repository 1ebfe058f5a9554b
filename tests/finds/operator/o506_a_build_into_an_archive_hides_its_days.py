"""O506: `build --out` takes an archive's folder, whose readers then get only what was built.

The cluster refuses a late file of an expired day, so its owner tries to add it to the archive.
The control builds into another folder.
"""

import json

from lib import CONTROL, DAY, Site, capture, need, run


def case(folder):
    site, archive = Site(folder, keep_days=1), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap", 3000))
    site.ok("delete", DAY, "--captures")
    need("expired from" in site.ok("archive", "all", "--to", archive).stdout, "the day didn't expire")
    late = capture(folder / "west" / "1.pcap")
    site.show("build", late, "--out", folder / "other" if CONTROL else archive)
    packets = json.loads(site.ok("days", "--json", store=archive).stdout)[0]["packets"]
    caveats = site.ok("top", DAY, store=archive).stderr.strip()
    site.show("verify", DAY, store=archive)
    site.show("archive", "all", "--to", archive, "--check")
    return packets < 3000, "at least the 3000 archived packets", f"{packets}, with the caveats {caveats!r}"


run(case)
