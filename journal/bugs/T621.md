# T621: A stray that is alone in an append covers a whole day

- **Found by** an independent tester of the fixes of [H606](H606.md).
- **How it showed:** A watcher followed a file of 10:00 to 10:50. One append held only a packet dated at 00:00:05 of the day before. The watcher signed that day off, and readers of its one packet were told of no gap. So it went with 23:59:55 of the next day. Amid other packets, the stray was judged rightly.
- **Promise:** Strays neither make nor hide a gap, unless they are in a file's own hours or the hour next to them (docs/captures.md).
- **Cause:** By reading, `stray_hours` in `plan/strays.py` finds no stray in an append of one hour, and the append passes for crossing a midnight.
- **Suggested fix:** Judge an append's hours against the last hour of its parent.
- **Fix:** That of [H607](H607.md) gives the day before its gap. The next day still has none, and both are signed off.
- **Test:** A case of `test_a_followed_files_stray_hides_no_gap` in `tests/client/test_stray_times.py` is expected to fail. No test shows the sign-off.
