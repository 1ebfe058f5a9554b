# K1044: a file of a few packets hides the gap of a lost one

Status: open, since no fix is possible. Its test is expected to fail.

- **Found by** a review of the project's records, and shown by a script on 0.10.0.
- **How it shows:** A tap's file of 08:00 to 16:00 is lost, but an extract of 24 of its packets is sent. The day has no gap. A wrong timestamp in or beside a file's own hours can stretch it over a lost file in the same way.
- **Why no fix is possible:** A link that carried only those 24 packets leaves the same three files, byte for byte, and its day is whole. To call a sparse file a gap would do so for every standby link and quiet night.
- **What helps:** A watcher that has seen the lost file holds its day, whatever else is sent.
- **Test:** `test_a_lost_file_is_a_gap_though_a_few_of_its_packets_are_in_another` in `tests/plan/test_coverage.py`.
