# T252: `--remove-sent` removes a file in an exported folder, if the export's path came to lead there later

- **Found by** a review of the fix of [T222](T222.md), of which it is a side effect. It was repeated with a watcher and hand-written tables, and not with an NFS server.
- **How it showed:** The watcher had seen a writable export's path. That path then became a link to the spool, or its link was pointed there. The watcher removed the spool's file and signed its day off.
- **When a client can write there:** Not if a link is merely changed under a running server, since `exportfs` must run first, and puts the target in `etab`. But by reading it can in three cases. The link appears with a disk that is mounted after the watcher's start, while a client waits for the server ([T210](T210.md)). The watcher's container sees `/etc/exports` but not `etab`. Or an exported folder is renamed, and a link is left in its place.
- **Cause:** `Server.folders` in `capture/nfs.py` followed an export's links only once, and those of `etab` never.
- **Fix:** It follows the links of every writable export at each look, as it did before.
- **Cost:** T222 is open again for writable exports.
- **Test:** `test_a_file_is_kept_once_an_exports_path_leads_to_its_folder`, in `tests/client/test_nfs_server.py`.
