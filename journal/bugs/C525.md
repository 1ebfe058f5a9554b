# C525: A new coordinator forgets the checkpoint that a join is owed

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It is what the fix of [O130](O130.md) left.
- **How it showed:** Three nodes join five, and the coordinator is killed within 5 s, before any change is answered. The five later go back to old disks, and their catalog writes a checkpoint. When the three return, the restore finds a gap though every node is up. It needs `--without`, which marks every day. If a command is answered before the kill, the restore succeeds.
- **Promise:** docs/recovery.md says that a restore returns to the lost history, and adds what the old catalog has done since.
- **Cause:** `Coordinator._join` calls `Journal.mend`, which notes the debt only in memory. The successor knows the new members, and so writes a batch.
- **Fix:** The catalog notes that a checkpoint is owed, in the join's own commit, and the next coordinator writes it first.
- **Cost:** One field in the catalog's note of the journal.
- **Test:** `tests/records/test_owed_checkpoint.py`.
