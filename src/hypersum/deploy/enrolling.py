"""Gives each machine a key of its own, so that the authority's key never leaves the site's folder."""

import time
from collections.abc import Sequence
from pathlib import Path

from hypersum.deploy.setup import CONFIG_FILE
from hypersum.protocol import tls
from hypersum.protocol.config import ClusterConfig, load, save_secret
from hypersum.protocol.tls_names import plain_host

MACHINES = "machines"


def enroll(directory: Path, hosts: Sequence[str], also_named: Sequence[str] = ()) -> list[Path]:
    """Write and return `machines/HOST.pem` for each. A machine that cluster.toml names gets a control key."""
    config = load(directory / CONFIG_FILE, ClusterConfig)
    control = tls.control_hosts(config)
    hosts, further = list(map(plain_host, hosts)), tuple(map(plain_host, also_named))
    ca_pem, paths = (directory / config.ca_certificate).read_bytes(), []
    authority = tls.read_authority(ca_pem, directory / config.ca_key)
    (directory / MACHINES).mkdir(mode=0o700, exist_ok=True)
    for host in dict.fromkeys(hosts):
        label = tls.Label(host, tls.checksum(ca_pem), int(time.time()), 0, further, host in control)
        paths.append(path := directory / MACHINES / f"{host}.pem")
        save_secret(path, tls.issue(authority, label, tls.ENROLLED_LIFETIME_S))
    return paths
