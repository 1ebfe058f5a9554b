# E1102: a restore of two histories lost an equal file whose retraction had ended

Status: fixed, wherever anything of the file is left.

- **Found by** a tester of the fixes to `retract`.
- **How it showed:** Four of five disks went back. The old catalog retracted a file that, in the lost history, another tap had sent too and removed. After `restore --without 4` the day had 600 of 1,200 packets, and was marked as possibly incomplete.
- **Cause:** The history that had retracted the file stood, since it may have deleted the blobs that the other needs. Receipts from before they parted are not offered again, and the equal upload had only a note.
- **Fix:** A history with such a note stands, while the other still keeps a snapshot from before they parted. Otherwise the receipts that the note rests on are offered again. The retraction is then called off, and readers are told that the day still has the file. See [retractions](../retractions.md#what-the-other-history-has-acknowledged).
- **What no fix can reach:** If every copy of the capture lay on the disks that went back, and their history has run past `keep_versions_s`, it has deleted both the capture and the matrix before anything could tell it of the other upload. The day then has the receipt, waits, and names the file to send.
- **Test:** `test_nor_one_that_only_the_other_history_knew_of_once_the_retraction_has_ended` and the one after it, in `tests/simulation/test_retractions.py`. The tester's script gives 1,200 packets. It now copies the old disks' contents back in place, since a copied folder waits for `cluster new-disk`.
