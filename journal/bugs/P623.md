# P623: A restart with another link header and the same snap length silently counts twice

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** `tcpdump -i eth0 -s 128` was replaced by `tcpdump -i any -s 128`, with an overlap of four seconds. The packets were longer than the snap length, and each writer stamped its own. The day had 2,701 packets for 2,000, and nothing was refused. All six such restarts counted twice. The script's day has 6,300 for 6,000. The code before [telling writers apart](../telling-writers-apart.md) refused one file, and release 0.7.0 counts twice too.
- **Promise:** Two files of one tap that have eight packets in common are joined or refused. Packets are the same if their IP header and next eight bytes are, within 50 µs (docs/captures.md).
- **Cause:** `may_be_cut` in `are_shared` (`plan/matching.py`) takes two packets of one captured size and other contents for different ones. A longer link header leaves fewer bytes from the IP header on, so their hash differs.
- **Fix:** A print has the captured size from the IP header on. It costs nothing.
- **Test:** `test_a_restart_with_a_longer_link_header_and_one_snap_length_is_refused` in `tests/client/test_telling_writers_apart.py`.
