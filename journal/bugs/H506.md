# H506: A live overlap is forgotten when the new file passes 100 packets, so packets count twice or a file is refused

- **Found by** an independent tester of the core. Release 0.7.0 leaves no overlap out, and doesn't take the script's new file at all.
- **How it showed:** A watcher follows a quiet link's old writer and its successor. The new file's first 99 packets are rightly left out. The old file then gains five more, and the new one those five and the rest. If the new writer stamps them 1 µs later, the day has 1,505 of 1,500 packets, with no message. With equal times the new file is refused, and the day has 1,104. It needs no staging: of 16 steady taps of 0.3 to 5 packets a second, with overlaps of 10 to 110 s, two and then three had their new file refused, by this or by [H507](H507.md).
- **Promise:** A restarted writer's common packets count once, and all the others count too (docs/captures.md, [J301](J301.md), [J314](J314.md), [T429](T429.md)).
- **Cause:** An append of under eight frames joins a run only by a known shift. `Ledger.shifts` and `shifts_between` in `plan/overlaps.py` keep those by `Segment.file`, which changes from the `head` to the `start` at 100 packets. `collation` doesn't read the earlier common part again, since a file that has grown adds only its end.
- **Fix:** A file of under 100 packets is known by its identity, and is read from its beginning again each time that it grows.
- **Cost:** Those readings.
- **Test:** `test_a_quiet_links_followed_writers_count_once` in `tests/client/test_odd_overlaps.py`.
