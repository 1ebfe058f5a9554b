# Counting a capture while it is written

## The problem

A packet waited on its tap until the file rotated and was compressed, for up to an hour, and a tap that died took that hour with it.
Sending every three seconds cures that, but makes 1.15 million uploads a day of 40 taps, where whole files make 11,520.
All figures here are from a shared machine whose load was 35 to 105 on 32 cores.

## Trusting a parent

A day takes an append as proof that it has all the packets before it, and skips those in any file that comes later. The first version believed the tap.
An append to a deleted day, or to a parent that was never acknowledged, then made a later whole file lose its beginning.

| Option | Why not, or why |
| --- | --- |
| Compare the parent receipt's epoch with each day's tombstone | A file that is sent again after a deletion keeps its old receipt in the other day, so its appends could be refused for ever |
| Carry each day's tombstone in the parent | It says nothing of a receipt that a restore has left out |
| Name, for each day, the identity at which that day's part ends (chosen) | One look-up in each day's ledger, and no clock or epoch. Sending from the beginning always satisfies it |

A restore's orphans are checked only against their own day. They were acknowledged once, and a deletion of the day before must not lose them.

## What an append is

It was to be a small capture with headers of its own. But the tap would have had to collect or make up pcapng's section and interface blocks, and a node would have had to strip them
to join two appends. So an append is a bare run of the file's bytes, and its parent carries what the headers said. The tap finds the records' ends with the walk that the nodes count with.
That costs it NumPy's memory, and gives it the identity, which it compares with each acknowledgement.

A file is known by the identity of its first 100 packets, so one rule serves a rename, a compressed copy and a reused name. While a file is open, each read is followed by a look at
its first 4 KiB and at the last 4 KiB that were sent. A restart hashes all that was sent, and so does a removal. Files on NFS aren't followed, since a reader can see zeros there
that later become data. That was reasoned out, and not tried on a real mount.

A file of under 100 packets can't be continued, and each sending is a receipt that is compared with all before it. So the pauses between those double, up to five minutes.

| Choice | Measured |
| --- | --- |
| Code each append at once, or keep three copies (chosen) | At 280,000 packets a second on 8 nodes, two runs each: coding took 1.28 and 1.33 cores against 1.04 and 0.97, and wrote 199 and 189 bytes a packet against 218 and 220. The guess was that it would halve the writes, but it didn't, probably because the node that codes a small file first spools it. Compaction soon replaces the copies anyway. To try it again, lower the size in `client.progress.is_small` to 1 MiB |
| Read 128 KiB at a time, or 1 MiB | 2.5% of a core against 3.4%, one run each. Run without pauses the watcher needs only 1.1%, most of it for zstd, so the rest is probably cold caches |

## Compaction

| Option | Why not, or why |
| --- | --- |
| One receipt for each chain, extended in place | A snapshot's cutoff would no longer say what it covers, and blobs and leaves would still grow |
| The tap sends the closed file too | Twice its traffic, and nothing for a tap that has died |
| Number the receipts again | Requests, goals, expiry, older snapshots and restores all hold numbers |
| A node stores a run again, and a round lists it under the run's last number (chosen) | No new key in the catalog and one commit. Each packet is counted and written twice, and a void number takes 8 bytes of the coordinator's memory |

Two files of 5.25 million packets, sent both ways, with the same size of piece:

| | Whole | As appends | Compacted |
| --- | --- | --- | --- |
| Receipts | 2 | 198 | 2 |
| Leaves | 32 | 198 | 32 |
| Blobs of captures | 110 | 792 | 110 |
| Their megabytes | 798 | 1,556 | 798 |
| The catalog's kilobytes | 20 | 207 | 25 |

An hour-long file ends as ten to twelve receipts, since a run stops at 128 appends or 256 MiB. By calculation those had 2.4 to 2.5 times a whole file's pieces, as only files of over 512 MiB got larger ones.
Nobody waits for a compaction, so it now always takes the largest, and that becomes 1.3 to 1.5 times.
A made-up ledger with a full day's numbers, 1% of them in use, cost each round 8 ms, a new coordinator 0.6 s, and a rebuild about 1 s.

The model test of the counting rule now compacts too, with uploads and failovers between the steps. Five faults were planted in the product, and it found three: a trusted parent, comparisons
that a run doesn't inherit, and a commit that doesn't check its run again. Tests of their own find the other two: a fork from the middle of a lost run taken as proof of the packets before it,
and the new bytes of a run's last append standing in for the whole run.

A half-hour run gave no result. Twenty minutes in, shared libraries on the machine were overwritten in place and dozens of processes crashed, very likely its watchers among them.
Its logs weren't kept, so that isn't proven. The benchmark now stops when a watcher ends. The longest run that finished took eight minutes.

What is left uncompacted:

- Each tap's last run of a day, once that is published. A snapshot would then be a new version with nothing new.
- Appends that add nothing, and those of two watchers that follow one file at once, since neither's are consecutive.
- A run that was stored again just after a published day's late file, if no further file comes within a minute. No round lists it, so it is deleted like any upload that was given up, and counts as garbage meanwhile.
