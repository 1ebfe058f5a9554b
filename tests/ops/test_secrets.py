"""What the machines' files give away, and how all of that is replaced."""

import contextlib
import shutil

from msgspec.structs import replace

from hypersum.deploy.local_processes import free_ports, spawn, stop
from hypersum.protocol.config import ClientConfig, ClusterConfig, load, to_toml
from tests.client.commands import COMMAND, run
from tests.ops.etcd_rig import needs_etcd


@needs_etcd
def test_no_machine_has_an_admin_token_and_the_authority_can_be_replaced(tmp_path):
    site, fresh, (port, *etcd_ports) = tmp_path / "site", tmp_path / "fresh", free_ports(3)
    ports = "--port", port, "--etcd-client-port", etcd_ports[0], "--etcd-peer-port", etcd_ports[1]
    for folder in site, fresh:
        run("cluster", "init", "--dir", folder, "--control", "127.0.0.1", *ports)
    config, client = load(site / "cluster.toml", ClusterConfig), load(site / "client.toml", ClientConfig)
    assert client.token not in (site / "cluster.toml").read_text()

    def tokens(code=0, **changes):
        (path := tmp_path / "client.toml").write_bytes(to_toml(replace(client, **changes)))
        done = run("token", "list", "--store", path, code=code)
        return done.err if code else done.out

    @contextlib.contextmanager
    def running():
        words = "--config", site / "cluster.toml", "--dir", tmp_path / "data", "--cores", 1
        pid = spawn([*COMMAND, "node", "--address", f"127.0.0.1:{port}", *map(str, words)], tmp_path / "log")
        try:
            yield
        finally:
            stop([pid])

    with running():
        run("cluster", "found", "--dir", site)
        run("token", "create", "ana", "--role", "read", "--store", site / "client.toml")
        assert "unknown or revoked" in tokens(1, token=config.admin_token)

    # The steps of docs/operations.md.
    for name in "ca.pem", "ca.key":
        shutil.copy(fresh / name, site)
    secret = load(fresh / "cluster.toml", ClusterConfig).secret
    (site / "cluster.toml").write_bytes(to_toml(replace(config, secret=secret)))
    with running():
        assert "ana" in tokens(ca_certificate=(fresh / "ca.pem").read_text())
        assert "certificate" in tokens(1)
    shutil.rmtree(tmp_path / "data/etcd")
