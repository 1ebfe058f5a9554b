"""A sender of many tiny files at once, which travel in bundles."""

import json
import shutil
from contextlib import ExitStack, suppress

import msgspec

from hypersum.protocol.uploads import TINY_BYTES
from tests.faults import captures
from tests.faults.history import Failed
from tests.faults.taps import Tap
from tests.faults.wire import as_failure

BUNDLE_S = 60  # With less patience, a client makes no bundle.


class Bundler(Tap):
    def __init__(self, name, load):
        super().__init__(name, load)
        self.rng.seed(f"{load.seed} bundles")  # It shares its name with a relay.

    def step(self):
        """Send new files together with copies, early copies and forks. Then send the rest one by one."""
        day, files = self.load.calendar.day(), []
        for _ in range(self.rng.randint(2, self.load.shape.bundle_streams)):
            start_s = self.rng.choice((9 * 3600, 9 * 3600, 86400 - 2700))
            start, *ends = (self.runs(day, start_s=start_s + 1800 * n, runs=30) for n in (0, 1, 1))
            kind = self.rng.random()
            files += self.branches(start, ends) if kind < 0.2 else self.write(start, *ends[: kind < 0.5])
        files += self.rng.sample(files, 2)
        self.rng.shuffle(files)
        with self.load.calendar.using({day for file in files for day in file.days}) as is_open:
            if is_open:
                for capture in self.together(files):
                    self.insist(capture)

    def together(self, files):
        """Try once, and return the files that weren't acknowledged."""
        by_command, sends = self.rng.random() < 0.25, {}
        for number, capture in enumerate(files):
            form, data = self.encode(capture)
            sends[f"{number}.pcap{form}"] = capture, data, None
        if not by_command and self.rng.random() < 0.3:
            sends["bad.pcap"] = files[0], captures.spoil(files[0]), "corrupt"
        assert all(len(data) <= TINY_BYTES for _, data, _ in sends.values())
        way, acks, cause = self.commands if by_command else self.bundle, {}, Failed("left out of its bundle")
        records = {name: ExitStack() for name in sends}
        events = {
            name: records[name].enter_context(self.sending(capture, name, data, way.__name__, spoiled))
            for name, (capture, data, spoiled) in sends.items()
        }
        try:
            acks = way({name: data for name, (_, data, _) in sends.items()})
        except Failed as error:
            cause = error
        for name, record in records.items():
            with suppress(Failed), record:
                if name not in acks:
                    raise cause
                events[name]["reply"] = acks[name]
        return [capture for name, (capture, _, spoiled) in sends.items() if name not in acks and not spoiled]

    def bundle(self, files):
        with as_failure():
            acks = self.load.client.upload_tiny(self.name, list(files.items()), BUNDLE_S)
        return {name: msgspec.to_builtins(ack) for name, ack in zip(files, acks, strict=True) if ack}

    def commands(self, files):
        (folder := self.load.scratch / "bundle").mkdir()
        try:
            for name, data in files.items():
                (folder / name).write_bytes(data)
            lines = self.load.wire.command("send", folder, "--tap", self.name, "--json").splitlines()
            return {ack["file"].rpartition("/")[2]: ack for ack in map(json.loads, lines)}
        finally:
            shutil.rmtree(folder)
