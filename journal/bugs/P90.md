# P90: `rebuild` drops untimed packets of a watched file whose beginning was also sent as a copy

- **Found by** an independent tester of the rule for copies. It is a variant of [P50](P50.md).
- **How it showed:** A watcher sent 200 packets, of which every tenth had no time. An `editcap` copy of the first 150 added nothing, and the file grew to 400. Once the appends had been compacted, `publish` gave 400 and `rebuild` gave 385, with no warning.
- **Cause:** `runs` and `compaction` in `plan/compaction.py` keep a run consecutive only within `ledger.family(head)`. A copy with another head is not in it, so the compacted receipt, which takes its last number, moves behind the copy. `Ledger.share_out` then gives the first 150 packets to the copy, whose untimed ones have no receipt in 1970.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p90_rebuild_loses_untimed_packets.py`.
