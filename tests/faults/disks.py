"""Checks redundancy on the disks themselves, whatever the cluster says of it."""

import contextlib
import itertools

from tests.faults import probes
from tests.faults.history import Failed
from tests.faults.probes import apart, whole

JOURNAL_BATCHES, JOURNAL_BYTES = 500, 4 << 20  # Past either, a checkpoint replaces the batches.


class Disks:
    def __init__(self, machines, load):
        self.machines, self.load = machines, load
        self.checked = 0
        zones = {machine.zone for machine in machines}
        pairs = itertools.combinations(dict.fromkeys(machine.host for machine in machines), 2)
        self._tolerated = [{m.id for m in machines if m.host in pair} for pair in pairs]
        if len(zones) > 2:  # With one zone gone already, a second is more than is tolerated.
            self._tolerated += [{m.id for m in machines if m.zone == zone} for zone in zones]

    def _ask(self, probe):
        return apart(probe, self.load.wire.client_file, [machine.address for machine in self.machines])

    def needed(self):
        return self._ask(probes.needed)

    def survey(self):
        return apart(probes.survey, {machine.id: machine.disk for machine in self.machines})

    def weakness(self, needed, holders):
        """Name something that the loss of two machines or one zone would destroy."""
        for shards, enough in sorted(needed):
            places = [{n for n, got in holders[name].items() if want in (None, got)} for name, want in shards]
            for lost in self._tolerated:
                if sum(bool(nodes - lost) for nodes in places) < enough:
                    again = [self._copies_now(name) for name, _ in shards]
                    return f"{shards[0][0]} is on {places}: losing {lost} would lose it. Now: {again}"
        self.checked += len(needed)
        return ""

    def _copies_now(self, name):
        """A survey reads one disk after another, so it can miss a copy that moves. This excuses nothing."""
        copies = {}
        for machine in self.machines:
            with contextlib.suppress(FileNotFoundError):
                copies[machine.id] = "sound" if probes.checksum(machine.disk / "blobs" / name) else "damaged"
        return copies

    def shortfall(self):
        """Name a weakness, or any damage."""
        try:
            before = self.needed()
            holders, damaged = self.survey()
            # What was needed both before and after the survey can't have been deleted during it.
            needed = before & self.needed()
        except Failed as error:
            return f"the blobs can't be listed: {error}"
        return self.weakness(needed, holders) or (
            f"damage is still in place: {damaged[:3]}" if damaged else ""
        )

    def leftovers(self):
        """With every day deleted, only the journal may remain: bounded, and as safe as any blob."""
        try:
            (holders, left), journal = self.survey(), self._ask(probes.journal)
        except Failed as error:
            return f"the journal can't be listed: {error}"
        left += [f"{name} on {set(nodes)}" for name, nodes in holders.items() if name not in journal]
        left += [str(path) for machine in self.machines for path in machine.disk.glob("drafts/*")]
        if left:
            return f"{len(left)} files outlive every day, such as {left[:5]}"
        checkpoints = [size for name, size in journal.items() if ".checkpoint" in name]
        room = sum(checkpoints) + max([JOURNAL_BYTES, *checkpoints])
        if len(checkpoints) != 1 or len(journal) > JOURNAL_BATCHES or sum(journal.values()) > room:
            return f"the journal has {len(journal)} blobs, {sum(journal.values())} bytes, {checkpoints=}"
        return self.weakness(set(map(whole, journal)), holders)
