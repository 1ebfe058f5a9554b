# J501: Threads that each get every packet count once without `--separate`

- **Found by** a review of the fix of [T429](T429.md). Release 0.7.0 refuses the second file.
- **How it showed:** Two threads of one tap got the same packets within 50 µs. If their first packets differed, the common ones counted once, and nothing asked what was meant.
- **Cause:** Only files with the very same first packet were told from a restart.
- **Fix:** In part. Files that were stamped apart are refused unless the older has a packet before the overlap for each 100 in it. Threads whose files begin further apart are byte for byte a restart with a long overlap, which must count once.
- **Cost:** A restart just after the old writer's rotation can be refused.
- **Test:** `test_threads_that_each_get_every_packet_are_no_restart` in `tests/client/test_odd_overlaps.py`, whose staggered case is expected to fail.
