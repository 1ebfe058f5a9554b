# T706: One early append makes a filler refuse all of a tap's later files

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A recorder begins each file with the same record of 2000-01-01. A watcher first sent one file when it had that and two packets, and it then grew to 5,000. Each later file was refused for sharing packets with it, so the day had 5,000 of 15,000. Files of 1, 2 and 30 days later were refused too. With 29 packets at the first sending, or a filler of time 0, all are counted. The watcher also signed off 2000-01-01. `build` refuses them too, if it was given such an early copy. Release 0.7.0 refuses them in any case. It is a gap in the fix of [P301](P301.md).
- **Promise:** docs/captures.md says that two files aren't compared where both have only strays. docs/taps.md says that a growing file and its finished self count as one, and that a first record with a wrong time doesn't make two files pass for one.
- **Cause:** A stray needs ten times as many other packets, so the filler is real time in the early copy's receipt. That receipt stays in the filler's day, where `_common_hours` in `plan/spans.py` compares each later file with it, although the finished file shows the filler to be a stray.
- **Fix:** A short early copy is passed over where its times are lone strays both in a longer copy of it and in the new file. The longer copy has all its packets, and is compared in its place. A watcher also seldom sends such a copy now ([T707](T707.md)).
- **Cost:** A file that ends with under ten packets beside its filler has no longer copy, and still needs `--separate` for the next.
- **Tests:** `test_an_early_copys_filler_refuses_no_later_file` in `tests/client/test_early_strays.py`.
