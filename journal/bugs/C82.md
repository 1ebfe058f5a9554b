# C82: one file for which no room is made keeps a watcher from sending anything else

- **Found by** an independent tester of the fixes to room.
- **How it showed:** A watcher without notes met an acknowledged file of 55 MB, on disks with less than that to spare. It was told that no room is made for it. A new file of 100 kB in its folder was then not sent, though another tap's was taken at once.
- **Cause:** `Upload._await_room` (`client/upload.py`) waits out the whole timeout, 600 s by default, even when the answer is that no room is made. `Watcher.step` waits for `_send`, so it scans, appends and signs off nothing meanwhile. By reading, the `DiskFull` then counts as an outage in `Sender.upload`, so the file gets no pause, and is the first again at the next step. A file that could never fit takes the same path.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c82_unfit_file_stops_the_watcher.py`.
