"""Checks redundancy on the disks themselves, whatever the cluster says of it."""

import contextlib
import itertools
from collections import defaultdict

import msgspec
import xxhash

from tests.faults.history import Failed
from tests.faults.wire import as_failure

TRAILER = 24  # A blob ends with its payload's XXH3-128, then eight bytes of magic.
MARKER_BYTES = 200


class Disks:
    def __init__(self, machines, load):
        self.machines, self.load = machines, load
        self.checked = 0
        self._sound = {}
        zones = {machine.zone for machine in machines}
        self._tolerated = [set(pair) for pair in itertools.combinations((m.id for m in machines), 2)]
        if len(zones) > 2:  # With one zone gone already, a second is more than is tolerated.
            self._tolerated += [{m.id for m in machines if m.zone == zone} for zone in zones]

    def needed(self):
        """Return each kept capture and each blob of the newest snapshots, with its number of stripes."""
        client, blobs = self.load.client, {}
        address = self.load.wire.pick({machine.address for machine in self.machines})  # Others may be paused.
        with as_failure():
            for day in self.load.wire.call("get-status", address)["days"]:
                for receipt in client.receipts(day["day"]):
                    if receipt.stored:
                        blobs[receipt.stored.whole.blob] = len(receipt.stored.stripe_holders)
                if day["included"]:
                    manifest = client.manifest(day["day"], so_far=True)
                    blobs[manifest.coverage.ref.blob] = 0
                    for period in manifest.periods.values():
                        blobs[period.page.ref.blob] = 0
                        for _, _, (blob, *_), _ in msgspec.msgpack.decode(client.part(period.page))["tiles"]:
                            blobs[blob] = 0
        return blobs

    def survey(self):
        """Return the machines that hold a sound copy of each blob, and the damaged files."""
        holders, damaged = defaultdict(set), []
        for machine in self.machines:
            for name in machine.blobs():
                with contextlib.suppress(FileNotFoundError):
                    if self._is_sound(machine.disk / "blobs" / name):
                        holders[name].add(machine.id)
                    else:
                        damaged.append(f"{name} on {machine.id}")
        return holders, damaged

    def _is_sound(self, path):
        status = path.stat()
        key = status.st_ino, status.st_ctime_ns
        if self._sound.get(path) != key:
            data = path.read_bytes()
            if xxhash.xxh3_128_digest(data[:-TRAILER]) + b"hsblob01" != data[-TRAILER:]:
                return False
            self._sound[path] = key
        return True

    def shortfall(self):
        """Name something that the loss of two machines or one zone would destroy, or any damage."""
        try:
            before = self.needed()
            holders, damaged = self.survey()
            # What was needed both before and after the survey can't have been deleted during it.
            needed = before.items() & self.needed().items()
        except Failed as error:
            return f"the blobs can't be listed: {error}"
        for blob, count in sorted(needed):
            stripes = [holders[f"{blob}-stripe{index}"] for index in range(count)]
            for lost in self._tolerated:
                if not holders[blob] - lost and (not count or sum(not s - lost for s in stripes) > 1):
                    return (
                        f"{blob} is on {holders[blob]}, its stripes on {stripes}: losing {lost} would lose it"
                    )
        self.checked += len(needed)
        return f"damage is still in place: {damaged[:3]}" if damaged else ""

    def leftovers(self):
        """Each deleted day keeps one small marker, as safe as any blob, and nothing else may remain."""
        (holders, left), days = self.survey(), set(self.load.deleted)
        for name, nodes in holders.items():
            if (
                name.endswith(".deleted")
                and name[:10] in days
                and all(nodes - lost for lost in self._tolerated)
            ):
                days.remove(name[:10])
            else:
                left.append(f"{name} on {nodes}")
        room = MARKER_BYTES * len(self.load.deleted)
        left += [f"over {room} bytes on {m.id}" for m in self.machines if m.bytes_used("blobs") > room]
        left += [str(path) for machine in self.machines for path in machine.disk.glob("drafts/*")]
        if left:
            return f"{len(left)} files outlive every day, such as {left[:5]}"
        return f"the deletion of {sorted(days)} has left no marker" if days else ""
