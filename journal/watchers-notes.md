# A watcher's notes name their owner, and a stopped pipe is finished

## Notes

They were named by a hash of the authority's certificate. So replacing the authority forgot every file that had gone unsent, and a day of 30,000 packets was published as whole with 20,000.

| Option | Verdict |
| --- | --- |
| Put the cluster's name in client files | Existing files lack it, and the manual's steps change only the certificate |
| Ask the cluster for its name | A watcher must note what goes unsent while the cluster is down, which is just when it is restarted |
| Store digests of the authority, and of the token with the addresses. Either shows the same cluster | Chosen. The addresses keep a copy that was restored elsewhere from passing for it |

Notes of 0.6.0 have no such digests, and their name can't be made without the old certificate. Nothing can show whose they are, and taking what they call sent would keep files from a second cluster.
But a file that left the folder unsent is missing in any cluster that hasn't had it. So new notes take the holds, and only those, from the latest other notes of their folders. That also covers a token and an authority that change together.
Notes that the real 0.4.0, 0.5.0 and 0.6.0 wrote were read by both ways.

- **NFS.** SQLite's WAL needs shared memory, unless the connection is exclusive from its start. It now is. No real NFS was run: the test shows that no `-shm` file is made.
- **Two hosts with one home.** The name has the machine's id and host name. The host name alone would lose a container's notes each time it is made, so notes of the same spool, by file system and inode, are taken over.
- **Damage.** The file was deleted, and after any failure to read it, it was overwritten. Holding all days so far is safe, but would leave a sound day to `send --done`, which `test_tap_faults.py` forbids. So holds have a second copy with a checksum, and all days are held only if both fail.
- **XFS** gives its device number as `f_fsid`, and every disk has inode 128 at its top. Two real images that were mounted in the other order swapped identities (`1792:128` and `1793:128`). Their UUIDs, from `XFS_IOC_FSGEOMETRY_V1`, stayed.

## Pipes

`tcpdump -w - | hypersum send -` is one upload, so SIGTERM lost all that it had read. Following a pipe in appends would be a second follower, with no file to send again.
Now the first signal gives the writer three seconds to end, since it usually gets the same signal and writes out its buffer. The status stays 130 or 143 and `--done` signs nothing, so that a script doesn't take an interrupted `cat` for the whole file.
Two signals within half a second count as one, since `timeout` signals both the program and its group.
