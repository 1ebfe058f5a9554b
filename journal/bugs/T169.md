# T169: `--remove-sent` removes files from a folder that is exported through a bind mount

- **Found by** an independent tester of the taps. It is a variant of [T184](T184.md), and was likewise repeated only with a stand-in for the table of exports.
- **How it showed:** The spool was bind-mounted under `export/`, as is usual on an NFS server, and that path was exported for writing. A watcher of the spool's own path removed a file within seconds. A watcher of the exported path kept it. A tap that writes over NFSv3 would lose that file's later packets.
- **Cause:** `_is_exported` in `capture/writers.py` compares paths, and not the folders that they show.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t169_export_through_a_bind_mount.py`.
