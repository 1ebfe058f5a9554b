# Overlapping files of one tap

This rule has been replaced by [counting records](counting-records.md). Its code and experiments are at commit ee06403b.

## The problem

A file was taken or refused whole. Of 60 pairs from a restarted writer, 47 counted their overlap twice and 13 lost a whole file ([J301](bugs/J301.md), [J314](bugs/J314.md)). Two filters of one capture passed, since they had under three quarters in common ([J302](bugs/J302.md)).

## The rule

A run of equal packets, from the beginning of one of a tap's files to the end of one, is a *hole* in the receipt that comes later. Other common packets refuse the upload. [The earlier rule](shared-packets.md) still judges everything else.

## What to store

| Option | Verdict |
| --- | --- |
| Raise the receipt's `first` | Not built. Each round works that out again, and a file that comes early must lose its end |
| One range `[first, stop)` | Not built. A new writer's first upload can lie wholly within the old writer's last, which then needs a hole in its middle |
| Every packet that both have | Not built. It would drop a mirror's duplicates in two threads, floods and fillers |
| **Ranges that never change** | Chosen. A hole always points to earlier receipts, of the same day but for [a few packets at midnight](bugs/H601.md), so two followed writers can't leave a packet to each other. It names no key, so compaction can rename those |

A round may let a longer copy stand in for its lost beginning. So each copy inherits the holes of the beginning that it shares.
The runs are stored too, as facts. They give a deleted day its holes again, and let a single packet of a later append count as common once the two files are known to overlap. A restore works holes out afresh against the history that won, unless the file was `separate` or an earlier release took it.

## What is a run

Both files are read for the common time, and each packet gives a 64-bit hash. Within that time, packets are [paired](#real-writers), and nearly all of one's must be the beginning, the middle or the end of the other's.

| Guard | Against |
| --- | --- |
| Two different times, or eight frames that don't repeat nearby ([P421](bugs/P421.md)) | A rotation between a mirror's two copies, or within one tick of a flood that goes round its frames |
| Within 1 ms: some common frame comes more often than those around it ([P703](bugs/P703.md)) | A rotation amid a mirror's interleaved copies |
| Two different frames, or one that is no flood's | Threads that are dealt one flood frame at the same times |
| It reaches a real beginning and a real end, but for strays | A quiet interface whose only packets in that time are broadcasts |
| Eight different frames, if it begins only an append | The same, in a followed file |
| If times differ: by at most 50 µs and half the run's length in the median, with frames that don't repeat, and not from near both files' beginnings ([J501](bugs/J501.md)) | A rotation in a fast flood, keepalives on each thread, and threads behind a mirror |
| One frame that is no broadcast, or a long run without gaps ([P528](bugs/P528.md)) | Broadcasts between two quiet interfaces' rotations |
| [What other files and the names show](telling-writers-apart.md) | Unicast frames that both get |
| The same interface number ([P527](bugs/P527.md)) | A dumpcap that rotates between two interfaces' turns |
| No stray of one has another time in the other | `editcap`'s copy of a file with untimed packets |

Two threads that each get a copy of every packet, with the same timestamps, are byte for byte two slices. They now count once without `--separate`, where they were refused.

## Real writers

`experiments.restarted_tcpdumps` restarts tcpdump twice on a loopback of its own, while up to six processes send. In the first 35 overlaps, on a busy machine, the two stamps of a packet were 1 or 2 µs apart in the median and 2.9 ms at most. Fourteen had packets in another order, by up to 95 places, and three had a few that the new writer lacked. Comparing place by place refused such files ([P442](bugs/P442.md)).

| Option | Verdict |
| --- | --- |
| More runs, each with its shift | Not built. One overlap of 48,349 packets had 6,302 |
| Pair any equal frames within 10 ms | Not built. A flood's frames from before the new writer's start would pair with those after the old one's end, and be lost |
| Pair from the overlap's start on, within 50 µs and then 10 ms | In 120 random pairs with a flood, a few late stamps pulled in frames from beyond the end, and the file was refused |
| Bound the end too, with four places to spare | 15 of those 120 lost a packet to the spare places |
| **Pair the rare frames first, bound the others by them, and try the edges last** | Chosen. A fact keeps ranges of both files, and a packet that has a pair in one append gets none in another |

Of 60 such runs, with 120 restarts, none was refused and 58 were exact. The other two had one packet too many, which led to the rule of [T428](bugs/T428.md). With that, the same 60 were exact.

Drops made two new ways to count twice in silence, since whatever has no pair looks like one. So a rare frame is paired over a whole second, and an unpaired packet whose header the other has with other bytes refuses the file.
The random test keeps a flood's frames 300 µs apart and drops none of them. At 15 µs apart, one that was stamped 20 µs late and swapped across the edge counted twice, and no order of the passes that was tried got every such case right.

## Wrong guesses

- **Eight common packets that are rare within their second show a copy.** The tests of `build` have whole-second times and skewed addresses, so unrelated files have many. The count must now exceed what the same files give with one clock a second off.
- **Two writers give a packet one timestamp.** Real ones differed by a microsecond in half of the packets ([T429](bugs/T429.md)). The first tests all cut one stream.
- **Strays have no say at all.** A converted copy then passed for an overlap, and its redated packets counted twice.
- **Only receipts of the same day matter.** After a deletion, what was left of one slice in another day refused its neighbour. The random slices showed it. They then passed for 1,000 seeds, and the followed writers for 300.
- **The comparison's own cost doesn't matter.** Eight files with packets in 400 days took 5 s to judge, which cost the coordinator its term each time. With the sets of days cached it is 1.1 s, against 0.35 s before. That still cost a term on a machine with a load of 400. Remembering each receipt's strays and span took the eighth upload from 2.9 to 2.05 s of the coordinator's CPU on that machine, in one run each. That cache has since given way to [judging a few days at a time](bugs/J471.md).
- **Reading a small file costs nothing.** Files of five packets have too few marks to be told apart by their middles, so they were always read, and an upload waited while the other's nodes were away. Two samples that have every packet and no header in common now settle it.

## Cost

Seconds for `build --jobs 4` of the spools of `experiments.shared_packets`, three times in turn, on an overloaded machine:

| Spool | 0.7.0 | Now |
| --- | --- | --- |
| One tap's rotations | 7.8, 10.2, 8.7 | 9.0, 7.3, 8.0 |
| 16 staggered threads | 7.3, 7.6, 6.7 | 9.9, 8.6, 7.7 |
| 16 threads, of which 4 are nearly idle | 5.0, 6.3, 6.0 | 7.2, 7.6, 8.2 |
| 16 threads that rotate within a second | 6.4, 4.5, 5.3 | 10.0, 9.7, 10.1 |

On the same machine, `send` of 3 million packets with 20,000 in common took 2.4 s, and of 4.5 million with 3.5 million in common 22 s (one run each).

- Appends with holes aren't compacted.
- A lost file is still needed even if a later one has its packets.
- On full disks, no room is made for a file whose sample has a packet of another file of its tap, unless the two are known to overlap.

## What is left

An overlap of one packet can count twice ([T428](bugs/T428.md)), and so does one of under eight with over a quarter dropped. An overlap with a file that has gone is [refused if it has that file's first or last packet](bugs/H603.md), and otherwise counts twice if it is unsampled.
