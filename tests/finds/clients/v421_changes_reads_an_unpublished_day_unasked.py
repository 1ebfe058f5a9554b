"""V421: `changes` takes an unpublished day into its other side, while `pin` says that it is left out.

With --control, that day has no file.
"""

import json
import re
import subprocess
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

from common import CLEANUP, CONTROL, DAY, HYPERSUM, Cluster, need, pcap, run, until

WHOLE, BEGUN = "2027-01-03", "2027-01-04"


def case(folder):
    cluster = Cluster(folder, 3)
    for day, hours in {WHOLE: 24, DAY: 24, **({} if CONTROL else {BEGUN: 2})}.items():
        steady = [(60 * minute, "10.0.0.1", "10.0.0.2") for minute in range(60 * hours)]
        cluster.ok("send", pcap(folder / f"{day}.pcap", steady, day), "--tap", "east")
        cluster.wait_included(day)
    cluster.ok("publish", WHOLE)
    with (log := folder / "console.log").open("w") as file:
        words = [HYPERSUM, "--store", cluster.dir / "client.toml", "console", "--port", "0"]
        CLEANUP.callback(subprocess.Popen(words, stdout=file, stderr=file).kill)
    link = need(until(lambda: re.search(r"(http://[^/]+)\S*token=(\S+)\s", log.read_text()), 30), "no link")

    def call(name, **fields):
        url = f"{link[1]}/api/{name}?skip_missing=true&{urlencode(fields)}"
        request = Request(url, headers={"Authorization": f"Bearer {link[2]}"})
        with build_opener(ProxyHandler({})).open(request, timeout=60) as reply:
            return json.load(reply)

    before = f"{WHOLE}..{BEGUN}"
    need(any(f"{BEGUN} is left out" in text for text in call("pin", day=before)["caveats"]), "not left out")
    entries = call("changes", day=DAY, version="so-far", against_day=before)["entries"]
    return entries, "no change in a steady link", entries


run(case)
