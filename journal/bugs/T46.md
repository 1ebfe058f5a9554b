# T46: A tap is credited with another's packets if their files begin alike, and its own was sent while short

Status: open. Rank 3, wrong answer.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: READ-15 and READ-20.
- How it shows: Two taps' files of 1,000 packets share their first 50, so both count in full. East's is sent when it has those 50, then west's, then all of east's. The total is right, but `--tap` and `taps` give east 1,050 and west 950. It showed by itself with tcpdump and dumpcap on one interface, with two watchers: one tap had a packet more than it had captured.
- Cause: East's short copy is the beginning of both files. West's comes first and so adds only its rest, and east's whole file then adds all of its own.
- Suggested fix: When a beginning of under 100 packets is added a second time, credit it to the tap whose file went without it.
- Script: `tests/finds/taps/t46_tap_credited_with_anothers_first_packets.py`.
