"""O503: after a site has gone back to an old disk, `archive --from` silently takes the smaller life.

The archive has version 2. The node goes back to version 1, which then expires. The control doesn't go back.
"""

import json
import shutil

from lib import CONTROL, DAY, Site, capture, need, run


def packets(site, store=None):
    return json.loads(site.ok("days", "--json", store=store).stdout)[0]["packets"]


def case(folder):
    site, archive = Site(folder, keep_days=1), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.stop()
    shutil.copytree(site.disk(), folder / "image")
    site.start()
    site.publish(capture(folder / "west" / "1.pcap"))
    site.ok("archive", "all", "--to", archive)
    life = next((archive / "versions").iterdir()).name.split("_")[1]
    if not CONTROL:
        site.stop()
        shutil.rmtree(site.disk())
        (folder / "image").rename(site.disk())
        site.start()
    site.ok("delete", DAY, "--captures")
    need("expired from" in site.ok("archive", "all", "--to", archive).stdout, "the day didn't expire")
    need(packets(site, archive) == 600, "the archive's readers don't get the larger life")
    chosen = site.show("archive", DAY, "--from", f"{archive}#{life}")
    if chosen.returncode and site.show("archive", DAY, "--from", archive).returncode:
        return True, "600 packets", "two refusals"
    caveats = site.ok("top", DAY).stderr.strip()
    came = (
        f"status {chosen.returncode} for that life, then {packets(site)} packets and the caveats {caveats!r}"
    )
    return packets(site) != 600, "600 packets", came


run(case)
