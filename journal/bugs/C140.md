# C140: for a day after `keep_captures_s` has been lowered, another program's files cost published captures

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes shared a disk that was a quarter full, and `keep_captures_s` went from seven days to six. `health` said ok. Another program then took over half of the disk, and 10 s later the oldest day lost its captures. With eight days in place of six, none went, and `health` named the disk. docs/placement.md lets the setting come "up to a day before" only for a quota.
- **Cause:** A variant of [C122](C122.md). `Capacities.note` (`control/capacities.py`) takes every loss of room within `MEANT_S` of the lowering as meant, also one to other files that began afterwards. By the code it does so again and again, so a runaway program costs every day's captures. All nodes must lose alike, which those on one disk always do.
- **Fix:** A shorter retention accepts the other files once, as they are when every node is first seen with it. Only quotas, which an operator sets, may follow for a day.
- **Cost:** An operator who lowers the setting first, and then puts other files on the disks, must lower it again.
- **Test:** `test_a_shorter_retention_accepts_only_the_other_files_that_are_there`, in `tests/placement/test_lasting_data.py`. The tester's script passes.
