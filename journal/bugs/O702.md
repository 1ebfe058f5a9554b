# O702: `cluster drain` frees the last holders of an uncounted capture, if the last audit missed them

- **Found by** an independent tester of the operator's tools. It is what the fix of [O604](O604.md) leaves.
- **How it showed:** `cluster restore --without` keeps an acknowledged capture as data that no day names, on two workers. They are off during one audit, as for a reboot. They are started and then drained. The drain exits 0 within seconds, and says of each that it "can be switched off". No other node has a copy. The settings for audits were the defaults.
- **Promise:** docs/recovery.md says that the drain of a running node that holds such data fails.
- **Cause:** `UnexplainedBlobs.record_section` replaces a section's holders with those that answered the last audit. A node that returns is only searched for strays (`find_strays`), after which `Draining._is_empty` trusts the old list. By the code, a section that only those nodes have is not audited until the next rotation.
- **Fix:** The audits no longer note holders. While any record of such data exists, a drain has the running node list its blobs just before it frees it (`Auditor.holds_unexplained`). To mend the audits' notes would have left the node that misses a survey without restarting.
- **Cost:** One listing of a nearly empty disk. While such records exist, the drain also fails for a running node that can't list its disk.
- **Test:** `test_nor_does_it_free_one_that_the_last_audit_missed` in `tests/placement/test_unexplained.py`.
