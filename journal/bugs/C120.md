# C120: a `PUT` that only a reader's scratch keeps out has published captures deleted early

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes were under half full, and `packets` waited on a pipe. A `PUT` came that fitted only without that reader's scratch. The oldest day lost its captures, and the scratch stayed. Once the reader had ended, the same file was taken at once and cost nothing.
- **Cause:** A variant of [C56](C56.md). A node deletes its scratch only when it is full (`Node._routine`, in `server/node.py`), but room for one file is made on disks that aren't. `RoomMaker._garbage` (`control/room_maker.py`) doesn't count scratch, which may take half of the room that is left, for an hour.
- **Fix:** Each node reports its scratch, which counts as garbage wherever room is weighed. A file that only scratch keeps out is told so, and a watcher goes on with its other files.
- **Cost:** Such a file waits until the reader ends, or for an hour if that has died. A node lists its scratch every 2 s, and its report has one more field.
- **Test:** `test_a_file_that_only_scratch_keeps_out_waits_for_that_to_go`, in `tests/placement/test_lasting_data.py`. The tester's script passes.
