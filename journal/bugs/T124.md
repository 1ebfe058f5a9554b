# T124: a file that another tap sent first makes up for a deleted one that the watcher never saw

- **Found by** an independent tester of the taps. It is a variant of [T74](T74.md).
- **How it showed:** File A was sent by hand from a folder of another name, and so under another tap. File B was sent by hand as east. East's watcher then sent A too. The day was deleted, and only A was spooled again. The watcher signed off, with 500 of east's 1,000 packets. The manual says that a day needs `send --done` if the notes never knew one of its deleted files.
- **Cause:** The two counts are of different files. `DayIndex.delete` in `store/index.py` counts those that are credited to the tap, here only B. `SentLog._note_file` counts each that it sends again, whoever had the credit, here A.
- **Fix:** An acknowledgement names the days in which the file isn't among the tap's own (`uncredited`), and the notes don't count it when it comes back to those.
- **Cost:** One more field in an acknowledgement.
- **Test:** `test_a_file_that_was_credited_to_another_tap_makes_up_for_none_of_this_ones`, in `tests/client/test_sign_off.py`.
