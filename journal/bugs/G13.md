# G13: a `recount` of 0.6 MB took half a gibibyte of a node for good

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** Three receipts whose lists repeated one piece a million times took a node to 1,553 MiB.
- **Cause:** A quoted list was unpacked up to 128 MiB, and the last 16 were kept whatever their size.
- **Fix:** A quoted list is measured first. It may have 65,536 pieces and 64 MiB, and counts against the budget. Unpacked lists are kept only up to 64 MiB in all.
- **Cost:** A `recount` inflates its list twice.
- **Test:** `test_a_quoted_receipt_that_unpacks_to_countless_pieces_is_refused` and `test_unpacked_pieces_are_kept_up_to_a_size`, in `tests/cluster/test_limits.py`.
