# T169: `--remove-sent` removes files from a folder that is exported through a bind mount

- **Found by** an independent tester of the taps. It is a variant of [T184](T184.md), and was likewise repeated only with a stand-in for the table of exports.
- **How it showed:** The spool was bind-mounted under `export/`, as is usual on an NFS server, and that path was exported for writing. A watcher of the spool's own path removed a file within seconds. A watcher of the exported path kept it. A tap that writes over NFSv3 would lose that file's later packets.
- **Cause:** `_is_exported` in `capture/writers.py` compares paths, and not the folders that they show.
- **Fix:** The table of mounts gives every path that leads to the file, and each is compared with the exports. A followed file is judged by the same test. Taking the whole file system for exported would be simpler, but one export on the root disk would then stop all removal.
- **Cost:** That of T184, for those folders too. As on the NFS client, a writer's newest file there is sent once it grows, is followed by another, or has been still for five minutes.
- **Test:** `test_an_export_through_a_bind_mount_is_known`, in `tests/client/test_removal.py`.
