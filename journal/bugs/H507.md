# H507: An overlap with a quiet link's followed file counts twice or is refused, if each append has little of it

- **Found by** an independent tester of the core. Release 0.7.0 has it too, since it leaves no overlap out.
- **How it showed:** A watcher follows a link of one packet a second. A restarted writer's file begins with the old file's last 16 packets, which were sent as 1, 5, 5 and 5. If it stamps them 1 µs later, the day has 1,516 of 1,500 packets, with no message. With equal times the whole new file is refused, and the day has 1,016. Sent as 2, 5, 5 and 5, they count once. A steady tap of 0.3 packets a second, with an overlap of 33 packets, had its new file refused in both runs. Unlike [T428](T428.md), this costs the whole overlap or file, and the cluster has all of the run when the file comes.
- **Promise:** A run needs only two different frames and times, and then counts once (docs/captures.md, [J301](J301.md), [J314](J314.md), [T429](T429.md)).
- **Cause:** `Inquiry.collations` matches a file with each append by itself. `_is_telling` in `plan/matching.py` wants two frames in the append where the file begins, or eight in a later one. No one append has so many, so no shift is ever known.
- **Fix:** One common packet is an overlap if the old file's next append goes on with the new file's second. If the new file came first, its first packet counts twice ([T428](T428.md)), and the next append needs only two frames. If that has a single packet too, the append before it is read. A new file of just one packet, which the old one has where it may go on, is an overlap too: that used to refuse either file. Of 116 random pairs of followed files with appends of 1 to 7 packets, none then counted more than that first packet twice.
- **Cost:** One more short reading. If a rotation parts a mirror's two copies, and the new file is sent with only that packet, they count once.
- **Test:** `test_a_quiet_links_followed_writers_count_once` in `tests/client/test_odd_overlaps.py`, whose last case is expected to fail.
