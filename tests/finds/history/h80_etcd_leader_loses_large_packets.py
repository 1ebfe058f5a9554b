"""H80: if the machine of etcd's leader can't send large packets, the whole cluster stops while that lasts.

One of three control nodes, in a cluster of five, has its packets of over 1,400 bytes dropped,
as by a wrong MTU on its switch port.
--control   the same fault is on a control node whose etcd member doesn't lead.
"""

import http.client
import json
import ssl
import time
import tomllib

from lib import CONTROL, DAY, Site, main, say, until

LARGE, PATIENCE_S = "meta length > 1400", 45


def etcd_leader(site):
    """Ask each member, with its node's certificate. This only picks the machine."""
    members = tomllib.loads((site.folder / "site/cluster.toml").read_text())["control"]
    for node, member in zip(site.control, members, strict=True):
        context = ssl.create_default_context(cafile=site.folder / "site/ca.pem")
        context.load_cert_chain(node.dir / "node.pem")
        link = http.client.HTTPSConnection(node.ip, member["etcd_client_port"], context=context, timeout=20)
        link.request("POST", "/v3/maintenance/status", "{}")
        status = json.loads(link.getresponse().read())
        if status.get("leader") == status["header"]["member_id"]:
            return node
    return None


def script(folder):
    site = Site(folder, 5)
    site.run("send", site.write("east", 1, 3000), "--tap", "east")
    leader = until(lambda: etcd_leader(site), 30, "etcd's leader")
    node = next(node for node in site.control if (node is not leader) == CONTROL)
    others = [other for other in site.nodes if other is not node]
    say(
        f"{node.id} can't send large packets; {leader.id} leads etcd, and {site.coordinator().id} coordinates"
    )
    for other in others:
        other.drop([node], LARGE)
    time.sleep(5)
    store = site.client_file([other for other in site.control if other is not node])
    for number in 2, 3:
        site.write("west", number, 3000)
    words = "send", folder / "spool/west", "--tap", "west", "--timeout", PATIENCE_S
    done = site.run(*words, store=store, check=False)
    if not done.returncode:
        done = site.run("publish", DAY, "--timeout", PATIENCE_S, store=store, check=False)
    came = done.stderr.strip().splitlines()[-1] if done.returncode else "both"
    return bool(done.returncode), f"expected an upload and a publication; got {came[:250]}"


main(script)
