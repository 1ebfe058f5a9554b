"""C404: one tap's `ask-for-room`, with no file behind it, has the other taps' published captures deleted.

The disks are half full. A token of another tap, which has never sent a byte, asks for room for a large file.
--control   it asks for room for a small file.
"""

import base64
import json
import ssl
import tomllib
import urllib.request

from lib import CONTROL, MB, Cluster, run, say, sized_capture, until

from hypersum.client.upload.room_request import request_for

DAYS = "2026-03-01", "2026-03-02", "2026-03-03"


def case(folder):
    cluster = Cluster(folder, 3, audit_every_s=2, disk_bytes=100 * MB)
    for seed, day in enumerate(DAYS):
        cluster.ok("send", sized_capture(folder / "one.pcap", day, 16 * MB, seed), "--tap", "east")
        cluster.ok("publish", day)
    cluster.ok("token", "create", "west", "--role", "tap", "--tap", "west", "--out", folder / "west.toml")
    fields = {"tap": "west", "name": "none.pcap", "size": (1 if CONTROL else 78) * MB, "leaf_bytes": 0}
    small = sized_capture(folder / "small.pcap", "2026-03-04", MB, 9).read_bytes()
    census = request_for("west", "none.pcap", iter([small])).census
    fields |= {"held_by": None, "census": base64.b64encode(census).decode()}
    request = urllib.request.Request(
        f"https://{cluster.addresses[0]}/v1/ask-for-room",
        json.dumps(fields).encode(),
        {"Authorization": f"Bearer {tomllib.loads((folder / 'west.toml').read_text())['token']}"},
    )
    context = ssl.create_default_context(cafile=cluster.dir / "ca.pem")
    direct = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    answers = set()

    def ask_and_look():
        with urllib.request.build_opener(*direct).open(request, timeout=30) as reply:
            answers.add(json.load(reply))
        return cluster.expired(DAYS[0])

    until(ask_and_look, 45, every=1)
    say("the answers were", answers, "and `health` says", cluster.health())
    lost = [day for day in DAYS if cluster.expired(day)]
    return lost, "every day to keep its captures", f"the loss of those of {lost}" if lost else "that"


run(case)
