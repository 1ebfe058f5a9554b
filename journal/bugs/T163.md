# T163: a watcher lets go of an open file whose name has gone, and signs its day off

- **Found by** an independent tester of the taps. It is a variant of [T131](T131.md) and [T161](T161.md).
- **How it showed:** The spool's disk was mounted late, over the folder in which the writer had begun a file. The watcher reported that file as finished with 500 packets, and never sent its other 500. It signed off, and the day was published as complete. The same happens if the open file is moved out of the folder.
- **Cause:** `Following.step` in `client/following.py` takes a file that is no longer listed for closed. `Chain.cut` then learns from its own descriptor that the file still has a writer, but `_on_progress` finishes and drops the track all the same.
- **Fix:** A file that has left the folder is followed through its descriptor for as long as it has a writer. Until it is finished it is also owed, as in [T161](T161.md), so it holds its days if the watcher is restarted meanwhile.
- **Cost:** If it has under 100 packets when it is closed, its days need `send --done`.
- **Test:** `test_an_open_file_that_leaves_the_folder_is_followed_to_its_end`, in `tests/client/test_lost_files.py`.
