"""A cluster as `cluster init` makes it: enrolled machines with several nodes, behind two proxies.

Its faults hit whole machines. They include slow links and processors, and coordinators that keep changing.
"""

import os
import signal
import subprocess
import threading
import time
from contextlib import suppress
from itertools import count

from hypersum.control.state.leases import BACKLOG_LEASES, LEASES
from tests.faults.episodes import Episodes
from tests.faults.faults import Faults
from tests.faults.history import Failed
from tests.faults.load import wait_until_clear
from tests.faults.machines import Machine, Machines, groups, ports, run
from tests.faults.scenarios import Storms
from tests.faults.wire import HYPERSUM

HOSTS = (0, 1, 2, 3, 4, 5, 0, 3, 4, 4)  # Of each node. The first three are control nodes.
FIRST_PORT, DOOR_PORTS = 7400, (8888, 8889)


class Enrolled(Machines):
    def create(self, home, count, controls, catalog, options):
        hosts = [f"127.0.0.{2 + host}" for host in HOSTS[:count]]
        addresses = [f"{host}:{FIRST_PORT + 10 * index}" for index, host in enumerate(hosts)]
        options = [*options, "--etcd-client-port", 1, "--etcd-peer-port", 2]
        run(
            *HYPERSUM, "cluster", "init", "--dir", home, "--control", ",".join(addresses[:controls]), *options
        )
        run(*HYPERSUM, "cluster", "enroll", "--dir", home, *set(hosts))
        config = (home / "cluster.toml").read_text()
        etcd_ports = [[FIRST_PORT + 10 * index + offset for offset in (1, 2)] for index in range(controls)]
        for client, peer in etcd_ports:  # The firewall knows a node by its ports, so no two may share one.
            config = config.replace("port = 1\n", f"port = {client}\n", 1)
            config = config.replace("port = 2\n", f"port = {peer}\n", 1)
        (home / "cluster.toml").write_text(config)
        for index, (host, address) in enumerate(zip(hosts, addresses, strict=True)):
            (etc := home / host).mkdir(exist_ok=True)
            (disk := home / "nodes" / str(index)).mkdir(parents=True)
            run("cp", home / "cluster.toml", home / "ca.pem", etc)
            run("cp", home / "machines" / f"{host}.pem", etc / "machine.pem")
            command = [*HYPERSUM, "node", "--config", etc / "cluster.toml", "--dir", disk]
            command += ["--address", address, "--zone", "abc"[HOSTS[index] % 3], "--cores", "1"]
            entry = {"id": address, "address": address, "control": index < controls}
            entry |= {"command": command, "dir": disk, "host": host}
            yield Machine(index, entry, etcd_ports[index] if index < controls else (), self.folder, True)


class SiteFaults(Faults):
    def __init__(self, machines, load, rng):
        super().__init__(machines, load, rng)
        self._links, self._doors = count(1), {port: self._open(port) for port in DOOR_PORTS}
        self.far_file = machines.client_file.with_name("far.toml")
        doors = [f"127.0.0.1:{port}" for port in DOOR_PORTS]
        self.far_file.write_text(f"proxy = {doors}\n{machines.client_file.read_text()}")
        run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")

    def _open(self, port):
        """Start a proxy. It ends with the cluster's namespaces."""
        path = self.machines.folder / f"{port}.conf"
        path.write_text(f"Port {port}\nListen 127.0.0.1\nMaxClients 10000\nTimeout 600\nLogLevel Critical\n")
        return subprocess.Popen(["tinyproxy", "-d", "-c", path], stdout=subprocess.DEVNULL)

    def lose_proxy(self, _):
        """One of the two dies, or stands still."""
        port = self.rng.choice(DOOR_PORTS)
        self._doors[port].send_signal(self.rng.choice((signal.SIGKILL, signal.SIGSTOP)))

        def end():
            self._doors[port].kill()
            self._doors[port].wait()
            self._doors[port] = self._open(port)

        return end

    def slow_link(self, victims):
        """All that the victims send and get, from clients too, shares a few megabits a second."""
        name, rate = next(self._links), self.rng.choice(("2mbit", "8mbit", "30mbit"))
        run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", f"1:{name}", "htb", "rate", rate)
        matches = f"ct mark {groups(victims)}", f"tcp sport {ports(victims)}", f"tcp dport {ports(victims)}"
        rules = "".join(f"{match} meta priority set 1:{name}\n" for match in matches)
        chain = f"chain leaving {{ type filter hook output priority 1;\n{rules}}}"
        run("nft", "-f", "-", input=f"table ip slow{name} {{\n{chain}\n}}\n")
        return lambda: run("nft", "delete", "table", "ip", f"slow{name}")

    def slow_cpu(self, victims):
        """Run for a tenth of the time."""
        pids, ended = [pid for machine in victims for pid in machine.pids()], threading.Event()

        def repeat():
            while not ended.is_set():
                for number, wait_s in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
                    for pid in pids:
                        with suppress(ProcessLookupError):
                            os.kill(pid, number)
                    time.sleep(wait_s)

        (thread := threading.Thread(target=repeat, daemon=True)).start()
        return lambda: (ended.set(), thread.join())


