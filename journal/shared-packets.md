# Files that share packets

This rule has been replaced by [counting records](counting-records.md). Its code and experiments are at commit ee06403b.

## The problem

A `mergecap` of twelve rotated files, left beside them, gave 6,900 packets for 3,600 with status 0. Parts by `editcap -c` gave 6,200, and a snapped copy 7,200.
Only equal identities and shared beginnings counted once. Meanwhile about 700 lines [modelled `editcap`](rewritten-copies.md) through eight generations of rounding, and still left [P6](bugs/P6.md), [P123](bugs/P123.md), [J10](bugs/J10.md) and [P182](bugs/P182.md).

## The rule

From release 0.8.0 on, [a stricter rule](overlapping-files.md) comes first within a tap, and appends aren't read against other taps ([J310](bugs/J310.md)).

Identities and shared beginnings count once, as before. Any other upload is compared with each receipt of its time, and is refused if they share packets or can't be compared. `--separate` overrides that, and two listed taps aren't compared.

**Only a person can decide.** Two generations of a file in binary times, both saved as pcap, are byte for byte what two taps a microsecond apart would write. A part from the middle of an expired file is what a second tap would send.
The upload and all that is stored are the same in both readings, so any rule gives both one answer. Refusing is the safe one, since the tap keeps the file.

The coordinator judges and records in one step, and asks again about any receipt that came during a reading. So of copies that arrive together, one counts.

## How to compare

| Design | Verdict |
| --- | --- |
| Read the two files, and look for the later one's first 100 packets | Exact, and needs no new field. But a file of 16 staggered threads meets 30 others, and nothing can be compared with an expired file. It is the `unsampled` column below, and is what receipts of earlier releases get |
| A hash of the first 100 frames | It finds conversions, but no merge, part or filter |
| A sample alone | Of a merge of 288 files, 64 marks fall in at most 64 of them. If the merge came first, the other parts would count twice |
| The lowest hash of each second | It finds parts but no narrow filter, and grows with a file's duration. Not built |
| **A sample, and a reading where that says nothing** | Chosen |

A packet's rank is a hash of its IP header and its second, which every countable copy keeps. A receipt keeps the 64 lowest, 1,280 bytes, and so knows about every packet below its last mark.
A file r times smaller than another has no mark below the other's last by a chance of e^(-64/r): 0.2% at 10, and 53% at 100. Then its two earliest marks are sought in the other, which is read only up to their time if it is in order. Only if one is there are the rest sought.
Rotations don't overlap by the microsecond, so they are never compared.

`python -m experiments.shared_packets`, on four cores of a busy machine, with about 25 million packets in each spool. Seconds for `build`, three times each in turn:

| Spool | 0.6.0 | Sampled | Unsampled |
| --- | --- | --- | --- |
| One tap's rotations | 1.01, 1.04, 1.21 | 1.11, 1.20, 0.99 | 1.21, 0.94, 0.96 |
| 16 staggered threads | 1.21, 1.46, 1.46 | 1.60, 1.58, 1.68 | 5.03, 4.87, 4.96 |
| 16 threads, of which 4 are nearly idle | 1.08, 1.13, 0.84 | 1.17, 1.30, 1.01 | 3.45, 3.33, 3.20 |
| 40 unlisted taps, of sizes 40 to 1 | 1.55, 1.92, 1.84 | 1.57, 1.76, 2.13 | 5.27, 7.15, 6.31 |

A second series of five gave medians of 1.32 and 1.74 s with idle threads, whose files cost a partial reading of each busy one, and 1.92 and 2.09 s for the 40 taps.
`send` of the idle threads to three nodes took 13.8, 10.3 and 16.5 s with 0.6.0, and 11.0, 11.2 and 11.8 s with samples.

Judging one made-up offer costs the coordinator 0.04 ms with 40 listed taps, 0.19 ms if each has 16 threads, 0.34 ms with 40 unlisted taps, and 4 ms if those have 16 threads each.
The last was 33 ms while equal ranks alone, which low ranks often are by chance, led to the full comparison.

## Wrong guesses

