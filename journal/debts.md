# What a watcher owes

The first fix of [T161](bugs/T161.md) knew a file only by its first packet. A debt had no length, any file with that packet settled it, and what had been sent was
forgotten at a restart. That failed both ways ([T165](bugs/T165.md) to [T171](bugs/T171.md)). The options below were reasoned out, and only the chosen ones were built.

## Each copy that is seen is owed until as much has been acknowledged

The notes keep both sides, by the length of the content (`client/owed.py`). The hard part is a compressed file's length.

| Option | Why not |
| --- | --- |
| Its size on the disk | A whole file compresses to less than an early copy (T166). |
| Decompress every file when it is seen | A backlog would be read twice before any of it is sent. |
| gzip's trailer | Other formats have none. |
| Keep it open, and measure it if it goes | A restart loses it, and a ring's files would keep their room. |
| Measure only a copy of a known capture, and not one that has kept a known copy's time (chosen) | A file that was only seen compressed must come back in that form. |

## What went unseen

A ring drops its oldest file first, and a running writer always has an open file, which is owed. So if that file is still there after a time without looks, nothing later has gone.
If it isn't, the day is held, even when the file itself could be sent.

| Option | Why not |
| --- | --- |
| Hold whenever the newest file goes, sent or not | A nightly job that archives sent files would hold the day after any restart. |
| Hold whenever an owed file goes | So would `tcpdump -z` with a script that moves each file away. |
| Look for a gap in the packets' times | A quiet tap has those. |
| inotify | It knows nothing of a stopped watcher's time, nor of NFS. |
| Hold if it goes between looks over three seconds apart, and read dumpcap's numbers (chosen) | Files without numbers that come and go while nothing is owed leave no trace, so no watcher could know of them. |

`tests/client/test_file_histories.py` checks both directions over seeded histories of one writer's files. The costs are in the bugs' files, and were not timed.

## A debt goes with its folder

Three waves of bugs came from knowing a debt's folder by its path ([T305](bugs/T305.md), [T421](bugs/T421.md), [T501](bugs/T501.md), [T504](bugs/T504.md)). Each fix taught the watcher another spelling, and a debt that matched none was dropped.
Now a debt notes its folder's file system and inode, and its real path (`client/spool/holds.py`).

| Its folder | The debt holds |
| --- | --- |
| Is among those that the watcher reaches, by identity or by path | Each tap that those name, and the taps that it held before |
| Is still in its place, and isn't reached | Its own taps, if its watcher has stopped, and this one is new or the file is missing ([J651](bugs/J651.md)) |
| Is nowhere to be found | This watcher if the notes share a folder. On the same host and cluster, also if they share a tap's name, or if this watcher is new and the other has stopped. If the watcher has no tap of that name, it holds all its taps |

A copy that is acknowledged under any tap that it holds pays it, since the cluster counts a capture once.

| Option | Why not |
| --- | --- |
| Identity alone | A move to another disk changes it, and a new folder may get a removed one's inode |
| A marker file in each folder | A watcher may have no right to write there, and copiers would copy or delete it |
| Every debt holds every watcher of its user | Each running watcher owes its open file, so each restart would hold its neighbours' day |
| Choose one tap for each debt | The notes may owe a sign-off under the old name too, and would give it for a short day |

One limit remains. Other notes are read only at a start, so a folder that is moved from one watcher to another that is running brings its holds at that one's next start. Reading them before each sign-off was built and undone ([J651](bugs/J651.md)).
