# O89: after a power cut during a grow, a majority of the control nodes doesn't start the catalog

- **Found by** an independent tester of restores and upgrades.
- **Promise:** "The catalog serves while a majority of the members does", and if a majority is back it "goes on after 15 s" (docs/operations.md).
- **How it showed:** Every machine loses power between steps 2 and 3 of a grow, when five members vote. If two of the first three stay off, the other three don't start the catalog in 150 s. If all five are back, it takes over 70 s, as it does if only the first three are. With the new `cluster.toml` everywhere it takes 22 s and 10 s, but nothing advises that.
- **Cause:** `cold_start` in `etcd/gate.py` counts the members that a node's own file names. The first three thus wait for two of themselves, and start only two, while etcd needs three of five. The two new ones hold back for the third, until `STUCK_S`.
- **Fix:** Each folder records how many voters etcd lists, and the gate counts as many as the newest folder says. A member that asks for an advert brings the list in its own file, so the first three learn where the new two are. Until then those count as absent.
- **Cost:** If only the first three are back, they give the new two 15 s, as they would any absent member.
- **Test:** `test_a_majority_restarts_after_a_power_cut_in_the_middle_of_a_grow`, in `tests/ops/test_etcd_membership.py`. The tester's script passes.
