# T184: on an NFS server, `--remove-sent` removes a file that a tap is still writing

Status: fixed, for one writer a folder, and for several whose files overlap in time.

- **Found by** an independent tester of the taps, by reading. It was repeated with Linux 6.1's NFS server and client, in User-mode Linux.
- **How it showed:** tcpdump wrote over NFSv3, and the watcher ran on the server without its `/var/lib/nfs`, as in a container. It removed the file at 150 packets, and the next 100 went nowhere. tcpdump reported nothing.
- **Cause:** A lease knows only of files that are open on this machine, and a tap that writes over NFSv3 keeps none open on the server.
- **Earlier fix:** In a folder that may be exported for writing, a lease doesn't show that a file is closed (`capture/nfs.py`). The file is treated as it is on the NFS client: it is sent and kept, and holds its day until its writer has rotated.
  The exports are those of `/var/lib/nfs/etab` and `/etc/exports` ([T210](T210.md)). If these have none and a server runs all the same, every folder counts.
  The kernel's server shows by its threads in `/proc/net/rpc/nfsd`, which other network namespaces see too, or else by the users of its module. Any other shows by listening on port 2049. The same run then kept all 250 packets.
- **Other writers that close and reopen:** One that opens its file again by name makes a new file with no header. That is refused and kept, and holds its day, so no packet is destroyed.
- **Fix:** A watcher removes a file only after its writer has begun another ([writers-by-time](../writers-by-time.md)). Known exports still forbid all removal.
- **Test:** `test_no_packet_is_lost_under_a_server_that_leaves_no_sign` in `tests/client/test_nfs_server.py`, and `tests/client/test_rotations.py`.
