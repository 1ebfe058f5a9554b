# P133: an advised cut leaves packets that later appends have added

- **Found by** a developer, with a property test over histories of copies.
- **How it showed:** A watcher sent 370 packets in two parts, and only the eighth had an impossible time. A copy as pcap was refused with the advice `editcap IN OUT 1-190`, which repeats 180 packets.
- **Cause:** `Ledger.relatives` judged each append by its own census. The later one had nothing to rewrite, so it was left out of the cut.
- **Fix:** All the appends of a relative's capture are relatives too.
- **Cost:** None for a capture with nothing to rewrite.
- **Test:** `test_a_copy_is_refused_though_later_appends_have_nothing_to_rewrite`, in `tests/client/test_copy_histories.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
