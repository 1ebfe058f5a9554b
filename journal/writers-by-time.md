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
| Keep one latest file for each tap, and not each folder | Dated folders would empty, but the rule would be exact for no layout of two writers |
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
