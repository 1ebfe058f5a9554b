# J651: A watcher's holds stay in an abandoned folder

Status: ended in 0.10.0 by [one ledger for a tap](../tap-ledger.md). Its test passes, in `tests/client/test_changed_watchers.py`. The rest is as it was written for 0.9.0.

- **Found by** a review of [what a watcher owes](../debts.md), and then reproduced by the tests.
- **How it showed:** A watcher has lost a file, or left one unsent. Its tap is then given another folder, while the old one stays. The new watcher signs the short day off.
- **Cause:** A debt whose folder was still in its place held no other watcher, since that looks like two spools.
- **Fix:** A sign-off speaks for a tap, so a stopped watcher's debts hold its tap's next watcher on that host and cluster. If that one has run before, it takes only those whose files are missing ([T708](T708.md)).
- **An option that failed on paper:** Taking all of them at every start. After a reboot, each of a tap's two watchers could wait for the other's open file.
- **Cost:** A tap's second watcher that first starts while the other is stopped holds the days of that one's open file. The other still signs them off. A new folder under a new tap's name takes nothing, and the old tap then stays unsigned.
- **Still open:** A folder that is moved to a running watcher brings its holds only at the next start, so its short day is signed off.
- **A second fix, which was undone:** A watcher walked its folders and read the other notes before each sign-off. That mended this, T702 and T708. But each weakness of a start then came every midnight, in plain use: [T721](T721.md), [T722](T722.md), [T723](T723.md), [T725](T725.md) and [T726](T726.md). Patches for the first three passed their tests, and were dropped with it.
- **Left to try:** Mend those five at a start first. Then read other notes again only when a watcher gains a folder, or another of its tap has stopped.
- **A fault of the first fix:** Two watchers of one tap that restarted together took each other's holds, if their files had been compressed meanwhile ([T704](T704.md)). A subfolder that was made late took none ([T702](T702.md)).
- **Test:** `test_a_hold_stays_with_its_tap_when_the_files_leave_their_folder` and the tests after it, in `tests/client/test_joined_notes.py`. Those of the open cases are expected to fail.
