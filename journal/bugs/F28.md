# F28: a reader gave another reason for an append that had gone

Status: fixed.

- **Found by** the full CI, in which `test_a_compacted_append_is_read_from_its_own_file` of `tests/kept/test_order.py` failed each time.
- **Cause:** [L1004](L1004.md)'s fix told files apart by their first 100 packets wherever compaction is concerned, and so also in choosing that message. An append whose receipt had gone beside a compacted twin was then said to be of a deleted day. No packets were read wrongly.
- **Fix:** The message goes by the first packet again. Which run stands in for an append still goes by the first 100.
