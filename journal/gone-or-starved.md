# A coordinator that is gone, starved or slow

**Problem.** A close with the coordinator killed took 10 to 15 s, and one with its link full 31. Traces of takeovers showed four waits, and none was work:
a standby's patience of 2 to 20 s, a lease that the new term revived for 10, a slow link's late verdict, and the 15 s for which a slow coordinator stayed.

All figures are single runs of real nodes on one busy machine, with TLS and etcd.

## Gone or starved

| Option | Verdict |
| --- | --- |
| A shorter patience for all | It deposes a starved coordinator, whose successor has more to do ([overload](overload.md)) |
| Its port refuses connections | Certain, but it shows only a killed process. Kept |
| No answer to a connection attempt | A starved node's queue of connections overflows too. Not used |
| Its etcd member is silent for 0.5 s | That is another process, so it shows a paused or powerless machine. Alone, it would fire wherever all machines are starved |
| **The same, while the asker's own member answers within 0.1 s and its own loop keeps time** | Chosen, beside the refusal (`etcd/absence.py`) |

A standby asks after one missed commit. The swap of the head still decides, so a wrong verdict costs a term and never a commit.

| The longest gap in eight taps' acknowledgements, on 14 nodes | 0.9.0, s | Now |
| --- | --- | --- |
| A kill; one in a backlog | 2.7 to 5.6; 5.7 | 1.6; 1.8 |
| A pause; one in a backlog | 4.0; 6.6 | 3.4; 3.1 |

`bench.overload` with 30 nodes and 1,200 senders on five cores kept its coordinator, and called no node down. A machine that is starved alone, so that its etcd can't shake hands in 0.5 s, is deposed, which is meant.
Of a pause's 3.1 s, 1.0 is the first heartbeat's wait for the silent node.

## Leases

A lease holds up a sign-off so that *another* sender's file isn't missed. Two rules follow from that.

- **The catalog notes which leases are idle,** by the very test that a sign-off applies. A first patch waited 13 s before it noted one, so a lease left 3.5 s before a kill still held its sign-off for 12.4 s (0.9.0: 15.6). It now takes 1.6 s.
- **A sign-off ends its own sender's leases.** Each lease has its sender's id and the upload's number, and the sign-off has the lowest number that is still under way (`protocol/senders.py`). A bare id would have ended the uploads of a sender's other threads. This has tests, but no timing of its own.

A shorter hold for all inherited leases was rejected, since it lets a sign-off miss a file. So one case remains: a sender that dies within 3 s before its coordinator holds up another sender's sign-off for 10 s.

## Slow

- A link's probe now ends after 0.5 s, or 2.5 times its last reading, and counts with that time. Before, the worse the link, the later the verdict.
- A coordinator bears a slow link or disk for 15 s at four times the median, and for 3 s at twenty times. A slow CPU keeps its 15 s.
- It takes a standby that has missed a heartbeat for sound, since its own link may be why.
- It vacates the head when it resigns. Its slow commits had taught the standbys to wait for up to 20 s.

These were measured only together. With a link of 2 Mbit/s, nine nodes and mixed traffic, the coordinator was replaced after 8.6 s (0.9.0: 25 s to never), and the slowest small upload took 6.9 s (15 to 27).

## The slowest requests

Nine nodes on three cores took small and large files, four watchers' appends, questions and a close every 5 s, all on a fixed schedule. Each fault lasted 14 s, and the coordinator's struck twice. Every answer was right.
Cells are the worst in seconds, with 0.9.0's in brackets. Only small files have enough samples, 75 to 161, for a 99th percentile, which comes first. Closes have three to six.

| Fault | Small file | Large file | Append | Close | Question |
| --- | --- | --- | --- | --- | --- |
| None | 0.3; 0.3 (0.3) | 0.5 (0.6) | 0.3 (0.3) | 1.0 (1.3) | 3.7 (3.4) |
| Coordinator killed | 1.8; 2.0 (2.8) | 1.8 (3.1) | 0.8 (3.1) | 2.4 (3.8) | 1.9 (3.1) |
| Paused | 3.5; 3.7 (3.9) | 2.9 (3.3) | 3.2 (3.4) | 4.3 (5.0) | 3.6 (4.4) |
| Its zone cut off | 3.2; 3.4 (4.8) | 3.4 (3.5) | **6.0** (3.5) | 4.1 (5.6) | 3.9 (4.9) |
| Its disk slow | 4.2; 4.5 (4.8) | **5.4** (2.6) | 4.4 (4.1) | **7.0** (5.7) | 4.7 (4.9) |
| Its link slow | 8.7; 8.8 (12.5) | **12.9** (9.6) | 9.0 (9.1) | 10.3 (14.3) | 5.0 (10.9) |
| A worker paused | 1.4; 1.4 (1.9) | 0.9 (0.9) | **3.0** (0.9) | 2.0 (2.3) | 3.0 (4.9) |

**A slow disk gained nothing, and a slow link still misses its target.** By the constants, three probes and the wait take 7 to 9 s, and a request that meets the fault at once pays for those. The worse cells were not traced.

## Changed tests

- `tests/upload/test_leases.py` asks `holds_up` in place of `is_under_way`, with the same cases and times.
- `bench.day` fails a step whose fault comes after its publication. So the run of 100 nodes in `test_large_runs.py` now kills 0.3 s into its close of tiny files, and not 1.5.
- A simulated client that picks a node which has yet to start gets no answer, where it raised `KeyError`.
