# C307: A partly expired day never gets its bytes, after a smaller re-send is compacted

- **Found by** an independent tester of the core.
- **How it showed:** Every pass counted one part twice and failed its check, and the day couldn't start afresh.
- **Cause:** `reach_of` noted only captures that were small enough to be compacted. A re-send can make one small later.
- **Fix:** It notes every stored capture. A day that 0.7.0 has left in this state can't be mended, since nothing records how far its last pass went. `health` now names `delete --captures` for it, which keeps the packets.
- **Cost:** The manifest of bytes has an entry for each receipt, as it had for small files.
- **Test:** `test_a_pass_notes_where_a_large_capture_ends_since_a_smaller_form_may_be_compacted` and `test_bytes_that_never_add_up_can_be_given_up_if_they_cannot_start_afresh` in `tests/simulation/test_table_losses.py`. Each fails when its part of the fix is taken out.
