# The guard works in pages, on whole files

## The problem

Release 0.10.0 judged an upload against every receipt of its time in one call, under the lock of all offers. A small file that spans a day met them all, so it deposed each coordinator in turn ([C1003](bugs/C1003.md), [L1001](bugs/L1001.md), [V1002](bugs/V1002.md), [K1050](bugs/K1050.md)).
It also took an append, a day's part or what a receipt adds for the file, in five different places ([C1001](bugs/C1001.md), [C1002](bugs/C1002.md), [C1006](bugs/C1006.md), [H1001](bugs/H1001.md), [H1003](bugs/H1003.md)).

## The options

| Option | Verdict |
| --- | --- |
| Yield after each file | Built first. Nobody was deposed, but the lock was held throughout: another tap waited 6.4 s, and V1002's file had no answer in 60 s |
| Keep each upload's judgement on the coordinator | Not built. Any call may be repeated, so a page could be lost, and a takeover would begin again |
| Answer each page on the node as it comes | Not built. A large upload would be read once for each page |
| Keep a summary of each file in the ledger | Not built. A file's days, forks and expired parts change apart from its receipts, and nearly all receipts are cleared without it |
| **Pages that the node keeps, and a cursor that the offer brings back** | Chosen |

## How it works

- **An offer gets 2,000 looks at receipts.** Putting a file together and sending a segment count as several. The answer has a cursor for each day, and the lock is let go. Receipts only come at a ledger's end, so those that arrive meanwhile are in a later page, and the last page speaks for the day as it then is.
- **A stamp** covers what a cursor rests on: deletions, retractions, the listed taps, and where the upload's own records begin. If it changes, the pages begin again.
- **A suspect is a key and a mark.** The node seeks all the marks in one reading. Only then does it send for a file, since one merge is proof enough, and after that for all the others.
- **A scout needs only the receipts of its second.** All the holders are gathered only if it is found, which nearly always means a true copy or merge.
- **A file is put together in `plan/files.py` alone,** from the receipts that have its `start`. Only its last receipt in the first day that is searched does that, so no page need remember which files have been seen.

## What it costs

These are single runs in one process, on a machine that had five times as much work as cores. The day's files are of 40 listed taps, and have 110 packets each.

| An unlisted tap's file of the whole day | Files in the day | Offers | The longest, ms of CPU | All, s | The largest answer, kB |
| --- | --- | --- | --- | --- | --- |
| Of 120 packets | 115,200 | 59 | 19 | 0.9 | Under 1 |
| As large as a tap's day | 115,200 | 1,300 | 42 | 27 | 6 |

On three real nodes, L1001's file took 2.4 s for 8.2, and another tap's slowest upload 0.27 s for 6.4.

`python -m bench.judging` has the longest step of the loop, which does the node's part too. These are of one run at a load of about 100 on 32 cores, beside 115,200 files of 400 taps. The aim is 50 ms.

| Upload | Offers | Longest step, ms | Others wait for, ms of CPU | All, s of CPU |
| --- | --- | --- | --- | --- |
| A listed tap's file, also with the filler of all the others | 1 | 1 | 0 | 0 |
| A day of 120 packets; of a million | 59; 1,315 | 12; 37 | 12; 29 | 0.6; 21 |
| A filter of a tap's day; a merge | 889; 1,225 | **131; 124** | 43; 49 | 35; 38 |
| A tap's day that lacks a packet of each file | 1,057 | 32 | 38 | 17 |
| The day's deletion | | **550** | | |
| A file of 400 days, alone; beside 40 such files | 1 | 29; 27 | 36; 169 | 0.1; 0.2 |
| A filter of one of those | 25 | **79** | 242 | 2.6 |
| A growing file's 289th copy | 3 | 2 | 1 | 0.03 |

The deletion took 1,773 ms before its files were counted in a thread. At a tenth of the size, over half of the rest is the freeing of the ledger. The filter's and the merge's long steps weren't traced, and take 23 ms at a tenth of the size.

## What failed

- **Beginning again when a compaction straddles the cursor.** A receipt that had been compacted long before straddles it too, so one seed never ended. The node now drops the appends that a later holder stands for.
- **Clearing a file by what one receipt adds.** A longer copy adds nothing before midnight, yet it spoke for its file there, and seven merges in 400 seeds counted. Its whole capture is looked at.
- **Calling a file a refill if it adds its beginning's packets again.** A short beginning is added again by each further file that goes on from it, so a filter with a filler counted.
- **Looking for a short capture's longer copies only in its own day.** After a deletion they may be left only in another.

Two shortcuts around deleted days each let a copy count ([Z1101](bugs/Z1101.md), [Z1102](bugs/Z1102.md)).

`tests/client/test_whole_files.py` found the first three. It sends files in random cuts, appends and compactions around a midnight, with pages as small as one look, and compares each later verdict with a model that sees only whole files.

## What is left

- Two files that overlap by less than one of them is out of order look like one writer's, so no note is given. That is seed 1258755 of the fuzzer in [counting-records](counting-records.md): a file of 8 ms is joined to one that it overlaps. The fuzzer's model judged the added part alone, which is in order.
- An upload of tens of millions of packets can still wait while tiny files of its time keep coming: see [Z1103](bugs/Z1103.md).
- One file's receipts are put together in one step, and sent in one answer. Compaction keeps them few, but not those of appends that each have a stray.
- An upload of hundreds of days is judged in all of them at each offer. It yields, but holds the lock, for up to the 242 ms of CPU above. A lock for each day wasn't built, since such a file nearly always has packets in the open day too.
- Each further copy of a growing file is compared with all its earlier ones. That grows as the file does, so it is no more than the upload's own cost.
