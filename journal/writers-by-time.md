# A tap's writers are told apart by their packets' times

## The problems

1. `--remove-sent` removed a file that a file server opened for each write: 150 of 250 packets arrived ([T184](bugs/T184.md)).
2. A tap with a file for each capture thread, moved closed into its spool, was signed off by the first file that crossed midnight: 480 of 600 packets, published as whole.
3. `gaps.py` and `series.py` read dumpcap's numbers and the timestamps in names. After many fixes they still missed lost files (T201, T172, T220, T190), imagined others (T203, T250), and did nothing for tcpdump's names.

## The rule

A writer closes one file before it begins the next, so files that cover the same time are different writers'. `client/rotations.py` chains each file to the one that ended last before it, which gives the fewest writers.
It works from the whole set each time, since acknowledgements come in any order. An acknowledgement now carries its file's last second, so nothing more is read.

- **Removal** keeps each chain's last file. If two files had ended when a third began, it keeps both. It also keeps the capture that came last, for a clock that was set back. A capture is known by its first packet, so a compressed copy or a `chmod` is no new beginning.
- **A sign-off** waits until each chain has passed midnight. A chain is given up once the others have gone on for two rotations (an hour at most), and five minutes have passed since that was seen. Without those five minutes, a copier that brings a backlog thread by thread would be signed off by its first.
  The same wait stops five still minutes between two half-hour files from passing for a quiet tap.
- **Unseen files** hold nothing. Readers are told of the time that they leave uncovered. That deleted `gaps.py`, `series.py`, and the part of `owed.py` that guessed whether a ring had turned.

## What can't be decided

A finished file, and one whose remote writer is silent, have the same bytes and kernel state for any length of time. So any removal needs a premise, and ours is exact with one writer a folder.
With two, a second writer's first file that begins after the first's last packet is byte for byte one writer's next file. `capture/nfs.py` still forbids all removal where it sees an export.
Likewise a thread that has ended looks like one whose next file is late. Waiting for ever would hold every day, so the wait is bounded, and the receipts report what is missing.

## Options that lost

| Option | Why not |
| --- | --- |
| Keep the file with the latest change time | A `chmod` or a compressor's output passes for a new file, and it keeps one file for 16 threads |
| Tell writers apart by names | `20270104-01.pcap` beside `20270105-02.pcap` has two readings, and a copier's `a.pcap`, `b.pcap` would never go |
| Keep one latest file for each tap, and not each folder | The rule would be exact for no layout of two writers. It now decides only for files that have been still for a day |
| Send a kept file again before removing it, as after a failed removal | It doubles a closed-file spool's uplink. An empty append asks the same question. Only files of under 100 packets go again |
| Give a file without packets a chain of its own | Tried. A buffering tcpdump writes its header just after the next file's first packet, so both files stayed for good in the test with the real tcpdump |
| One table of holds, which also drops `lives` and `SignOff.resent` | Not built. It would make every deleted day need `send --done`, and fixes no wrong answer |

A wrong guess: that the first packet's time names a capture. Two threads can begin in the same microsecond, so its identity counts too.

## Cost

`python -m experiments.watcher_against`, alternately, on four cores of a very busy machine, with three nodes:

| Seconds | 0.6.0 | Now |
| --- | --- | --- |
| A backlog of 400 files of 10,000 packets, with `--remove-sent` | 15.2, 13.7, 17.9 | 13.6, 12.3, 12.7 |
| From the next day's first file to the sign-off | 0.74, 0.75, 0.71 | 0.74, 0.74, 0.74 |
| A pipe of 3 million packets | 2.3, 1.7, 2.0 | 2.2, 2.5, 2.0 |
| The sign-off of a day that lacks a numbered file | Never | 1.8, with a note to readers |

The scripts of T3, T10, T16, T31 and T32 waited for an empty folder. With a later file added, or the latest file allowed, each is right with the same counts.
`test_tap_faults.py` and `test_tcpdump.py` now wait until every packet is acknowledged and one capture is left.

## What a test found

An independent tester ran real `tcpdump` (`-G`, `-z gzip`, `-C -W`) and `dumpcap` (with and without a ring), killed each watcher twice and restarted the cluster: each of six taps had 35,000 of 35,000 packets counted.
Compressors after rotation, `rsync` of three threads' backlog, six threads that rotate by size, writers that look closed, a replaced authority and a hold that 0.6.0 had noted were right too.

| Found | Fix |
| --- | --- |
| A pipe whose upload failed was lost: 20,000 of 20,000 packets, when the cluster stopped while it was read | What was read is left in a named file. Never giving up would not help a refused pipe, and would hang scripts |
| SIGHUP, as when a remote session ends, lost a pipe | It acts as SIGTERM does |
| Dated folders never emptied. Each kept its last files for good: 12 of 12 with a file a folder, which in time fills any spool | The chains are also made over all of a tap's folders. A file that is only its folder's latest goes once it has been still for a day |

The last fix gives something up. A dated folder's last file has the same bytes as that of a silent remote writer, whose tap's second writer began only afterwards in another folder.
So that file is now removed early if its server leaves no sign, it is silent for a day, and no other writer's file overlapped it. The other choice is a spool that is certain to fill.
A wrong guess: that the tap's chains need only release files. They must keep files too, since the neighbour that overlaps a silent writer's file is the only sign of two writers.

Not fixed:

- A quiet tap whose writer holds an empty file open is not signed off until a later day's packet comes. 0.6.0 did the same. The watcher says why, and the day is published after its hour. It is common on idle links.
- Two captures of one link that overlap by 3 s, as when a new `tcpdump` is started before the old one is stopped, have the whole second file refused. `--separate` counts the overlap twice, and only `editcap` gives the exact count. While that file is open and growing, nothing is said.
- After `send --separate` without `--remove-sent`, a running watcher holds the day until it is restarted.
- A file that is brought back or counted with `--separate` may pass for another writer's, which delays the sign-off by five minutes or more.
- A file whose last packet has a stray time, in a later day that has already begun, signs its day off early. It is rare, and later files sign it off again.
- A second watcher of the same spool, started by mistake, says that its notes are locked, and may name a file that the first removed as unsent. The counts were right.
- 0.4.0 and 0.5.0 watchers that saw a file go unsent leave no hold behind after an upgrade.
