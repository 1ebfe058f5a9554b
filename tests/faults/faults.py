"""The faults. Each breaks some machines, and returns the function that ends it."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time

from tests.faults.load import wait_until_clear
from tests.faults.machines import DISK_BYTES, program, run

MOMENT_S = 3  # How long to wait for a step to happen on the victim.
DETACH_S = 10
RENAMES, UNLINKS, SYNCS = "rename,renameat,renameat2", "unlink,unlinkat", "fsync,fdatasync"


class Faults:
    def __init__(self, machines, load, rng):
        self.machines, self.load, self.rng = machines, load, rng

    def wait_for(self, step, machine):
        """Return at a step of the machine's work, as its files show it. Says whether it came."""
        if step == "publication":
            self.load.publishing.clear()
            came = self.load.publishing.wait(MOMENT_S)
            time.sleep(self.rng.uniform(0, 0.4))
            return came
        before, give_up_s = machine.blobs(), time.monotonic() + MOMENT_S
        while time.monotonic() < give_up_s:
            now = machine.blobs()
            new = {name.partition("/")[0] for name in now - before}
            if {
                "any": True,
                "upload": any(machine.disk.glob("drafts/*")),
                "shard": any(".stripe-" in name for name in now - before),
                "commit": new & {"captures", "journal"},
                "merge": new - {"captures", "journal"},
                "deletion": before - now,
            }[step]:
                return True
            before = now
            time.sleep(0.005)
        return False

    def kill(self, victims, change=lambda machine: None):
        for machine in victims:
            machine.signal(signal.SIGKILL)
        for machine in victims:
            machine.kill()
            change(machine)
        return lambda: self._restart(victims)

    def _restart(self, victims):
        for machine in victims:
            if not machine.running:
                machine.kill()
                machine.start()

    def power_loss(self, victims):
        """Die without closing any connection, and lose every write that wasn't synced."""
        self.pause(victims)
        for machine in victims:
            machine.image.cut_power()
        self.machines.forget_connections(victims)
        for machine in victims:
            machine.signal(signal.SIGKILL)

        def end():
            for machine in victims:
                machine.kill()
            self.load.record.note("dropped", files=sum(machine.image.restore_power() for machine in victims))
            self._restart(victims)

        return end

    def stop(self, victims):
        """An operator's restart."""
        for machine in victims:
            machine.signal(signal.SIGTERM, with_etcd=False)
        for machine in victims:
            with contextlib.suppress(subprocess.TimeoutExpired):
                machine.process.wait(10)
        return self.kill(victims)

    def pause(self, victims, with_etcd=True):
        for machine in victims:
            machine.signal(signal.SIGSTOP, with_etcd=with_etcd)
        return lambda: [machine.signal(signal.SIGCONT) for machine in victims]

    def pause_node_only(self, victims):
        """Its etcd member runs on."""
        return self.pause(victims, with_etcd=False)

    def _one_process_each(self, victims, number):
        pids = [self.rng.choice(found) for machine in victims if (found := machine.pids(with_etcd=False))]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def pause_one_process(self, victims):
        self._one_process_each(victims, signal.SIGSTOP)
        return lambda: [machine.signal(signal.SIGCONT) for machine in victims]

    def kill_one_process(self, victims):
        """A node's processes fail as one, so that its supervisor starts it again."""
        pids = [pid for machine in victims for pid in machine.pids()]
        self._one_process_each(victims, signal.SIGKILL)
        left = wait_until_clear(lambda: [pid for pid in pids if program(pid)], DETACH_S * 3)
        self.load.expect("service", not left, f"processes {left} outlive another of their node")
        return self.kill(victims)

    def stutter(self, victims):
        """Stand still again and again, for about as long as the others' patience."""
        still_s, ended = self.rng.choice((0.7, 1.3, 2, 3)), threading.Event()

        def repeat():
            while not ended.wait(0.3):
                resume = self.pause(victims)
                ended.wait(still_s)
                resume()

        (thread := threading.Thread(target=repeat, daemon=True)).start()
        return lambda: (ended.set(), thread.join())

    def empty_disk(self, victims):
        return self.kill(victims, lambda machine: machine.wipe())

    def old_disk(self, victims):
        return self.kill(victims, lambda machine: machine.restore_disk())

    def lose_catalog(self, victims):
        """etcd's folder is gone from every control node, or old on all of them. The blobs stay."""
        old = self.rng.random() < 0.5

        def change(machine):
            shutil.rmtree(machine.disk / "etcd")
            if old:
                shutil.copytree(machine.old_disk / "etcd", machine.disk / "etcd")

        return self.kill(victims, change)

    def flip_bits(self, victims):
        for machine in victims:
            self._flip(sorted((machine.disk / "blobs").glob("*/*")), self.rng.choice((3, 30, 1000)))
        return lambda: None

    def flip_bits_while_off(self, victims):
        def change(machine):
            self.flip_bits([machine])
            files = sorted(machine.disk.glob("etcd/member/*/*"))
            self._flip([path for path in files if path.suffix != ".tmp"], self.rng.randint(1, 2))

        return self.kill(victims, change)

    def _flip(self, paths, count):
        for path in self.rng.sample(paths, min(count, len(paths))):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                # etcd's files are mostly room that is yet to be used.
                if data := file.read().rstrip(b"\0"):
                    file.seek(at := self.rng.randrange(len(data)))
                    file.write(bytes([data[at] ^ 1 << self.rng.randrange(8)]))

    def full_disk(self, victims):
        for machine in victims:
            machine.leave_free(self.rng.choice((0, 0, 1 << 16, 1 << 22)))

        def end():
            for machine in victims:
                machine.resize(DISK_BYTES)

        return end

    def nearly_full_disk(self, victims):
        """Something else fills 97% of each disk."""
        for machine in victims:
            run("fallocate", "-l", 300 << 20, machine.disk / "filler")
            machine.leave_free(10 << 20)

        def end():
            for machine in victims:
                machine.resize(DISK_BYTES)
                (machine.disk / "filler").unlink()

        return end

    def slow_disk(self, victims):
        delay_us = self.rng.choice((100_000, 700_000, 4_000_000))
        return self._inject(victims, SYNCS, f"delay_enter={delay_us}")

    def hung_disk(self, victims):
        return self._inject(victims, SYNCS, f"delay_enter={2 * 10**9}")

    def failing_fsync(self, victims):
        return self._inject(victims, SYNCS, f"error=EIO:when={self.rng.choice(('1+', '2+3'))}")

    def kill_in_call(self, victims):
        """Die exactly on entering an fsync, a rename or a deletion."""
        calls = self.rng.choice((SYNCS, RENAMES, UNLINKS))
        detach = self._inject(victims, calls, f"signal=KILL:when={self.rng.randint(1, 3)}", with_etcd=False)

        def end():
            detach()
            self.kill(victims)()

        return end

    def _inject(self, victims, calls, action, with_etcd=True):
        pids = [str(pid) for machine in victims for pid in machine.pids(with_etcd)]
        command = ["strace", "-f", "-qq", "-o", "/dev/null", f"--trace={calls}", f"--inject={calls}:{action}"]
        tracer = subprocess.Popen([*command, "-p", ",".join(pids)], stderr=subprocess.PIPE)

        def detach():
            tracer.terminate()
            try:
                tracer.wait(DETACH_S)
            except subprocess.TimeoutExpired:
                # It can wait for ever for a process that has died. The kernel then detaches for it.
                tracer.kill()
                self.load.record.note("tracer-killed")
            complaint = tracer.communicate()[1].decode()
            self.load.expect("harness", "not permitted" not in complaint, complaint)

        return detach

    def skew_clock(self, victims):
        """Start hours off, jump to another wrong time, and in the end jump back."""
        self.kill(victims)
        for machine in victims:
            machine.start(self.rng.choice((-26, -3, 3, 26)))

        def end():
            for machine in victims:
                machine.set_clock(self.rng.choice((-9, 9)))
            time.sleep(2.5)
            for machine in victims:
                machine.set_clock(0)

        return end

    def _rest(self, victims):
        return [machine for machine in self.machines.all if machine not in victims]

    def partition(self, victims, others=None, percent=100):
        others = others or self._rest(victims)
        ends = [self.machines.cut(*way, percent=percent) for way in ((victims, others), (others, victims))]
        return lambda: [end() for end in ends]

    def lossy_links(self, victims):
        return self.partition(victims, percent=self.rng.choice((3, 10, 30)))

    def partial_partition(self, victims):
        """The victims lose only some of the others."""
        return self.partition(victims, self.rng.sample(self._rest(victims), self.rng.randint(1, 4)))

    def one_way_out(self, victims):
        return self.machines.cut(victims, self._rest(victims), calls_only=self.rng.random() < 0.6)

    def one_way_in(self, victims):
        return self.machines.cut(self._rest(victims), victims, calls_only=self.rng.random() < 0.6)
