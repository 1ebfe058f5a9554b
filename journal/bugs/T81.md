# T81: `--remove-sent` under `rsync --append` leaves a file with a hole, which is refused for good

Status: open. `tests/finds/taps/t81_removal_spoils_an_appending_rsync.py` is expected to fail.

- **Found by** an independent tester of the fixes to taps and captures.
- **How it showed:** rsync fed a watcher's folder with growing files. One then began with zeros and was refused at offset 0, and its later packets were never counted. Later runs of rsync only append to it. It showed by itself within 40 s on one machine, and shows each time on a slow link. Nothing is silent, and removing the file by hand heals it while the source has it.
- **Cause:** rsync notes a file's length while earlier files are still on the link, and holds nothing open. `Watcher._remove` in `client/watch.py` removes the acknowledged file meanwhile, and rsync makes it again and writes from that length on.
- **Fix:** None yet. Nothing on the tap shows that rsync has noted a file, so no removal is safe from it. The watcher could remove the file with the hole, so that rsync copies it anew. But that file has packets that the cluster lacks, and its source may be gone. docs/taps.md advises against the combination.
- **Test:** `tests/finds/taps/t81_removal_spoils_an_appending_rsync.py`.
