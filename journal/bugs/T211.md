# T211: a new file that gets a missed file's inode frees that file's days

- **Found by** a test that failed in one run of three on ext4, `test_a_ring_that_turns_while_the_watcher_is_held_up_holds_its_day`. It was not repeated with separate processes.
- **How it showed:** An open file with no packet yet went while the watcher wasn't looking, and held its day. A later file with another kind of name then ended that hold in silence.
- **Cause:** `_is_it` in `client/owed.py` took any file with that inode and another writer's name for the old one renamed, even after a look had missed it. ext4 soon uses an inode again.
- **Fix:** Once a file has been missed, only its name brings it back.
- **Cost:** Such a file that is moved out of the folder must come back under its own name. If another writer's file gets the inode before the look that would miss it, that still passes for a renaming.
- **Test:** `test_a_file_that_gets_the_inode_of_a_missed_one_does_not_stand_for_it`, in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
