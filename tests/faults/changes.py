"""Episodes in which the operator changes the cluster itself: an upgrade, or two more control nodes."""

import contextlib
import shutil
import time
from collections import Counter
from contextlib import contextmanager

from msgspec.structs import replace

from hypersum.deploy import setup
from hypersum.periods import day_of
from hypersum.protocol.config import ClusterConfig, Control, load, save_secret, to_toml
from tests.capture import forms
from tests.client.commands import Traffic, cells_of
from tests.faults.disks import Disks
from tests.faults.episodes import STEPS, Episodes, Unrecovered
from tests.faults.history import Failed
from tests.faults.load import wait_until_clear
from tests.faults.scenarios import FiveControls
from tests.faults.wire import as_failure
from tests.releases import history, stores
from tests.releases.archives import unpack

FIRST_ETCD_PORT = 3000
MIGRATION_FAULTS = 6


def old_days():
    """Return the cells of each day of the archive, as it must be once it is migrated and published."""
    days = {
        history.EXPIRED: Traffic(history.EXPIRED, 1000).cells(600),
        history.MISCOUNTED: Traffic(history.MISCOUNTED, 1000).cells(),
        history.UNPUBLISHED: Traffic(history.UNPUBLISHED, 1000).cells(900),
        history.NEXT: Counter(),
    }
    for key, packets in forms.bulk_cells(history.SECONDS, history.SOURCES).items():
        days[day_of(key[0])][key] += packets
    return days


class Migration(Episodes):
    """The cluster starts on what release 0.4.0 stored, with the clients already at its door."""

    CATALOG = "sqlite"

    @staticmethod
    def prepare(machines):
        home = machines.client_file.parent
        config = load(home / setup.CONFIG_FILE, ClusterConfig)
        setup.save(
            home, replace(config, name=stores.NAME, admin_token=stores.ADMIN_TOKEN), stores.ADMIN_TOKEN
        )
        (archive := machines.folder / "old" / "archive").mkdir()
        with contextlib.chdir(archive):
            unpack("0.4.0-history")
        for path in home.glob("catalog.sqlite*"):
            path.unlink()
        shutil.copy(archive / "cluster" / "catalog.sqlite", home)
        for machine in machines.all:
            machine.wipe()
            shutil.copytree(archive / "cluster" / "nodes" / machine.id, machine.disk, dirs_exist_ok=True)
        return machines.all[:3]  # The migration waits for the rest, so it can't end before the clients come.

    @contextmanager
    def under_load(self):
        self.load.inherited |= old_days().keys()
        self.load.start()
        try:
            yield
        finally:
            self.load.stop()
        self.check_old_days()

    def migration(self):
        """Each fault strikes just as a machine has written or deleted something. One takes a disk."""
        for machine in self.workers:
            machine.start()
        kinds = self.rng.choices(("kill", "kill", "pause"), k=MIGRATION_FAULTS - 1)
        kinds.insert(self.rng.randrange(1, 3), "empty_disk")
        for kind in kinds:
            coordinator = self.coordinator()
            victim = self.rng.choice(self.workers) if kind == "empty_disk" else coordinator
            everyone = kind == "kill" and self.rng.random() < 0.3
            migrating = self.await_change()
            end = self.inject(kind, self.machines if everyone else [victim], migrating=migrating)
            time.sleep(self.rng.choice((0, 0.5, 3)))
            end()
            if not migrating:
                break

    def await_change(self):
        """Return whether the migration is still under way."""

        def blobs():
            return {(machine.id, name) for machine in self.machines for name in machine.blobs()}

        before, give_up_s = blobs(), time.monotonic() + 10
        while blobs() == before and time.monotonic() < give_up_s:
            time.sleep(0.005)
        # Old captures lie in their days' folders, and are the last thing of format 1 to go.
        return any(".capture" in name for _, name in blobs())

    def check_old_days(self):
        """They have every cell, and their kept captures every byte. A re-send adds nothing."""
        client, sent, expect = self.load.client, history.captures(), self.load.expect

        def insist(attempt, *arguments):
            def converted():
                with as_failure():
                    return attempt(*arguments)

            return self.load.insist(converted)

        for day, cells in old_days().items():
            for receipt in insist(client.receipts, day):
                data = receipt.stored and insist(lambda receipt=receipt: client.capture(receipt).read())
                # Of two files with the same packets, only the first keeps its bytes.
                may_lack = day == history.EXPIRED or receipt.name == "recompressed.pcap"
                is_right = data == sent[f"{receipt.tap}/{receipt.name}"] if data else may_lack
                expect("migration", is_right, f"{receipt.name} of {day} is not as it was sent")
            insist(client.publish, day)
            expect("migration", insist(cells_of, self.load.wire.client_file, day) == cells, f"{day} differs")
            self.load.insist(lambda day=day: self.load.wire.command("verify", day, "--deep"))
        for name in "a/expired.pcap", "b/relayed.pcap", "a/growing.pcap", "b/midnight.pcap":
            ack = insist(client.upload, *name.split("/"), sent[name])
            expect("migration", ack.duplicate, f"{name} was counted again")
        status = self.load.insist(lambda: self.load.wire.call("get-day", day=history.DELETED))
        expect("deletion", not status["receipts"], f"the deleted day is back: {status}")


class Enlarging(FiveControls):
    """Three control nodes become five, by the steps of docs/operations.md, and a fault strikes at each."""

    CONTROLS = 3

    def strike(self, victims):
        end = self.inject(self.rng.choice(("kill", "pause", "partition")), victims, self.rng.choice(STEPS))
        time.sleep(self.rng.choice((0.5, 3, 9)))
        end()

    def wait_for(self, machines):
        def absent():
            try:
                self.load.wire.command("cluster", "wait", *(m.id for m in machines), "--timeout", 30)
            except Failed as error:
                return str(error)
            return ""

        if text := wait_until_clear(absent):
            raise Unrecovered(text)

    def enlarge(self):
        cluster, old = self.faults.machines, [*self.controls, *self.workers]
        path = cluster.client_file.with_name("grown.toml")
        config = load(path.with_name(setup.CONFIG_FILE), ClusterConfig)
        new = [cluster.add(etcd_ports=(FIRST_ETCD_PORT + n, FIRST_ETCD_PORT + n + 1)) for n in (0, 2)]
        control = (*config.control, *(Control(m.id, m.address, *m.ports[1:]) for m in new))
        save_secret(path, to_toml(replace(config, control=control)))
        self.record.note("joined", nodes=[machine.id for machine in new])
        for machine in new:
            machine.command[machine.command.index("--config") + 1] = path
            machine.start()
        for victim in self.rng.choice(new), self.control(), self.rng.choice(self.machines):
            time.sleep(self.rng.uniform(0, 4))
            self.strike([victim])
        self.wait_for(new)
        for machine in old:
            machine.command[machine.command.index("--config") + 1] = path
            self.inject("stop", [machine])()
            if machine.control or self.rng.random() < 0.3:
                self.strike([self.rng.choice(self.controls + new)])
            self.wait_for([machine])
        self.controls += new
        self.load.wire.addresses += [machine.address for machine in new]
        self.disks = Disks(self.machines, self.load)

    def two_controls_off(self):
        self.serve_through("kill", self.rng.sample(self.controls[:3], 2))()
