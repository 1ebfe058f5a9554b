# H29: with a small `tile_cells`, one file deposed one coordinator after another

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** With `tile_cells` at 4,096 and a file of 1.2 million packets between random IPv6 addresses, the coordinator changed about every 7 s. The day was not published after 150 s.
- **Cause:** `Band.leaves` copied a leaf's whole tuple for each sample, on the event loop of the band's lead.
- **Fix:** It makes each tuple once.
- **Cost:** None.
- **Test:** `test_a_leaf_with_very_many_samples_does_not_hold_up_its_lead`, in `tests/plan/test_bands.py`.
- **Script:** The coordinator changed in none of four runs. The two with the script's own 30 s for the publication ran out of time, on a machine with a load of about 60. One that allowed 60 s passed, and one was ended early to count blobs: the nodes had stored about 7,400 small ones in 15 s.
