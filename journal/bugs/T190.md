# T190: on NFS, a day is signed off early if two writers share a folder

Status: open.

- **Found by** a review of the manual's caveats. It has been shown only in one process, with a stand-in for NFS.
- **How it showed:** One writer's open file had 8 packets of Monday, and another's newer file had Tuesday's. The watcher signed Monday off within 10 s, though the first writer could still have had packets of it in its buffer. On a local disk it waited. Such packets are sent when they are written, and make a new version, so none is lost.
- **Cause:** Where Linux won't say whether a file is open, the watcher takes it for closed once its folder has a newer one ([watching-tcpdump](../watching-tcpdump.md)). That is also so on a local disk, for a watcher that is neither root nor the file's owner.
- **Fix:** None yet. The manual says to give each writer its own folder there. The files' bytes and times are just those of one writer that has rotated at midnight, so no rule can tell the two apart by them, and no wait outlasts a quiet writer's buffer. Telling writers apart by their files' names was not tried.
- **Test:** `tests/client/test_shared_folder.py`, whose case on NFS is expected to fail.
