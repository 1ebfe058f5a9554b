# T35: `send FILES --remove-sent --done` signs a day off beside a half-made copy

Status: open. Rank 1, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-9. The day is published as complete.
- How it shows: `send east/*.pcap --remove-sent --done DAY` exits 0 and signs off, though `east/b.pcap.part` is open for writing and begins with that day's packets. Without `--remove-sent` it names the copy and exits 1. No race is needed, so a fix of T5 or T6 may leave it.
- Cause: `_Batch._look_again` in `client/sending.py` looks for copies in the folders of those named files that still exist, and `--remove-sent` has removed them all by then.
- Suggested fix: Work the named files' folders out before sending.
- Script: `tests/finds/taps/t35_done_with_remove_sent_misses_half_copy.py`.
