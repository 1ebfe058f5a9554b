"""Taps and analysts who can reach nothing but stock CONNECT proxies."""

import contextlib
import os
import signal
import subprocess
import sys

import pytest
from msgspec.structs import replace

from hypersum.client.net import proxies
from hypersum.client.net.transport import Transport, Unreachable
from hypersum.deploy.local_processes import free_ports
from hypersum.protocol.config import ClientConfig, load
from tests.client.commands import COMMAND, Traffic, cells_of, run, write
from tests.site.programs import needs, serving

DAY = "2027-01-04"
# Python runs this first in every process of a command.
FIREWALL = """
import sys
def check(event, arguments):
    if event == "socket.connect" and isinstance(to := arguments[1], tuple) and to[1] not in {ports}:
        print("FIREWALL", to, file=sys.stderr)
        raise ConnectionRefusedError
sys.addaudithook(check)
"""


@pytest.fixture
def doors(tmp_path):
    """Two proxies' processes, by port."""
    with contextlib.ExitStack() as stack:

        def start(port):
            text = f"Port {port}\nListen 127.0.0.1\nMaxClients 500\nTimeout 600\n"
            command = "tinyproxy", "-d", "-c", write(tmp_path / f"{port}.conf", text.encode())
            return stack.enter_context(serving(command, port))

        yield {port: start(port) for port in free_ports(2)}


@needs("tinyproxy")
@pytest.mark.slow
def test_commands_and_python_work_with_only_a_proxy_reachable(cluster, doors, tmp_path):
    client, traffic = tmp_path / "far.toml", Traffic(DAY)
    named = [word for port in doors for word in ("--proxy", f"127.0.0.1:{port}")]
    run("token", "create", "far", "--role", "admin", "--out", client, *named, "--store", cluster.client_file)
    write(tmp_path / "wall/sitecustomize.py", FIREWALL.format(ports=list(doors)).encode())
    walled = os.environ | {"PYTHONPATH": str(tmp_path / "wall"), "HYPERSUM_STORE": str(client)}
    direct = f"import socket; socket.create_connection({tuple(cluster.nodes[0].address.split(':'))})"
    assert (
        b"FIREWALL" in subprocess.run([sys.executable, "-c", direct], env=walled, capture_output=True).stderr
    )
    next(iter(doors.values())).kill()

    for words in (
        ("send", write(tmp_path / "east/a.pcap", traffic.pcap())),
        ("publish", DAY),
        ("packets", DAY, "--out", tmp_path / "back.pcapng"),
        ("verify", DAY, "--deep"),
    ):
        assert "FIREWALL" not in run(*words, env=walled).err
    script = f"import hypersum; print(hypersum.open({str(client)!r}).day('{DAY}').sum())"
    assert int(subprocess.check_output([sys.executable, "-c", script], env=walled)) > 0
    assert cells_of(client, DAY) == traffic.cells()


@contextlib.contextmanager
def own_network():
    """Yield the id of a process that has a network with nothing but its loopback."""
    command = "unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            pytest.skip("needs the right to make a network namespace")
        yield process.pid


def within(pid, *words, code=0):
    command = ["nsenter", "--net", "--target", *map(str, (pid, *words))]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.returncode == code, done.stderr
    return done.stdout + done.stderr


@needs("tinyproxy")
@needs("ip")
@pytest.mark.slow
def test_a_client_with_no_route_to_any_node_gets_the_same_answers(tmp_path):
    near, far, door = tmp_path / "site/client.toml", tmp_path / "far.toml", "192.0.2.1"
    with own_network() as site, own_network() as laptop, contextlib.ExitStack() as stack:
        within(site, "ip", "link", "add", "wire", "type", "veth", "peer", "name", "wire", "netns", laptop)
        for pid, address in (site, door), (laptop, "192.0.2.2"):
            within(pid, "sh", "-c", f"ip address add {address}/24 dev wire && ip link set wire up")
        config = write(tmp_path / "door.conf", f"Port 8888\nListen {door}\nMaxClients 500\n".encode())
        command = "nsenter", "--net", "--target", str(site), "tinyproxy", "-d", "-c", config
        stack.callback(stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL)).kill)
        within(site, *COMMAND, "cluster", "up", "--dir", near.parent, "--nodes", 3, "--detach")
        stack.callback(within, site, *COMMAND, "cluster", "down", "--dir", near.parent)
        words = "--role", "admin", "--out", far, "--proxy", f"{door}:8888", "--store", near
        within(site, *COMMAND, "token", "create", "far", *words)

        send = *COMMAND, "send", write(tmp_path / "east/a.pcap", Traffic(DAY, 100_000).pcap())
        assert send[-1].stat().st_size > 2**22  # So it goes in pieces, to several nodes.
        within(laptop, *send, "--timeout", 1, "--store", near, code=1)
        within(laptop, *send, "--store", far)
        within(laptop, *COMMAND, "publish", DAY, "--store", far)
        for words in (
            ("top", DAY),
            ("export", DAY, "--out", "-", "--format", "csv"),
            ("drill", DAY, "--by", "tap"),
        ):
            ask = *COMMAND, *words, "--store"
            assert within(laptop, *ask, far) == within(site, *ask, near)
        within(laptop, *COMMAND, "verify", DAY, "--deep", "--store", far)
        within(laptop, *COMMAND, "archive", DAY, "--to", tmp_path / "archive", "--store", far)
    assert cells_of(tmp_path / "archive", DAY) == Traffic(DAY, 100_000).cells()


@needs("tinyproxy")
def test_a_silent_proxy_is_passed_over_and_each_failure_is_named(cluster, doors, monkeypatch):
    monkeypatch.setattr(proxies, "FAILOVER_S", 0.5)
    config = replace(load(cluster.client_file, ClientConfig), proxy=tuple(f"127.0.0.1:{p}" for p in doors))
    transport = Transport(config)

    def door():
        with contextlib.closing(transport.connect(cluster.nodes[0].address, 30)) as connection:
            return connection.sock.getpeername()[1]

    doors[first := door()].send_signal(signal.SIGSTOP)
    assert door() != first
    for process in doors.values():
        process.kill()
    with pytest.raises(Unreachable) as failure:
        door()
    assert all(f"the proxy {proxy}" in str(failure.value) for proxy in config.proxy)


def test_a_malformed_proxy_is_refused_before_a_token_is_made(cluster, tmp_path):
    words = "token", "create", "ana", "--role", "read", "--store", cluster.client_file
    assert "HOST:PORT" in run(*words, "--out", tmp_path / "a", "--proxy", "socks5://x:1", code=1).err
    run(*words)
