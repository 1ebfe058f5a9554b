# N1202: an acknowledgement could rest on too few machines

Status: fixed.

- **Found by** the project's own review, as what [K1011](K1011.md) had left.
- **How it showed:** With one of two machines away, a file's three copies went to the other, and its tap removed it. The loss of that machine lost the file, although two machines are said to outlast one.
- **Cause:** A choice, made so that uploads went on during an outage.
- **Fix:** Every acknowledgement needs `Layout.is_solid`. The code that ranked, kept and replaced copies on one machine has gone.
- **Cost:** Two machines take no upload while one is away, as three don't. `health` says so, and draining the absent one ends the wait.
- **The journal:** If a machine went between an upload's last copy and its receipt's batch, that batch shared machines until an audit moved it apart. The journal itself can't wait for the machine, since `drain`, `delete` and every read wait for the journal. To hold back only that acknowledgement isn't enough, since the tap's next try is a repeat, which writes no receipt. And any earlier such batch would be a gap in a restore.
- **Its fix:** The journal notes in the catalog that it has a blob on too few machines. While it has, an acknowledgement asks for a checkpoint, which replaces all earlier blobs, and is given only if that is on enough. We didn't build the other ways: writing just those batches again still needs a checkpoint after a takeover, and an audit may be minutes away.
- **Its cost:** In a cluster of two or three machines, the first acknowledgement after an outage waits for one copy of the catalog.
- **Test:** `test_a_file_is_acknowledged_only_on_both_of_two_machines` and `test_a_receipt_is_on_three_machines_though_one_goes_just_before_its_batch_is_written`, in `tests/placement/test_captures_stay_apart.py`. The second replaces the expected failure. It reads the disks at each acknowledgement, and needs one once the machine is back, also after a takeover.
