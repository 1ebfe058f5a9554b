"""C27: a worker has died and is drained, while one slow upload is open, as with `tcpdump -w - | curl -T -`.

No copy is left to be made, and the upload has stored nothing on that node. So the drain must end.
--control   no upload is open.
"""

import http.client
import ssl
import subprocess
import time
import tomllib

from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, capture, run

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 5, zones="", audit_every_s=2)
    capture(path := folder / "east" / "a.pcap", DAY, 3000, seed=1)
    cluster.ok("send", path)
    cluster.ok("publish", DAY)
    token = tomllib.loads((cluster.dir / "client.toml").read_text())["token"]
    context = ssl.create_default_context(cafile=cluster.dir / "ca.pem")
    upload, data = http.client.HTTPSConnection(cluster.addresses[3], context=context), path.read_bytes()
    headers = {"Authorization": f"Bearer {token}", "Content-Length": len(data)}
    if not CONTROL:
        upload.request("PUT", "/v1/captures/west/b.pcap", data[:100], headers)
    cluster.kill(4)
    cluster.wait_down([4])
    words = [HYPERSUM, "--store", cluster.dir / "client.toml", "cluster", "drain", "4", "--timeout", "35"]
    drain, at = subprocess.Popen(words, stderr=subprocess.PIPE, text=True), 100
    CLEANUP.callback(drain.kill)
    while drain.poll() is None:
        time.sleep(1)
        if not CONTROL:
            upload.send(data[at : (at := at + 100)])
    said = " ".join(drain.stderr.read().strip().splitlines()[-2:])
    return drain.returncode, "the drain to end", f"status {drain.returncode}: {said}"


run(case)
