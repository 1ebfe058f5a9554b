# C82: one file for which no room is made keeps a watcher from sending anything else

- **Found by** an independent tester of the fixes to room.
- **How it showed:** A watcher without notes met an acknowledged file of 55 MB, on disks with less than that to spare. It was told that no room is made for it. A new file of 100 kB in its folder was then not sent, though another tap's was taken at once.
- **Cause:** `Upload._await_room` (`client/upload.py`) waits out the whole timeout, 600 s by default, even when the answer is that no room is made. `Watcher.step` waits for `_send`, so it scans, appends and signs off nothing meanwhile. By reading, the `DiskFull` then counts as an outage in `Sender.upload`, so the file gets no pause, and is the first again at the next step. A file that could never fit takes the same path.
- **Fix:** A watcher takes that answer as the failure of one file, and goes on. Each minute it only asks again, and sends the file once the answer has changed, since its parts would fill the disks again.
- **Cost:** Such a file waits up to a minute longer once there is room. Plain `send` still waits out its timeout.
- **Test:** `test_a_file_for_which_no_room_is_made_holds_up_no_other_and_is_not_sent_again`, in `tests/cluster/test_quotas.py`. `test_a_watcher_goes_on_after_a_file_for_which_no_room_is_made` there runs the command itself. The tester's script passes.
