# H605: A file that grows past a part of itself invents a second writer, and gaps in a whole day

- **Found by** an independent tester of the core, with random orders of slices. It is a case that the fix of [H501](H501.md) left.
- **How it showed:** A tap sent 08:00 to 16:00, then a merge of its day until 16:00, and then one of its whole day. Readers were told of gaps in the other 16 hours, though the day had every packet. Without the first merge they were told of none.
- **Promise:** A gap is a stretch that no file covers, or that has fewer files than the tap has writers (docs/caveats.md).
- **Cause:** `_parts_inside` in `plan/coverage.py` joins a part with a file only if that file's own `commons` name it for an inner hole. In the first merge, the hole is at the end. The second inherits the hole, but isn't read against the part, so it has no such fact. The part then passes for a second writer's file.
- **Fix:** `Coverage` remembers the parts at a file's end, and joins them with it once a longer copy or an append goes past them. An append had the same fault, and so had a first merge that added nothing.
- **Cost:** None.
- **Test:** `test_a_merge_that_grows_past_a_part_makes_no_gap` in `tests/client/test_odd_overlaps.py`.
