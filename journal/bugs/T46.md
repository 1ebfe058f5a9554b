# T46: A tap is credited with another's packets if their files begin alike, and its own was sent while short

- Found by: an independent tester of the fixes to taps and captures.
- Promise: READ-15 and READ-20.
- How it showed: Two taps' files of 1,000 packets share their first 50, so both count in full. East's is sent when it has those 50, then west's, then all of east's. The total is right, but `--tap` and `taps` give east 1,050 and west 950. It showed by itself with tcpdump and dumpcap on one interface, with two watchers: one tap had a packet more than it had captured.
- Cause: East's short copy is the beginning of both files. West's comes first and so adds only its rest, and east's whole file then adds all of its own.
- Fix: The short copy is part of the capture that went on from it. So the round that adds its tap's own whole file gives it that capture's tap, and lists the day's receipts again (`plan/credit.py`). A salvage does the same among the receipts that it adds. No cell changes.
- What failed: If west's file added its own beginning, those packets would count twice whenever east's file didn't go on. A receipt with two taps would change every reader.
- Cost: Such a round writes all the day's lists. With a node off, the day's record holds the change ([C19](C19.md)). A day that an earlier release added up is put right by `rebuild`.
- Test: `test_each_tap_has_its_own_packets_if_their_files_begin_alike`, in `tests/client/test_same_captures.py`, and the two tests of files that begin alike in `tests/simulation/test_few_copies.py`.
