# T72: An open file of under 100 packets is sent ever more seldom, and not every three seconds

Status: open in part. The manual now gives the waits, but such packets still aren't "sent within seconds". `test_the_packets_of_a_short_file_are_sent_within_seconds`, in `tests/client/test_live.py`, is expected to fail.

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-12. docs/taps.md says "every three seconds. Until the file has 100 packets, it sends all of it each time".
- How it showed: With a packet every two seconds, the cluster still had 25 when the file had 45. The waits double from 3 s, up to five minutes. Nothing is lost.
- Cause: `Following._is_worth_sending` in `client/following.py` does this on purpose, to save receipts. No document says so, so the fix may be a sentence.
- Fix: The manual was wrong, and now gives the waits. The watcher is unchanged. Each such sending is a receipt that is never compacted, and is compared with all the earlier ones. Sending every three seconds would give a quiet tap up to 28,512 receipts a day with five-minute files, where 40 busy taps leave 11,520.
- Measured: One file that is sent at each of its first 99 packets takes 267 KB of receipts, and 1.1 MB in the day's ledger. Sent seven times, it takes 7 KB and 16 KB. So each such tap would cost the coordinator over 300 MB a day, for packets that are only late. A fix needs a receipt that replaces those of a file's beginnings. That is left to try: it changes compaction and the stored ledgers, and was not built.
- Cost: A quiet tap's first packets can wait up to five minutes, but never past their file's close or their day's end.
