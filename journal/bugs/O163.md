# O163: after a power cut in the replacement of a control machine, a majority doesn't start the catalog

Status: fixed. What is left is a plain wait, which the log and docs/operations.md explain.

- **Found by** a developer, who tried a lead from an independent tester of the operator's tools.
- **How it showed:** A control machine is replaced at a new address, and the other two still have the old file. Every machine loses power, and one of those two stays off. The other never starts etcd.
- **Cause:** It asks for the third member's advert at the old address, and so counts only itself as present.
- **Fix:** Each folder records the peer addresses in etcd's own list. A member that asks for an advert brings the list in its file, as in [O89](O89.md). An address from there replaces one of the settings if the folder lists the first and not the second, so a replaced machine that returns is not believed.
- **Cost:** A power cut within a few seconds of the replacement comes before that record. If no member that is present has it ([O175](O175.md)), the node waits, and its log says to give it the new `cluster.toml`.
- **Test:** `test_a_majority_restarts_though_one_has_the_old_address_of_the_other`, in `tests/ops/test_etcd_membership.py`.
