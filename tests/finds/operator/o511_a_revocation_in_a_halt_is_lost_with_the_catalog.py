"""O511: a machine that is revoked during a halt is let in again if the catalog is emptied before the restore.

The control revokes it before the halt.
"""

import json
import shutil

from lib import CONTROL, Site, capture, need, run, until

STOLEN = 4


def enroll(site, node):
    host, files = site.id(node).partition(":")[0], site.dir / f"etc{node}"
    site.ok("cluster", "enroll", host, "--dir", site.dir)
    files.mkdir()
    for name in "cluster.toml", "ca.pem":
        shutil.copy(site.dir / name, files)
    shutil.copy(site.dir / "machines" / f"{host}.pem", files / "machine.pem")
    site.configs[node] = files
    return host


def status(site):
    return json.loads(site("status", "--json").stdout or "{}")


def lose_catalog(site):
    site.stop(0, 1, 2)
    for node in range(3):
        shutil.rmtree(site.disk(node) / "etcd")
    site.launch(range(3))
    need(until(lambda: "cluster restore" in site("health").stdout, 90), "the cluster did not halt")


def case(folder):
    site = Site(folder, 5, found=False)
    hosts = [enroll(site, node) for node in site.nodes]
    site.found()
    site.ok("send", capture(folder / "east" / "1.pcap"))
    if CONTROL:
        site.ok("cluster", "revoke", hosts[STOLEN])
    lose_catalog(site)
    if not CONTROL:
        site.ok("cluster", "revoke", hosts[STOLEN])
    site.stop(STOLEN)
    lose_catalog(site)
    need(site.show("cluster", "restore").returncode == 0, "the restore failed")
    site.launch([STOLEN])

    def serves():
        return site.id(STOLEN) in (now := status(site))["reports"].keys() - set(now["roster"]["down"])

    need(until(lambda: site.running[STOLEN].poll() is not None or serves(), 60), "it neither ends nor joins")
    is_back = site.running[STOLEN].poll() is None
    return is_back, "the revoked key to be refused", "a node in service" if is_back else "a refusal"


run(case)
