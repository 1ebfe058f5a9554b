# A day as a function of its set of captures

## The problem

In 0.4.0 a receipt stored a difference: how many leading packets it had skipped. That was true only beside certain other receipts, and a restore
decided it again. About 24 of the first 38 bugs came from this, and each fix added a case. With S the first 600 of L's 1,000 packets, a relay, a move to
another folder or a conversion to pcapng gave 1,600 or 2,000, and `verify --deep` called that sound.

## What replaced it

One rule, in `plan/ledger.py`. The only stored facts are comparisons, "these two contents share n packets", which are true for ever.
A round works out each receipt's first new packet from them, and the snapshot lists what it added.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How are live appends compared? | As captures that include their ancestors; or as packet ranges | Ranges. An identity stands for all the packets before it, so two segments matter to each other only where their ranges overlap. Appends of one file never overlap, so 720 of them need no comparisons, where the first way needs 258,840 |
| Where is the skip's recount paid? | In the round; or at upload | At upload, as a cache (`Segment.trimmed`). `status` then has exact pending packets, and a close recounts nothing. A round that takes another order counts that one piece again |
| What does a lost early copy cost? | Cut it out of the longer file and upload it again, as 0.4.0 did; or take it last | Take it last. It then adds nothing, and needs no bytes. This deleted a module and a message |
| What is a re-send of a damaged capture? | A new receipt that adds nothing; a list of locations; or new bytes for the old receipt | New bytes. A new receipt would publish a new version for every re-send while a node is down, and a list would reach into every reader. The re-send checks its own copies after it has found the old ones wanting |
| What does a capture across midnight share between its days? | Its expiry and its archive, as in 0.4.0; or nothing | Nothing. Each day has its own copy of the record, cut down to its hours, and the bytes live while any day keeps them. The refusal "first delete the other day too" is gone |
| How does a salvage leave a capture out? | Renumber the receipts; or list the numbers left out | List them. Receipt numbers now never change |

A wrong first guess: putting a lost receipt last is not enough once there are appends. Its later appends would be counted first, a whole file would then skip
everything up to their end, and the lost range would be added by nobody. So the appends that may continue a lost receipt go last with it.

One cost of days never consulting each other: a short copy is refused once the longer file has expired in that day, even if the next day still keeps those bytes.

## The check

`tests/records/test_rule.py` runs the real admission, comparison, index, journal and gathering code on made-up packets, against the rule's literal text.
Each of its 2,000 histories has 16 steps drawn from sends, forks, appends from any point, midnights, rounds, expiry, loss, deletion, failover and restore.
It takes about 90 s of one core. It found no miscount in the product. Its first failures were the test's own: it expected no refusal while any day kept the bytes.

## The migration

| Option | Cost |
| --- | --- |
| Keep old blobs where they are, as closed placement groups | The heirs of a retired node hold its blobs by a hash of each name, so there would be a group for nearly every blob, and heirs would stay in the code for ever |
| Copy everything in through the ordinary paths | One pass over the data, while the cluster is halted. No other code knows format 1, apart from the old digest of expired receipts |

We copy. A kept capture goes through an ordinary upload, so it gets today's identity, pieces and stripes. If today's rule gives the totals and
fingerprints that a version holds, that version stands, with its number. Otherwise it is published again.
The test's store, written by 0.4.0, has a day of 2,600 packets that should have 1,000.

### Copies of files that expired in format 1

Such a receipt knows its file by a digest of the bytes, and one of the first packet's record. A copy in another format has neither, and was recognised only if it had as many packets.

| Sign | Finds | Cost |
| --- | --- | --- |
| The same tap, and a start during the old file | Any copy by that tap | It refuses late files of a tap with two interfaces |
| The fingerprint of the first so many packets | Longer copies | A count for each candidate, and it can't find a shorter copy |
| **The first packet, written again in each form that the old file may have had** | Any length, from any tap | 34,000 digests, for both byte orders, the lost nanoseconds, four interfaces and the flags |

An ERF record, or a pcapng block with other options, can't be written again. For files with such names the first sign is used too, and for all files an hour with equal cells.
That leaves one case: such a file's copy, of another length, from another tap or with an original that was named `.pcap`, as a file of the modified pcap format is. It counts as a second observation.

A day whose archive is lost now gets its receipts from the notes of its kept captures, as after a lost catalog. If some have expired, nothing can say which packets of a later file are new, so the day is marked as doubtful.

## The size of the bookkeeping

`python -m experiments.bookkeeping_size` counts the lines of the functions and classes that do four jobs, without blank lines, comments, docstrings, imports and constants. It lists the files.
The migration and the compaction of appends have modules of their own, which are left out since 0.4.0 had neither. Their traces in the counted files are counted.

| Job | 0.4.0 | The first 0.5.0 (`5baf634`) | Now |
| --- | --- | --- | --- |
| Admitting and comparing | 222 | 293 | 280 |
| Indexing, archiving and expiring | 201 | 159 | 157 |
| Deleting and salvaging | 223 | 74 | 74 |
| Restoring, with the journal and the proof | 279 | 429 | 401 |
| All | 925 | 955 | 912 |

So it is smaller by only 1%, and the method matters. By `wc -l` of the files that hold nothing else, it is still larger: 1,352 against 1,212. That count leaves out the parts of 0.4.0's `admin.py` and `intake.py` that did these jobs.
What the rule saved went into the journal and live appends. About 25 of the last 43 lines were code for format 1, and moved to the migration's modules. The rest were deleted:

- A catalog that went back and answered nobody is no longer merged, since the journal has all that it holds. Its compacted appends had been a special case.
- The records of a history that loses are set aside under one prefix, where there were three ways.
- The ledger keeps the set of receipts that are waiting, in place of a class for those that are counted.
