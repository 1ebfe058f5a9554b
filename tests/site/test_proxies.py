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
from tests.client.commands import Traffic, cells_of, run, write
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
