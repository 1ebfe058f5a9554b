# Knowing when tcpdump has finished with a file

The two mistakes are unequal. Sending a file early costs bandwidth, since its finished version adds only
the new packets. Removing one early loses every packet written afterwards, silently. So the two decisions
need different evidence. These options were reasoned out, not timed.

| Evidence that a file is closed | Fails when |
| --- | --- |
| It hasn't changed for a while | A tap is quiet: tcpdump buffers, and rotates only when a packet comes. |
| Its folder has a newer file | Two tcpdumps share a folder, or `-z` is writing beside the open file. |
| It is in no `/proc/*/fd` | The writer is another user's or in another container. It then looks closed, the dangerous answer. |
| inotify reported its closing | The watcher wasn't running then. |
| The kernel grants a read lease (chosen) | The watcher is neither the owner nor root. It then gets an error, not a wrong answer. |

Without a lease, the "newer file" rule decides sending, and nothing is removed. A sign-off also needs a newer file
that is named like the old one ([T190](bugs/T190.md)).

The table's last row was wrong for NFSv4. Its client answers EAGAIN, which elsewhere means "open for writing",
for every file that the server hasn't delegated. The file system's type is now read first, and a network one
counts as giving no answer. Probing a scratch file instead would need write access to the spool. This follows
the kernel's source, and was tested with a stand-in, not on a real mount.

## Compressors that keep their input

zstd and lz4 leave `x.pcap` beside `x.pcap.zst`, and both were sent. Matching by name would lose a file whose
name was reused, and matching by modification time depends on the compressor. So the compressed one is sent
first, and the original counts as sent only if a local decompression gives the same bytes.

## Reused names

`tcpdump -G 3600 -w %H.pcap` truncates yesterday's file in place, which opens two races.

- During an upload, the old file's start and the new one's end could parse as one capture. The sender
  reads the first 4 KiB again before its last chunk, and breaks off if they have changed.
- Between the last check and the unlink, the new capture could be removed. Holding the lease doesn't
  help, since the blocked `open` has already found the inode. The file is renamed first and checked
  again. The new name is an ordinary one, so after a crash the file is simply sent.

## Signing off

Waiting for an acknowledged file of the next day is the simple rule. With hourly files it signs off at
01:00, which is the publish-by time anyway. Trusting modification times signs off in the middle of
copying a backlog. So the watcher reads the first packet of each file that is open or unsent, and signs
off once all of them start in a later day: seconds after midnight. A day in the future proves nothing, as
one wrong timestamp would otherwise vouch for years.

`send --done` first trusted its own listing, and signed off with a file open or under rsync's temporary name.
It now looks again after sending, by the watcher's rule. It fails rather than waits, since a quiet tap's file
can stay open for days. The second look took 2 ms for one file, 54 ms for 288 and 1.9 s for 10,000, in one run on a
shared machine. An unreadable folder holds back every tap, because it may contain any tap's folder.

The watcher's notes are only an optimisation. The first version stopped if it couldn't write them. But
a long outage fills the disk, and then sending is the only thing that makes room.
