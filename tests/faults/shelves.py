"""Machines with several disks, each of which is one service. Faults strike a machine, or one of its disks."""

import contextlib
import os
import signal
from pathlib import Path
from typing import NamedTuple

from hypersum.node.label import NEW_DISK_FILE, declare_new
from tests.faults.faults import Faults
from tests.faults.machines import DISK_BYTES, Machine, Machines, descendants, is_same_tenure, run
from tests.faults.scenarios import Storms
from tests.faults.wire import HYPERSUM

MACHINES, BAYS = 6, ("a", "b")  # The first three machines also have a folder for the catalog.
FIRST_PORT, ETCD_PORTS = 7400, (8, 9)


class Bay(NamedTuple):
    """One node of a service, with what `Disks` needs of a machine."""

    id: str
    address: str
    disk: Path
    host: str
    zone: str


class Shelf(Machine):
    """Its `disk` is the system's, on which those of its `bays` are mounted."""

    def equip(self):
        host, first = self.address.rsplit(":", 1)
        folders = [self.disk / name for name in ("catalog",) * self.control + BAYS]
        addresses = [f"{host}:{int(first) + place}" for place in range(len(folders))]
        self.bays = [
            Bay(at, at, one, self.host, self.zone) for at, one in zip(addresses, folders, strict=True)
        ]
        self.ports += [int(first) + place for place in range(1, len(folders))]
        self.command[self.command.index("--cores") + 1] = str(len(folders))
        for folder in folders:
            folder.mkdir()
            self.command += ["--catalog-dir" if folder.name == "catalog" else "--dir", folder]
        for bay in self.data_bays:
            mount_new(bay.disk)

    bays = ()

    @property
    def data_bays(self):
        return self.bays[-len(BAYS) :]

    def blobs(self, part=""):
        roots = (bay.disk / "blobs" / part for bay in self.bays)
        return {
            f"{Path(at).name}/{name}" for root in roots for at, _, names in os.walk(root) for name in names
        }

    def wipe(self):
        for bay in self.bays:
            run("find", bay.disk, "-mindepth", "1", "-delete")
            declare_new(bay.disk)

    def restore_disk(self):
        replaced = [bay for bay in self.bays if not is_same_tenure(bay.disk, self.old_disk / bay.disk.name)]
        self.wipe()
        for bay in self.bays:
            (bay.disk / NEW_DISK_FILE).unlink()
            run("cp", "-a", f"{self.old_disk / bay.disk.name}/.", bay.disk)
        for bay in replaced:
            declare_new(bay.disk)

    def pids_of(self, bay):
        found = []
        for pid in self.pids()[1:]:
            with contextlib.suppress(OSError):
                if bytes(bay.disk) in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                    found += [pid, *descendants(pid)]
        return found


def mount_new(folder):
    run("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", folder)


class Shelved(Machines):
    def create(self, home, count, controls, catalog, options):
        addresses = [f"127.0.0.{2 + index}:{FIRST_PORT + 10 * index}" for index in range(count)]
        options = [*options, "--etcd-client-port", 1, "--etcd-peer-port", 2]
        run(
            *HYPERSUM, "cluster", "init", "--dir", home, "--control", ",".join(addresses[:controls]), *options
        )
        config = (home / "cluster.toml").read_text()
        etcd_ports = [
            [FIRST_PORT + 10 * index + offset for offset in ETCD_PORTS] for index in range(controls)
        ]
        for client, peer in etcd_ports:  # The firewall knows a machine by its ports.
            config = config.replace("port = 1\n", f"port = {client}\n", 1)
            config = config.replace("port = 2\n", f"port = {peer}\n", 1)
        (home / "cluster.toml").write_text(config)
        for index, address in enumerate(addresses):
            (disk := home / "nodes" / str(index)).mkdir(parents=True)
            command = [*HYPERSUM, "node", "--config", home / "cluster.toml", "--address", address]
            command += ["--zone", "abc"[index % 3], "--cores", "1"]
            entry = {"id": address, "address": address, "control": index < controls}
            entry |= {"command": command, "dir": disk}
            yield Shelf(index, entry, etcd_ports[index] if index < controls else (), self.folder, True)

    def _give_disk(self, machine, image):
        mount_new(machine.disk)
        machine.equip()


class BayFaults(Faults):
    def _bays(self, victims):
        return [(machine, self.rng.choice(machine.data_bays)) for machine in victims]

    def _signal(self, victims, number):
        for machine, bay in self._bays(victims):
            for pid in machine.pids_of(bay):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def kill_bay(self, victims):
        """The service starts that disk's node again."""
        self._signal(victims, signal.SIGKILL)
        return lambda: None

    def pause_bay(self, victims):
        self._signal(victims, signal.SIGSTOP)
        return lambda: [machine.signal(signal.SIGCONT) for machine in victims]

    def flip_bits(self, victims):
        for _, bay in self._bays(victims):
            self._flip(sorted((bay.disk / "blobs").glob("*/*")), self.rng.choice((3, 30, 1000)))
        return lambda: None

    def replace_bay(self, victims):
        """A disk is pulled while the service runs, and a new one takes its place."""
        bays = [bay for _, bay in self._bays(victims)]
        for bay in bays:
            run("umount", "--lazy", bay.disk)

        def end():
            for bay in bays:
                self._require_bare(bay)
                mount_new(bay.disk)
                run(*HYPERSUM, "cluster", "new-disk", bay.disk)

        return end

    def unmount_bay(self, victims):
        """A disk is unmounted while the service runs, and then mounted again."""
        bays = {bay: self.machines.folder / "old" / bay.id for _, bay in self._bays(victims)}
        for bay, aside in bays.items():
            aside.mkdir(exist_ok=True)
            run("mount", "--move", bay.disk, aside)

        def end():
            for bay, aside in bays.items():
                self._require_bare(bay)
                run("mount", "--move", aside, bay.disk)

        return end

    def _require_bare(self, bay):
        stored = list(bay.disk.glob("blobs/*/*"))
        self.load.expect("disks", not stored, f"a bare mount point took {stored[:3]}")


class Shelves(Storms):
    MACHINES, OF_DISKS = Shelved, (*Storms.OF_DISKS, "replace_bay")

    def __init__(self, machines, load, seed):
        super().__init__(machines, load, seed)
        self.faults = BayFaults(machines, load, self.faults.rng)
        whole = "kill", "stop", "pause", "empty_disk", "old_disk", "flip_bits", "partition", "one_way_in"
        self.kinds = {kind: self.kinds[kind] for kind in whole}
        self.kinds |= {"kill_bay": 3, "pause_bay": 3, "replace_bay": 6, "unmount_bay": 6}

    @staticmethod
    def nodes_of(machines):
        return [bay for machine in machines for bay in machine.bays]

    @staticmethod
    def prepare(machines):
        for machine in machines.all:
            machine.start()
        run(*HYPERSUM, "cluster", "found", "--dir", machines.client_file.parent)
        nodes = (bay.id for bay in Shelves.nodes_of(machines.all))
        run(*HYPERSUM, "cluster", "wait", *nodes, "--store", machines.client_file)
        return []

    def draw(self):
        shapes = {self.storm: 12, self.zone: 2, self.everything: 1, self.long: 1}
        self.play(self.rng.choices(list(shapes), list(shapes.values()))[0])
