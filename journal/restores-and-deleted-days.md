# Restores and deleted days

Three features were each right alone: a file may be sent while it grows, a day may be deleted, and a lost catalog may be restored from the disks.
Two new tiers of the simulation, `losses` and `restores`, mixed them with captures that cross midnight, and found published miscounts within a few hundred seeds.
The choices below were made by argument, not by measurement. Only the option in bold was built.

## Two uploads of one file

A re-send's copies replace the first ones. An upload that was held up, and had lost its copies meanwhile, could so undo a sound one.

| Option | Against it |
| --- | --- |
| Order uploads by when they began, as 0.2.0 did | The one that began 3 s later can be the one that lost its copies. No order by start is right |
| **Compare and swap.** The coordinator names the copies that would go. The node checks that its own still exist, and offers again | One more round trip for a re-send |

## A lost early copy of a file that grew

The longer file skips the packets of the shorter, so it doesn't stand in for it, though it holds the same bytes. Operators had to cut the file by hand.
Now **a holder of the longer file uploads its first bytes to itself**. That passes every check of an upload, so there is no second way to make a receipt's copies.
Such an upload may only replace copies, or it could bring back a deleted day.

## A growing file whose other day was deleted

A receipt skips the same packets in each of its days. After one day was deleted, a re-send published 9 packets for 5, or 3 for 5.

| Option | Against it |
| --- | --- |
| A skip for each day | A new receipt format, which released nodes would misread |
| **Refuse the file until its other day is deleted too** | A refusal, in a rare case |

The first version also refused the re-send that would have healed the kept day's lost copy. Now the copies are replaced, and then the file is refused.
That in turn acknowledged an early copy for the deleted day, since counted with its skip it no longer names that day. Such a copy adds nothing, so it is refused at once.

Only a capture's first day lists all its versions. With just the second day archived, a restore admitted them in another order, and miscounted in 6 of 9 cases.
So **an archive is written only after those of its captures' first days**.

## A restore didn't know that a day was deleted

It merged an old backup's receipts with those sent since, and published 14 packets for 9. An archive on a disk that had missed the deletion made a re-sent capture
pass for expired, and it was deleted. And version numbers began again at 1.

| Option | Against it |
| --- | --- |
| Let receipts whose blobs exist beat those whose blobs don't | A capture that is really lost looks the same, and its day must wait for it |
| A marker with the horizon, so that an upload which began before the deletion can still commit | The horizon lags by up to an audit, so the last captures before a deletion would come back |
| **A marker with one commit number, and 429 for an upload that began before it** | That upload is sent again |

The marker is written after the commit, since one for a deletion that never committed would lose a day. In between, the day takes no upload and the janitor deletes
nothing of it, so a restore undoes the deletion whole. Each record of a day carries the number too, so a backup's receipts count only if its number is the last.

The number alone doesn't settle a capture that is kept in one day and crosses into a deleted one. Its note looks the same whether it filled that day again, only healed
its copies, or was refused, and the right answer depends on the order of its versions. We considered a list of such captures in the marker, which leaves the order open.
Instead **a restore adds no such capture to any day, and the archives decide**: a deletion archives the neighbours first, and such an upload is acknowledged only once it
is archived. That costs an archive of each day for about one file a tap, in days that were once deleted.

That rule lost a capture in a mixed cluster. A coordinator of 0.2.0 forgets a deletion, and archives nothing before it acknowledges. If the marker was still on a disk, a restore believed it, and dropped the capture.
Our test of just that case passed, at its one seed; 297 of 600 others failed. Now a restore does add a capture that is *plainly new*: sent after its days' deletions, and with no version in them that crosses midnight.
Our first form of that asked only whether it would be refused now, and admitted files that had been refused then.

An early copy is acknowledged on the strength of the longer file, and skips all its packets, so it doesn't itself cross midnight. If the longer one's upload had failed before its archive, a restore dropped both.
Now the whole family's days are archived, and a new coordinator assumes that nothing is.

Three gaps are known. Within those seconds of a 0.2.0 coordinator, a re-send that fills the deleted day from a capture kept in the other day is still not restored to it.
Such a coordinator also deletes markers as garbage, and a day that has had files since then stays without. And if a restore undoes an unanswered deletion
while the only copy of its marker is on an absent node, a second restore may believe that copy.

## One growing file, shared out in two ways

A restore may admit a file's versions in another order than they came in. Each order is right alone. But a second restore joined its backup's receipts to the first one's by digest, and published 11 packets for 7.

| Option | Against it |
| --- | --- |
| Drop a receipt whose skip differs from its first day's | Misses a version that the first restore never saw |
| Ignore a backup that is older than the last restore | A failed restore leaves no mark, and running it again with a backup is just what an operator would try |
| **Take a family from a list only if that has all the versions taken so far, with the same skips.** What is left out is counted afresh, in all its days | A version whose capture is lost too is then not waited for |

The first form forgot "in all its days", and published 9 for 5.

Versions are also found by their tap, and a re-send from another tap replaced the only note that named the first. One restore then published 21 packets for 12.

| Option | Against it |
| --- | --- |
| Let families span taps | Changes the counting rule |
| Compare across taps in a restore only | The tap is still wrong for a version that comes later |
| Have the node write its note again, under the first tap | Released nodes would offer for ever |
| **Archive the day before another tap's copies replace the first** | An archive for each burst of such re-sends |

Two gaps are known here. Another tap's re-send that is stored but not yet offered when the catalog is lost may be admitted first, under its own tap.
And if the catalog is lost a second time before a restored day is published again, a version number may be used twice, for two matrices that are each complete.

## Silence passed for absence

A restore takes whatever it doesn't adopt for garbage. So each place where "I can't read it" became "it isn't there" lost data.

| What happened | Now |
| --- | --- |
| One holder's copy of a note was damaged, and the capture was dropped | The restore fails, and the next asks another holder |
| One read of a capture's stripe or of a matrix's pages went unanswered, and it was dropped | Only "not here" from every node counts, but for those that the restore has already done without |
| Copies had moved to the heirs of nodes that the catalog had forgotten | Any member may be the heir of an unknown holder, and some are picked to hold its copies |
| A half-deleted earlier upload was admitted last, and replaced a whole one | The most complete upload in the inventory is kept |
| Two disks were spoiled and the third holder was paused, and a published day was dropped. Only the paused node counted as absent | A disk that didn't notice the catalog's loss, or has damage, counts too |
| Three nodes were absent, but three draining ones had joined the empty catalog and made up the number | Each disk says whether it was one of that number |
| An offer came after the restore had ended, and undid a re-send | It is refused |

Two archives of a day could share an epoch, so a restore might believe the older, and the shorter could commit last and drop receipts. The first attempt at the marker made
the tie common: five seeds below 100 failed. Archives are now written in turn, with a commit between.

A restore still stops, and says so, if a capture must be compared with a longer one of which every copy is lost. Dropping the shorter could lose packets that are its own.
