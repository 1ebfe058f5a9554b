"""A site set up as the manual says. Each loopback address is a machine, with only its own files."""

import shutil

from hypersum.client.cluster import Cluster
from hypersum.deploy import enrolling, founding, setup
from hypersum.deploy.local_processes import free_ports, spawn, stop
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.tls import Identity
from tests.client.commands import COMMAND, wait_for


class Site:
    def __init__(self, folder, control):
        self.root, self.folder, self.pids = folder, folder / "site", {}
        self.port, self.etcd_port, self.etcd_peer_port = free_ports(3)
        ports = {"port": self.port, "etcd_client_port": self.etcd_port, "etcd_peer_port": self.etcd_peer_port}
        self.config = setup.init(self.folder, [control], program="hypersum", settings=Settings(), **ports)
        self.store = "--store", self.folder / "client.toml"
        self.client = Cluster(self.store[1])

    def address(self, host):
        return f"{host}:{self.port}"

    def start(self, host, *options, enroll=True):
        (etc := self.root / host).mkdir(exist_ok=True)
        for name in "cluster.toml", "ca.pem":
            shutil.copy(self.folder / name, etc)
        if enroll:
            shutil.copy(enrolling.enroll(self.folder, [host], ["door.example"])[0], etc / "machine.pem")
        words = "--config", etc / "cluster.toml", "--dir", etc / "data", "--address", self.address(host)
        self.pids[host] = spawn(
            [*COMMAND, "node", *map(str, words), *(options or ["--cores=1"])], etc / "log"
        )

    def found(self):
        founding.found_once(self.folder, 60)
        self.wait()

    def wait(self):
        def are_up():
            status = self.client.call(api.GetStatus())
            return len(status.reports.keys() - status.roster.down) == len(self.pids)

        wait_for(are_up, "all nodes are up")

    def identity(self, host):
        return Identity(self.config, self.root / host, self.root / "elsewhere", host)

    def log(self, host):
        return (self.root / host / "log").read_text()

    def close(self):
        stop(list(self.pids.values()))