- **"The same bytes within a second" is the same packet.** Keepalives on two interfaces, or a flood dealt to threads in turn, then refuse ordinary files. So times must be equal, unless the bytes are rare.
- **Rare means once in the sample.** A copy in binary times of 300 frames, each 40 times in a second, then counted twice. A repeated frame now also matches at its own index, if it isn't dense and is in no other second.
- **Any shared packet is enough.** A mirror's duplicates can land in two threads. Three quarters parts those from copies, which have all. It also lets two different filters of one file through.
- **A grown file is judged whole.** It was then refused for an expired file that only its counted part overlapped.
- **The packet at which two files part can be ignored,** as one that a cut has spoiled. A copy dates an untimed packet 1970, so if that is the last of a file, neither may have days that are apart from all the other's.
- **Those two must then have the same days.** That refused a whole file which went on past midnight, after a short copy whose last packet a power cut had spoiled.

## Deleted days

A copy may date a packet in another day, which outlives a deletion of the common one. The deleted day could keep each shared file's sample, but its record is rewritten with every receipt.
So it keeps only the names of its neighbours, whose receipts have those samples anyway. Deleting a neighbour then ends the memory by itself.

## Midnight

Counting rules 1 and 2 dated 23:59:59 and 1,000,000 µs before midnight. Five functions compared sums to find that, and left [P129](bugs/P129.md) and [O181](bugs/O181.md). One of them went by the text of a stored message.
Now the walk notes a packet at exactly midnight, and one function refuses to fill one side while the other has an old receipt of it. A sound file has such a packet on 1.7% of midnights at 17,000 packets a second (computed), which is half of all midnights with 40 taps.
So the very file that the other day has is let through if its sum there is today's.

## What still counts twice

