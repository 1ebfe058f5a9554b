# T184: on an NFS server, `--remove-sent` removes a file that a tap is still writing

Status: open in part. An export that `/var/lib/nfs/etab` doesn't show is not noticed. That has no test, since one machine can't show it: it takes a real NFS server and a client with a kernel of its own.

- **Found by** an independent tester of the taps, by reading. It was repeated only with a stand-in for the server's table of exports, and not with a real NFS server.
- **How it showed:** A file that no local process had open was removed a second after its last change, and its day was signed off. A tap that writes over NFSv3 keeps no file open on the server, so its later packets would go nowhere.
- **Cause:** A lease knows only of files that are open on this machine.
- **Fix:** In a folder that `/var/lib/nfs/etab` exports for writing, a lease doesn't show that a file is closed (`has_any_writer` in `capture/writers.py`). The file is treated as it is on the NFS client: it is sent and kept, and holds its day until its writer has rotated.
- **Cost:** `--remove-sent` removes nothing in such a folder, even if only NFSv4 or a local writer uses it, and says so. The table doesn't show a server that runs outside the kernel, nor the host's exports to a watcher in a container.
- **Other writers that close and reopen:** One that opens its file again by name makes a new file with no header. That is refused and kept, and holds its day, so no packet is destroyed.
- **Test:** `test_a_file_that_an_nfs_client_may_be_writing_is_kept_and_holds_its_day`, in `tests/client/test_removal.py`.
