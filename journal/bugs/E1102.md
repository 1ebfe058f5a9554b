# E1102: a restore of two histories lost an equal file whose retraction had ended

Status: fixed.

- **Found by** a tester of the fixes to `retract`.
- **How it showed:** Four of five disks went back. The old catalog retracted a file that, in the lost history, another tap had sent too and removed. After `restore --without 4` the day had 600 of 1,200 packets, and was marked as possibly incomplete.
- **Cause:** The history that had retracted the file stood, since it may have deleted the blobs that the other needs. Receipts from before they parted are not offered again, and the equal upload had only a note.
- **Fix:** A history with such a note stands, while the other still keeps a snapshot from before they parted. Otherwise the receipts that the note rests on are offered again. The retraction is then called off, and readers are told that the day still has the file. See [retractions](../retractions.md#what-the-other-history-has-acknowledged).
- **The rest of it:** If every copy lay on the disks that went back, their history deleted both the capture and the matrix before anything could tell it of the other upload. That was thought to be beyond any fix, but it can tell that it hasn't heard every node. It now [keeps them](../retractions.md#a-retraction-destroys-nothing-that-an-unheard-history-may-need) until it has.
- **What is left:** The operator has drained the unheard nodes. Or the capture had expired, and the last version from before the parting went for room, or was replaced over `keep_versions_s` before the retraction. The day then waits, and names the file to send.
- **Test:** `test_nor_one_that_only_the_other_history_knew_of_once_the_retraction_has_ended` and the one after it, in `tests/simulation/test_retractions.py`. The tester's script gives 1,200 packets. It now copies the old disks' contents back in place, since a copied folder waits for `cluster new-disk`.
