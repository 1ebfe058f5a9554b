# T621: A stray that is alone in an append covers a whole day

- **Found by** an independent tester of the fixes of [H606](H606.md).
- **How it showed:** A watcher followed a file of 10:00 to 10:50. One append held only a packet dated at 00:00:05 of the day before. The watcher signed that day off, and readers of its one packet were told of no gap. So it went with 23:59:55 of the next day. Amid other packets, the stray was judged rightly.
- **Promise:** Strays neither make nor hide a gap, unless they are in a file's own hours or the hour next to them (docs/captures.md).
- **Cause:** `stray_hours` in `plan/strays.py` finds no stray in an append of one hour, and the append passes for crossing a midnight.
- **Fix:** Each acknowledgement gives the file's runs of hours so far, and the next append brings them back in its parent (`plan/file_runs.py`). So an append is judged by the rule for a whole file, for gaps, sign-offs and the end of a withdrawal.
- **Options that failed on paper:** Judging by the parent's last second takes a second stray for real, and the real packets after a stray for strays. Judging by the last real hour alone never lets a link count again after an hour's silence. Using the new judgement for overlaps and a tap's lag too would pass over a quiet link's real packets, so those still go by the append alone.
- **Cost:** An optional field in an append's parent and in an acknowledgement, usually of three numbers. After over an hour's silence, a followed file's packets pass for strays until there are enough of them ([P701](P701.md)). A file that a watcher of 0.8.0 began to follow is judged as before. A stray among a file's first ten packets is [T707](T707.md).
- **Tests:** `test_appends_of_strays_cover_no_day` and the two tests after it in `tests/client/test_stray_times.py`, and `test_nor_does_one_that_is_alone_in_an_append` in `tests/client/test_sign_off.py`.
