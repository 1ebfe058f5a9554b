"""A node that is started wrongly says why, and doesn't join as something else."""

import shutil
import socket

import pytest

from hypersum.deploy.addresses import member_at
from hypersum.deploy.local_processes import free_ports, spawn, stop
from hypersum.errors import HypersumError
from hypersum.protocol.config import ClusterConfig, Control
from tests.client.commands import COMMAND, run, wait_for
from tests.ops.etcd_rig import needs_etcd

CONFIG = ClusterConfig("name", "secret", "token", (Control("first", "127.0.0.2:7400"),), "sqlite")


def member(address, listen, node_id=None):
    return member_at(CONFIG, address, listen=listen, node_id=node_id, zone="a", cores=1)


@pytest.mark.parametrize(
    ("address", "listen", "node_id", "cause"),
    [
        ("localhost:7400", "0.0.0.0", None, "give --address 127.0.0.2:7400"),
        ("localhost:7400", "127.0.0.2", None, "give --address 127.0.0.2:7400"),
        ("127.0.0.2:7400", "127.0.0.2", "mine", "no --id"),
        ("0.0.0.0:7500", "0.0.0.0", None, "by which other machines reach"),
        ("[::]:7500", "::", None, "by which other machines reach"),
    ],
)
def test_an_address_that_others_would_mistake_is_refused(address, listen, node_id, cause):
    with pytest.raises(HypersumError, match=cause):
        member(address, listen, node_id)


def test_a_worker_may_share_a_machine_with_a_control_node():
    assert member("127.0.0.2:7400", "0.0.0.0").control
    assert not member("127.0.0.2:7500", "0.0.0.0").control
    assert not member("127.0.0.3:7400", "127.0.0.3").control


@needs_etcd
def test_systemd_is_told_once_that_a_node_listens_and_never_of_one_that_cannot(tmp_path, monkeypatch):
    port, client_port, peer_port = free_ports(3)
    ports = "--port", port, "--etcd-client-port", client_port, "--etcd-peer-port", peer_port
    run("cluster", "init", "--dir", tmp_path, "--control", "127.0.0.1", *ports)
    assert "Type=notify" in (tmp_path / "hypersum.service").read_text()
    words = ["node", "--config", tmp_path / "cluster.toml", "--address", f"127.0.0.1:{port}", "--cores", 2]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"\0hypersum-{port}")
        manager.settimeout(60)
        monkeypatch.setenv("NOTIFY_SOCKET", f"@hypersum-{port}")
        pid = spawn([*COMMAND, *map(str, words), "--dir", str(tmp_path / "first")], tmp_path / "log")
        try:
            assert manager.recv(100) == b"READY=1"
            socket.create_connection(("127.0.0.1", port)).close()
            run("cluster", "wait", "--store", tmp_path / "client.toml")  # etcd would have spoken by now.
            assert "in use" in run(*words, "--dir", tmp_path / "second", code=1).err
        finally:
            stop([pid])
        manager.setblocking(False)
        with pytest.raises(BlockingIOError):
            manager.recv(100)


def test_the_unit_listens_on_ipv6_for_ipv6_addresses(tmp_path):
    run("cluster", "init", "--dir", tmp_path, "--control", "[2001:db8::1],[2001:db8::2],[2001:db8::3]")
    assert "--listen :: " in (tmp_path / "hypersum.service").read_text()


def test_a_wrong_secret_stops_a_node_with_one_line(cluster, tmp_path):
    for name in "ca.pem", "ca.key":
        shutil.copy(cluster.directory / name, tmp_path)
    text = (cluster.directory / "cluster.toml").read_text()
    (config := tmp_path / "cluster.toml").write_text(text.replace(cluster.config.secret, "0" * 64))
    address = f"127.0.0.1:{free_ports(1)[0]}"
    done = run(
        "node", "--config", config, "--dir", tmp_path / "data", "--address", address, "--cores", 1, code=1
    )
    assert "refuses its secret" in done.err.splitlines()[-1]


@needs_etcd
def test_a_waiting_control_node_names_those_that_do_not_answer(tmp_path):
    port, log = free_ports(1)[0], tmp_path / "log"
    run("cluster", "init", "--dir", tmp_path, "--control", "127.0.0.2,127.0.0.3,127.0.0.4", "--port", port)
    words = "--config", tmp_path / "cluster.toml", "--dir", tmp_path / "data", "--cores", 1
    pid = spawn([*COMMAND, "node", "--address", f"127.0.0.2:{port}", *map(str, words)], log)
    try:
        wait_for(lambda: "etcd isn't started" in log.read_text(), "the report")
    finally:
        stop([pid])
    assert all(f"127.0.0.{number}:{port}" in log.read_text() for number in (3, 4))
