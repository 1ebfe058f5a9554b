# C120: a `PUT` that only a reader's scratch keeps out has published captures deleted early

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes were under half full, and `packets` waited on a pipe. A `PUT` came that fitted only without that reader's scratch. The oldest day lost its captures, and the scratch stayed. Once the reader had ended, the same file was taken at once and cost nothing.
- **Cause:** A variant of [C56](C56.md). A node deletes its scratch only when it is full (`Node._routine`, in `server/node.py`), but room for one file is made on disks that aren't. `RoomMaker._garbage` (`control/room_maker.py`) doesn't count scratch, which may take half of the room that is left, for an hour.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c120_scratch_keeps_a_file_out.py`.