[Captures](../docs/captures.md#copies-and-merges) lists the limits. 0.6.0 knew two of those copies: one with changed times and under eight packets, and two forms that part after less than three quarters.
A file whose last packet is the first that a conversion changes passes for one that a cut has spoiled, so that one packet counts in both.

## What a test found

About 110 scenarios were run as a user would, most through both `build` and a cluster of three nodes: real `mergecap`, `editcap`, `tcpdump` and `tshark` output, threads, live appends, racing `curl`s, expiry, deletion, and stores of 0.4.0 to 0.6.0. Two faults were mended.

**A narrow filter of a merge counted twice.** One host's 360 packets from twelve merged rotations gave 360,720 for 360,360, with status 0. A file was sought in another only if half of its own time was common, and a twelfth was.
Now the longer file is also sought in the shorter if it has under three quarters of its packets a second. With more, it isn't a narrow filter, and the search for the shorter one decides.
Seeking it whatever its rate was tried first, and took 19 readings for a whole file beside a like thread's 40 appends, against 5.

**Threads that shared a flood were refused.** IPv6 has no identification field, and IPv4 may leave it 0. So at some million packets a second, or with batched or millisecond times, every thread has the same header in the same microsecond.
Half of a mark's content hash now stands for the 8 bytes after the header, which must agree if both files captured them. Ranks are unchanged, so snapped copies are still found.
Comparing all the content where the captured lengths agree was not built: it would let a copy with masked payloads count twice.

`build` afterwards, in seconds, in turn with 0.6.0 on four cores of a busy machine:

| Spool | 0.6.0 | Now |
| --- | --- | --- |
| 16 staggered threads | 1.58, 1.40, 1.96 | 1.70, 1.79, 2.14 |
| 16 threads, of which 4 are nearly idle | 1.49, 1.56, 1.38 | 2.02, 1.89, 2.63 |
| 40 unlisted taps | 2.05, 2.56, 1.94 | 2.27, 2.66, 1.83 |

These still count twice:

- Up to 2 s that two writers both captured at a restart: 60 packets of 30,000 for one second.
- If a narrow filter comes first, its packets in a rotation that it only touches. The rotations that it mostly covers are refused.
- A part of a file that two listed taps both sent, if it comes from the one that wasn't credited. That is unlikely, since their clocks must agree to the microsecond.

These sound files are still refused, and stay on their taps:

- Those of two unlisted taps, or of any two in `build`, while one has little but common broadcasts. With 30% in common and seven packets a file, 7 of 60 files were. One such append refuses the rest of its file.
- A file some 20 times smaller or larger than one of its time that has expired, or that was removed after a `build`. That is likely for those who build tap by tap and delete as they go.
- A late file of a listed tap whose twin on the same link has been retired.
- Threads dealt identical frames in the same microsecond, or each rare frame once within one second. The bytes are a copy's.

## A copy that is spread over several files

A filter of 16 threads' merged files has a sixteenth of its packets in each, so no pair came near three quarters, and it counted twice with status 0.

| Design | Verdict |
| --- | --- |
| Refuse for any one packet in common | Not built. Two interfaces that stamp one packet in 10,000 with the same microsecond would have 0.6% of their files refused (computed), and each refusal holds a sign-off. Threads that are dealt a mirror's duplicates in turn would have all refused |
| Compare an upload with the union of the files of its time | It misses a filter that comes first, and a small file usually does when a folder is sent |
| **Follow each capture's 16 lowest marks, its tracers, through all files of its time** | Chosen (`plan/scattered.py`) |

A receipt records the tracers that it showed to be there twice, which for ordinary files is none. The upload that would complete some capture's set is refused. Only a capture with a first match is read for, and one whose lowest mark is just beyond another's sample.

**No rule can refuse earlier.** Take four sets of packets, a, b, c and d, from the same minutes.

| | First upload | Second upload | Third upload | The right answer to the second |
| --- | --- | --- | --- | --- |
| A tap whose two writers both see c, such as a mirror's duplicates or broadcasts | a and c | b and c | None | Take it |
| A filter for a and c, and then the two threads that it was made from | a and c | b and c | a and d | Refuse it |

Until the third upload the two histories are the same byte for byte, whatever share c has. So no richer receipt and no reading can part them, and a rule can only choose which row to get wrong.
Refusing would stop every sign-off of a tap behind such a mirror, and its `--separate` would then switch off all the other comparisons. Waiting for a third upload is refusing, since none comes in the first row.
Dropping the filter once it shows would subtract on the word of 16 tracers, and lose any packets of its own that they missed.
So if the filter comes first, the threads before the refused one have counted its packets again. The refusal says that, names the filter, and holds the sign-off, and `build` publishes nothing.

**Each day judges a file by its own tracers.** One set of tracers for all of a file's days looks simpler, but is weaker: the first day would be signed off, with the filter counted twice, before the next day's threads had come.
A day's tracers stand for the file if they are eight, or half of its packets, and aren't all within a beginning that it has in common with an unrelated file.

**Filters of under 100 packets** counted twice with status 0 in two cases (16,054 for 16,000). One whose first packet was a thread's first passed for that thread's beginning, and wasn't traced there.
One that crossed midnight had only "first packets" in both days. Now only tracers that all lie in the first 100 packets of files with the same first packet pass for a beginning.
The first try refused the second of two sound files that each went on from one short beginning, which the simulation showed.

**A converted copy that goes on with other packets** had too little in common too. The share is now also taken over each beginning of the rare packets, with ten matches, or one if the two files have the same first 100 packets.
The first try took all marks, and failed: one second's burst of a single unaddressed frame had 14 of the 64, and such a frame can't be matched once its time has changed. The random histories of copies no longer leave any case out.

## Reading less, and side by side

On 219 machines, a late file of 2,000 packets beside six full files of its five minutes was acknowledged in 4.75 s, against 1.4 in 0.6.0, and the close of followed files in 3.9 s against 1.1. They made 310 and 499 readings, one capture after another.
No sample of 64 can say whether 2,000 packets are among 8 million, so the late file still costs one partial reading of each of those files.

| Change | Gain by itself |
| --- | --- |
| All of an upload's readings run at once | With four full files and nine nodes on one busy machine, the late file took 0.36, 0.53 and 0.41 s with `send`'s start, against 0.51, 0.50 and 0.98. Its disks were memory, so that says little about separate machines |
| Scouts and tracers are sought in one reading of each piece, which goes only as far as its own | 40 appends beside a file twelve times their size cost 59 readings, against 70 |
| The reading that takes probes from a piece seeks those of the same seconds too | 52, against 59 |

**Not reading for later appends was a mistake.** For a while an append wasn't read for in a capture that its parent had been compared with, if it went on in time and their samples showed nothing. Those 40 appends then cost no reading.
But a followed file with 150 packets of its own, and then 1,500 of another file, had 678 of those counted twice before both samples marked one. A parent says nothing of the packets after it, so every append is judged by itself again.

| | Later appends skipped | Each question read for by itself | Now |
| --- | --- | --- | --- |
| Readings for about 150 appends of eight like threads | 26 | 26 | 22 |
| The same, if two are ten times as busy | 74 | 79 | 73 |
| The same, if three are 50 times as busy | 203 | 229 | 171 |
| Readings in three steps `live` of `bench.day`, after six closes | 6 | 81 | 54 |
| Their decoding and search, in CPU seconds | 0.15 | 2.4 | 1.5 |
| Seconds to those steps' acknowledgement: the median of six, and the range | 0.37 (0.14 to 0.42) | 0.47 (0.23 to 0.65) | 0.65 (0.35 to 0.71) |

That is one tap with files of 5.2 million packets, and nine nodes on three cores of a busy machine, in two runs each. Readings were counted in the second.
Sharing the readings saves a third of the work, but didn't shorten the wait there, whose median was even longer. It hasn't been timed on separate machines.
An append still waits for two readings in turn: first of the captures that give probes, and then of the others. And each append decodes a piece from its start again. Only one that overlaps a far larger capture pays that.

## What a second test found

Forty sets of files went to three real nodes, whole and followed: threads, floods, keepalives, common broadcasts, restarted writers, merges, parts, and filters of up to one packet in 20,000. Five threads were also followed across an upgrade from 0.6.0. No sound file was refused, unless its own filter or part had come first.

**A filter of merged threads counted twice if 0.6.0 had taken some of them:** 151,233 packets for 150,730, with status 0. Those receipts have no sample, so no tracer was sought in them. Now they are read for it.

It also found the followed file that turns into a copy, which is described above and mended.

The simulation showed two more faults, which are mended. **Two sound files that were alike until midnight were refused,** since the comparison of two beginnings reports none under 100 packets. And a deposed coordinator refused an append whose parent only its successor had, so that the watcher began the file again. Every refusal now waits for a commit.

## Three hundred taps

On 256 nodes, 300 followed taps began beside 200 hour-long files of unlisted taps. The coordinator spent 45% of its time in `judge`, lost its term three times in 30 s, and took under one append a second.

`python -m bench.admission` gives the cost of one append. These are single runs on a busy machine, so only the large differences mean anything:

| Taps | Before, ms | Screened, ms | Offers | Searches | Lookups |
| --- | --- | --- | --- | --- | --- |
| 300 listed, also beside files of listed taps | 0.16 | 0.10 | 1 | 0 | 0 |
| 300 unlisted | 7.9 | 2.0 | 1 | 0 | 0 |
| 300 unlisted, of sizes 40 to 1 | 10.6 | 5.4 | 1.4 | 2.1 | 0.9 |
| 300 listed, beside the 200 files | 12.6 | 11.5 | 2 | 243 | 50 |
| 300 unlisted, beside them | 31 | 19 | 2 | 243 | 50 |
| 40 listed, of 16 threads | 0.59 | 0.24 | 1 | 0 | 0 |
| 40 unlisted, of 16 threads | 20 | 5.3 | 1.01 | 0.01 | 0 |

`plan/screening.py` sets aside, in a few array operations, the receipts of which the rule would ask nothing. It changes no decision, and so no reading.
Judging also rests for as long as it has worked, once that is 20 ms. Starting 16 calls in a turn was no bound: all that waited for a new coordinator's ledger were judged in one turn.

**The readings beside long files of unlisted taps remain.** Each of those may be a narrow filter of the append's tap, and its 64 marks miss a given 3 s 19 times in 20. Trusting an append's parent, or not reading, would count such a filter twice.
The lowest mark of each second, read once for each long file and kept by the coordinator, should settle about nine in ten (computed, not built). Listing all the taps avoids them.

Screening was tried on three real nodes, beside 3, 12 and 14 taps and files of 0 to 64 packets, with pcapng, grown files and files across midnight. All 27 merges, parts and filters were refused, and the other files were acknowledged with exactly their 278,880 packets.
The result was the same before screening, and when 0.6.0 had stored the first files. A sender of 300 taps' files was killed and run again, and the day was published with 300 files; a deletion meanwhile was refused because some were unpublished, so one that succeeds while offers wait is untried.
