# P131: two copies that only their original links count twice in a round that lacks it

- **Found by** a developer, with a property test over histories of copies.
- **How it showed:** A day had 200 packets in binary times, and then took a copy of their beginning as pcap and another as pcapng. Each added nothing. With the original last, as when its capture is lost, both copies were added.
- **Cause:** Each copy has one of the original's identities, but they have none in common. `require_distinct` skipped a relative if another had all the packets in question.
- **Fix:** It skips none, so all receipts that have a packet in common know it.
- **Cost:** The second copy is refused, though it would have added nothing.
- **Test:** `test_two_copies_that_only_their_original_links_are_not_both_taken`, in `tests/client/test_copy_histories.py`.
