"""Gives a node of a `Site` its own key."""

import shutil
import subprocess

from lib import HYPERSUM


def enroll(site, node, clock=""):
    host = site.id(node).partition(":")[0]
    words = [HYPERSUM, "cluster", "enroll", "--dir", site.dir, host]
    subprocess.run(["faketime", "-f", clock, *words] if clock else words, check=True, capture_output=True)
    (own := site.dir.parent / host).mkdir()
    for name in "cluster.toml", "ca.pem":
        shutil.copy(site.dir / name, own)
    shutil.copy(site.dir / "machines" / f"{host}.pem", own / "machine.pem")
    site.configs[node] = own
    return host
