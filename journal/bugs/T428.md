# T428: The first packet of an overlap between two followed files can count twice

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A new writer started before the old one stopped, with the same times. The old file's acknowledged part ended with the new file's first packet. The day was published with 1,001 of 1,000 packets. In four random runs of 14 taps, three taps of 1 to 5 packets a second gained a packet so. Release 0.7.0 has it too.
- **Promise:** Each packet counts once, and a day doesn't depend on the order of its captures.
- **Cause:** `collation` in `plan/overlaps.py` passes over a common time of one microsecond while no run is known. The old file's next append shows the run, but nothing goes back for its first packet.
- **Fix:** In part. One packet is an overlap if the file that begins with it stamped it earlier than the file that ends with it, which no rotation does. With an equal or later stamp it is just what a rotation between a mirror's two copies gives, and the cluster doesn't know that the old file is open. A hole can't be added later. Sending that knowledge with each append wasn't tried, and would not help whole files, whose bytes are the same in both cases.
- **Tests:** `test_an_overlap_of_one_packet_counts_once` in `tests/client/test_odd_overlaps.py`, and `tests/finds/taps/t428_the_first_packet_of_a_live_overlap_counts_twice.py`.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
