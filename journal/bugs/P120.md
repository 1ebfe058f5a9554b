# P120: a watcher starts an open file afresh without end, and sends nothing of the new day

- **Found by** an independent tester of the rule for copies. It came with the fix of [P132](P132.md).
- **How it showed:** Two captures under Linux cooked headers, as from `tcpdump -i any` with different filters, began with the same packet and ran across midnight. The watched one had 17 MB before midnight. Its watcher sent the first 12 MiB again and again, with no pause, and the last 3,057 of its 12,500 packets only once it was closed.
- **Cause:** `require_parent` in `plan/admission.py` ends a chain whose append enters a day with `unlike_forms`, so that the whole file is judged. But `Chain.cut` in `client/chain.py` sends at most `APPEND_BYTES` of an open file's beginning. So the same append follows, and ends the chain again.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p120_watcher_starts_afresh_for_ever.py`.
