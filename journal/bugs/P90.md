# P90: `rebuild` drops untimed packets of a watched file whose beginning was also sent as a copy

- **Found by** an independent tester of the rule for copies. It is a variant of [P50](P50.md).
- **How it showed:** A watcher sent 200 packets, of which every tenth had no time. An `editcap` copy of the first 150 added nothing, and the file grew to 400. Once the appends had been compacted, `publish` gave 400 and `rebuild` gave 385, with no warning.
- **Cause:** `runs` and `compaction` in `plan/compaction.py` keep a run consecutive only within `ledger.family(head)`. A copy with another head is not in it, so the compacted receipt, which takes its last number, moves behind the copy. `Ledger.share_out` then gives the first 150 packets to the copy, whose untimed ones have no receipt in 1970.
- **Fix:** An original and a copy that dates its packets 1970 [never share packets](../rewritten-copies.md#copies-that-date-packets-1970), so the later one gets no receipt. That also covers a watched copy, and a receipt that stands in for a lost or expired one. A run also ends at any copy that shares its packets.
- **Cost:** The later file is refused if it is longer.
- **Test:** `test_a_form_that_comes_between_appends_takes_no_packets_from_them`, in `tests/client/test_rewritten_copies.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
