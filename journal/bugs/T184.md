# T184: on an NFS server, `--remove-sent` removes a file that a tap is still writing

Status: open in part. A server that leaves the watcher no sign of the export is not noticed. `test_no_packet_is_lost_under_a_server_that_leaves_no_sign` is expected to fail.

- **Found by** an independent tester of the taps, by reading. It was repeated with Linux 6.1's NFS server and client, in User-mode Linux.
- **How it showed:** tcpdump wrote over NFSv3, and the watcher ran on the server without its `/var/lib/nfs`, as in a container. It removed the file at 150 packets, and the next 100 went nowhere. tcpdump reported nothing.
- **Cause:** A lease knows only of files that are open on this machine, and a tap that writes over NFSv3 keeps none open on the server.
- **Fix:** In a folder that may be exported for writing, a lease doesn't show that a file is closed (`capture/nfs.py`). The file is treated as it is on the NFS client: it is sent and kept, and holds its day until its writer has rotated.
  The exports are those of `/var/lib/nfs/etab` and `/etc/exports` ([T210](T210.md)). If these have none and a server runs all the same, every folder counts.
  The kernel's server shows by its threads in `/proc/net/rpc/nfsd`, which other network namespaces see too, or else by the users of its module. Any other shows by listening on port 2049. The same run then kept all 250 packets.
- **Cost:** `--remove-sent` removes nothing in such a folder, even if only NFSv4 or a local writer uses it, and says so. Nor does it in any container whose host serves NFS, or beside a server that runs with no exports.
- **Still open:** A server outside the kernel that has another port or network namespace. A second server beside one that has exports, or tables that have another machine's or container's paths. A watcher that starts before a server whose tables it can't see.
- **Why no fix is left:** Such a server opens the file for a write and closes it again. Between writes, the file and the kernel's state are those of a finished file, and a tap may be silent for any time. Only never removing a file would be safe.
  Keeping each writer's newest file would leave every file of a copier whose names have no timestamp, and still fail for [T190](T190.md)'s names. Holding a removed file open would keep its room.
- **Other writers that close and reopen:** One that opens its file again by name makes a new file with no header. That is refused and kept, and holds its day, so no packet is destroyed.
- **Test:** `tests/client/test_nfs_server.py`. The module's count stands in on older kernels, and no such kernel was run. Nor was a real server outside the kernel.
