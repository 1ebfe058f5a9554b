"""C25: the coordinator dies while an upload is under way, and its tap asks again and again to sign off.

It must get 429 until the upload has ended. Otherwise the day is published as complete without that file.
--control   no coordinator is killed.
"""

import http.client
import json
import ssl
import time
import tomllib

from lib import CONTROL, Cluster, capture, need, run, say, until

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 5)
    token = tomllib.loads((cluster.dir / "client.toml").read_text())["token"]
    context = ssl.create_default_context(cafile=cluster.dir / "ca.pem")
    headers = {"Authorization": f"Bearer {token}"}

    def connect(node):
        return http.client.HTTPSConnection(cluster.addresses[node], context=context, timeout=30)

    def sign_off():
        (link := connect(4)).request("POST", "/v1/sign-off", json.dumps({"tap": "east", "day": DAY}), headers)
        return link.getresponse().status

    cluster.ok("tap", "add", "east")
    keys = [capture(folder / "east" / f"{n}.pcap", DAY, 3000, seed=n) for n in range(2)]
    cluster.ok("send", folder / "east" / "0.pcap")
    data, upload = (folder / "east" / "1.pcap").read_bytes(), connect(3)
    upload.request("PUT", "/v1/captures/east/1.pcap", data[:1000], headers | {"Content-Length": len(data)})
    time.sleep(2)
    need(sign_off() == 429, "the upload is not under way")
    passed = False
    for _ in range(3):
        if not CONTROL:
            cluster.kill(victim := cluster.coordinator())
        if passed := until(lambda: sign_off() == 200, 7, every=0.02):
            break
        if not CONTROL:
            cluster.start(victim)
            cluster.wait_up()
    came = "429"
    if passed:
        need(until(lambda: cluster.day(DAY)["version"], 15), "the day was not published")
        notes = cluster.ok("export", DAY).stderr.strip()
        came = f"200, and a version with {cluster.wrong(DAY, keys)} and the notes {notes!r}"
    upload.send(data[1000:])
    say("the upload ends with status", status := upload.getresponse().status)
    need(status == 200, "the upload did not last")
    return passed, "429 while the upload is under way", came


run(case)
