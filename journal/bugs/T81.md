# T81: `--remove-sent` under `rsync --append` leaves a file with a hole, which is refused for good

Status: open in part. The file is no longer refused for good, but its new packets need another run of rsync.

- **Found by** an independent tester of the fixes to taps and captures.
- **How it showed:** rsync fed a watcher's folder with growing files. One then began with zeros and was refused at offset 0, and its later packets were never counted. Later runs of rsync only append to it. It showed by itself within 40 s on one machine, and shows each time on a slow link. Nothing is silent, and removing the file by hand heals it while the source has it.
- **Cause:** rsync notes a file's length while earlier files are still on the link, and holds nothing open. `Watcher._remove` in `client/watch.py` removes the acknowledged file meanwhile, and rsync makes it again and writes from that length on.
- **Fix:** Nothing on the tap shows that rsync has noted a file, so the hole is mended instead. With `--remove-sent`, a closed and refused file that begins with zeros is renamed to `holed-N-NAME`, and rsync's next run copies it whole. The renamed file holds the sign-off, and is removed only with an acknowledged file of its old name that has all its bytes.
- **Rarer since:** Once rsync has been seen to append, a watcher keeps a file that ends before a pause, as an unfinished copy does, and no longer only for a day ([J303](J303.md)). With declared writers it needs no such sign. `send --remove-sent` without `--watch` doesn't. No fix for the rest is left to try.
- **Options that failed:** Removing the file at once loses packets if its source has gone. Sending its end as an append could join two captures, since nothing shows what the zeros stand for.
- **Cost:** The file is reported as refused, and its new packets wait for a run of rsync that begins after the renaming. If its source has gone by then, it stays refused. A copier that writes a file's end first, and closes it in between, must use a temporary name.
- **Test:** `test_a_file_that_a_removal_left_with_a_hole_gives_way_and_goes_only_with_its_whole_copy`, in `tests/client/test_removal.py`. The first script was run again with real rsync, repeated every two seconds, and ended with every packet counted and an empty folder. As it was written, with one more run that comes before the renaming, it still fails. So does `test_what_rsync_appends_to_a_removed_file_is_sent_without_another_run`, as expected.
