# O38: after a gap in the journal, a restore throws away a published matrix of which nothing is lost

Status: open. Rank 2, loss.

An independent tester of the operator's tools found it.

- Promise: `--without` gives up only what the absent nodes alone hold, and otherwise takes what it finds (docs/operations.md).
- How it shows: The catalog is lost, with the one batch of the journal that has one of a day's five receipts. The batch that published the day is there, and so are its manifest, tiles and captures. After the `--without 1` that the refusal names, the day is unpublished. `publish` then gives version 2 with 2,000 of 2,500 packets, marked as doubtful.
- Cause: `_merge_day` in `control/merging.py` finds a receipt's key missing, and `_start_of` keeps the newest snapshot only if the day has archived receipts. Every snapshot lists its receipts, archived or not. Nothing names the old matrix and that capture any more, so they are garbage.
- Suggested fix: Keep the newest snapshot whenever it has no `left_out`, and take the receipts up to its cutoff as archived. Fall back to an empty day only if its manifest can't be read.
- Script: `tests/finds/operator/o38_restore_with_a_gap_drops_a_whole_matrix.py`. It takes about 30 s.
