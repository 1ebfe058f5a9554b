# P120: a watcher starts an open file afresh without end, and sends nothing of the new day

- **Found by** an independent tester of the rule for copies. It came with the fix of [P132](P132.md).
- **How it showed:** Two captures under Linux cooked headers, as from `tcpdump -i any` with different filters, began with the same packet and ran across midnight. The watched one had 17 MB before midnight. Its watcher sent the first 12 MiB again and again, with no pause, and the last 3,057 of its 12,500 packets only once it was closed.
- **Cause:** `require_parent` in `plan/admission.py` ends a chain whose append enters a day with `unlike_forms`, so that the whole file is judged. But `Chain.cut` in `client/chain.py` sends at most `APPEND_BYTES` of an open file's beginning. So the same append follows, and ends the chain again.
- **Fix:** `Ledger.unlike_forms` leaves out a capture that has been told apart already: its beginning lies in a day with the chain's own, or its first 100 frames differ. And a watcher whose chain ends no further on than before waits for 3 s, and twice as long each further time, [up to five minutes](C194.md).
- **Cost:** A chain that really meets a copy more than 12 MiB into its file gets no further until the file is closed. So does one that can't be told from a copy, since a deletion has left only the other's appends.
- **Test:** `test_a_chain_goes_on_past_midnight_beside_a_capture_that_merely_starts_alike`, in `tests/client/test_copy_histories.py`, whose random histories also end no sound chain. `test_a_chain_that_keeps_ending_at_one_place_starts_ever_more_rarely`, in `tests/client/test_live.py`.
