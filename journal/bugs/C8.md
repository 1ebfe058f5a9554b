# C8: one flipped bit in a node's `disk.json` halted the cluster

- **Found by** an independent tester of the core.
- **How it showed:** The cluster stopped with "the catalog has gone backwards".
- **Cause:** Any valid JSON was taken as true.
- **Fix:** The label ends with a checksum. One that fails it counts as damaged, and one without is still read.
- **Cost:** The label can't be edited by hand.
- **Test:** `test_a_flipped_bit_in_a_label_halts_nothing`, in `tests/simulation/test_absent_witnesses.py`.
