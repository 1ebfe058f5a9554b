# C20: Reads that fail for a few seconds take a disk's sound copies away for good

Status: open. Rank 2, loss.

An independent tester of the cluster's core found it, from an earlier tester's lead.

- Promise: CORE-1 and CORE-9. Nothing acknowledged is lost with any two machines.
- Shows: two of three machines lost their disks. On the third, reads of blobs gave `EIO` for 10 s, and then worked again. No byte on it was harmed.
  By then the scrub had moved 24 sound blobs to `quarantine/`, among them the last copies of all four acknowledged captures. `rebuild` found no copy of them, and `health` called them lost.
- Cause: `Blobs.is_sound` (`store/blobs.py`) takes one `EIO` for damage, and `verify` moves the blob away. Nothing ever reads the quarantine again, and `empty_quarantine` deletes it after a day, even if it has the last copy.
  Each read of a capture verifies it too. So by the code, a passing fault of storage that three holders share takes all three copies, if a rebuild meets it.
- Suggested fix: leave a blob that can't be read where it is, keep it out of the inventory, and try it again later (see C21). Quarantine only bytes that were read and are wrong. Check a quarantined blob again before deleting it, and take it back if it is sound.
- Script: `tests/finds/core/c20_passing_read_error_destroys_copy.py`, 50 s, with a C compiler. It showed in 3 runs of 3, and the control gave 0.