class Flapping(Episodes):
    """Half of the episodes strike one coordinator after another."""

    def draw(self):
        self.play(self.rng.choice((self.flap, self.flap, self.flap, self.two, self.two, self.zone)))

    def flap(self):
        """Each new coordinator is struck within two seconds of taking over."""

        def leads(machine):
            with suppress(Failed):
                other = self.rng.choice([each for each in self.controls if each is not machine])
                return self.load.wire.call("get-status", other.address)["coordinator"] == machine.id
            return True

        for turn in range(self.rng.randint(3, 6)):
            victim, kind = (
                self.coordinator(),
                self.rng.choice(("kill", "pause", "pause_node_only", "partition")),
            )
            end = self.inject(kind, [victim], recovering=bool(turn), flapping=True)
            wait_until_clear(lambda victim=victim: leads(victim), 15)
            end()
            time.sleep(self.rng.uniform(0, 2))


class Crowded(Flapping):
    """Each episode begins in a backlog, unless none comes in time."""

    def draw(self):
        def is_quiet():
            with suppress(Failed):
                return sum(key.startswith(LEASES) for key in self.load.wire.call("backup")) < BACKLOG_LEASES
            return True

        self.record.note("backlog", came=not wait_until_clear(is_quiet, 60))
        super().draw()


class Site(Flapping):
    MACHINES = Enrolled
    SLOW = ("slow_link", "slow_cpu", "slow_disk")

    def __init__(self, machines, load, seed):
        super().__init__(machines, load, seed)
        self.faults = SiteFaults(machines, load, self.faults.rng)
        self.kinds |= dict.fromkeys(self.SLOW, 4)

    @staticmethod
    def prepare(machines):
        for machine in machines.all:
            machine.start()
        run(*HYPERSUM, "cluster", "found", "--dir", machines.client_file.parent)
        run(*HYPERSUM, "cluster", "wait", *(m.id for m in machines.all), "--store", machines.client_file)
        return []

    def draw(self):
        if episode := self.rng.choices((self.flap, self.one_door, self.limp, None), (2, 2, 1, 8))[0]:
            self.play(episode)
        else:
            Episodes.draw(self)

    def beside(self, node):
        """Return all the nodes of its machine."""
        return [other for other in self.machines if other.host == node.host]

    def two_hosts(self):
        plain = [worker for worker in self.workers if not any(node.control for node in self.beside(worker))]
        first = self.beside(self.control() if self.rng.random() < 0.65 else self.rng.choice(plain))
        return [first, self.beside(self.rng.choice([worker for worker in plain if worker not in first]))]

    def pair(self):
        return [node for nodes in self.two_hosts() for node in nodes]

    def two(self):
        self.overlap(self.two_hosts())

    def one_door(self):
        end = self.inject("lose_proxy", [])
        self.two()
        end()

    def limp(self):
        """One node is slow for longer than every timeout, and service must not wait for it."""
        self.serve_through(self.rng.choice(self.SLOW), [self.rng.choice(self.pair())])()


class StormySite(Storms, Site):
    pass
