# T1004: An unreadable file is forgotten when its inode is used again

- **Found by** an independent tester.
- **How it showed:** A day was signed off with 1,480 of 2,680 packets.
- **Cause:** All unreadable files of one inode were alike.
- **Fix:** A record is replaced only if each scan has found the file under its name, and never shorter. A ring that overwrites a file and outgrows it between two scans still can't be told from growth.
- **Test:** `test_an_unreadable_file_is_not_forgotten_for_the_next_of_its_inode` in `tests/client/test_lasting_holds.py`.
