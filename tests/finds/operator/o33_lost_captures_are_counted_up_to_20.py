"""O33: `health`, `usage` and the metric `lost_blobs` report at most 20 of a day's lost captures. Needs etcd.

A published day has 60 captures, and every copy of 50 of them is lost. With --control 15 are lost.
"""

import http.client
import json
import re
import ssl
import tomllib

from lib import CONTROL, Captures, Site, main, say, until

DAY, FILES = "2026-03-02", 60
LOST = 15 if CONTROL else 50


def metric(site, name):
    client = tomllib.loads(site.client.read_text())
    context = ssl.create_default_context(cadata=client["ca_certificate"])
    link = http.client.HTTPSConnection(site.id(site.coordinator()), context=context, timeout=10)
    link.request("GET", "/v1/metrics", headers={"Authorization": f"Bearer {client['token']}"})
    return int(float(re.search(rf"^{name} (\S+)", link.getresponse().read().decode(), re.MULTILINE)[1]))


def case(root):
    site, captures = Site(root, 3, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    site.must("send", *captures.many(DAY, FILES, packets=100, pad=1000))  # Too large to share a bundle.
    site.must("publish", DAY)
    site.settled()
    site.stop()
    owners = sorted({path.name.partition(".")[0] for path in site.blobs(0, "/captures/")})
    say(f"{len(owners)} uploads are stored, and {LOST} of them are removed from every disk")
    for path in (path for node in site.nodes for path in site.blobs(node, "/captures/")):
        if path.name.partition(".")[0] in owners[:LOST]:
            path.unlink()
    site.up()
    until(
        lambda: [one for one in site.status().get("usage", ()) if one["lost"] and one["audited"]],
        60,
        "an audit",
    )
    text = site.health()[1]
    say("health:", text)
    told = text.count("(receipt ") + sum(map(int, re.findall(r"and (\d+) more", text)))
    listed = len(json.loads(site.must("usage", "--json").stdout)["days"][0]["lost"])
    counted = metric(site, "hypersum_lost_blobs")
    return (told, counted) != (LOST, LOST), (
        f"expected {LOST} lost captures; `health` says {told}, the metric {counted}, "
        f"and `usage --json` lists {listed}"
    )


main(case)
