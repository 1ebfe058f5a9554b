# C200: copies that can't be read are never deleted, so a full cluster gives up nearly every day's captures in vain

Status: open. Rank 2.

- **Found by** an independent tester of the cluster's core.
- **Promise:** No one machine's disk causes a deletion, and "no more days than it takes to make room" lose their captures (docs/placement.md, OPS-6, OPS-8).
- **How it showed:** Three nodes were 83% full with seven published days. The captures on one disk could not be opened, and none was repaired. When the disks filled, six days lost their captures, ten seconds apart. The disks were then 15, 15 and 86% full, and uploads stayed refused for the 120 s that the test went on. With a flipped bit in the same copies, all were repaired, one day lost its captures, and uploads went on.
  It needs a repair that doesn't fit in half of the reserve, as [C190](C190.md) did. With smaller pieces the copies were replaced, and one day lost its captures. The test takes the files' permissions away. By the code, a read that gives `EIO` goes the same way.
- **Cause:** It is C190 for the other kind of damage, and no side effect of that fix. `Blobs.verify` leaves a copy that can't be read in its place, and only adds it to `condemned`.
  1. `Repairer._make_way` releases only what is in the quarantine, so the copy keeps out its own repair.
  2. `Blobs.inventory` leaves it out, so no audit ever takes it for garbage or surplus. It outlasts its day, and stays in `used_bytes` until the node restarts. Unlike the quarantine, it has no limit of a day.
  3. `crowding.freed` takes it that each node gains its share of a day. The full one gains nothing, so the next day goes too.
- **Fix:** None yet. Have `_make_way` delete a condemned copy on the same terms as a quarantined one. And have a survey list the condemned names apart, so that those which no record needs are deleted.
- **Test:** `tests/finds/core/c200_unreadable_copies_cost_captures.py`.
