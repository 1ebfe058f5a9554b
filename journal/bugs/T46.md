# T46: A tap is credited with another's packets if their files begin alike, and its own was sent while short

Status: open. Rank 3, wrong answer.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: READ-15 and READ-20.
- How it shows: Two taps' files of 1,000 packets share their first 50, so both count in full. East's is sent when it has those 50, then west's, then all of east's. The total is right, but `--tap` and `taps` give east 1,050 and west 950. It showed by itself with tcpdump and dumpcap on one interface, with two watchers: one tap had a packet more than it had captured.
- Cause: East's short copy is the beginning of both files. West's comes first and so adds only its rest, and east's whole file then adds all of its own.
- What failed: Two fixes were thought through, and neither was built. If west's file added its own beginning, those packets would count twice in the matrix whenever east's file didn't go on.
  Crediting the second copy to west needs a receipt with two taps, or two receipts for one capture. That changes the format, the ledger and every reader of taps.
- Extent: At most 99 packets of a file go to the wrong tap, and both taps saw them. No cell of the day is wrong.
- Script: `tests/finds/taps/t46_tap_credited_with_anothers_first_packets.py`.
