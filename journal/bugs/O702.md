# O702: `cluster drain` frees the last holders of an uncounted capture, if the last audit missed them

- **Found by** an independent tester of the operator's tools. It is what the fix of [O604](O604.md) leaves.
- **How it showed:** `cluster restore --without` keeps an acknowledged capture as data that no day names, on two workers. They are off during one audit, as for a reboot. They are started and then drained. The drain exits 0 within seconds, and says of each that it "can be switched off". No other node has a copy. The settings for audits were the defaults.
- **Promise:** docs/recovery.md says that the drain of a running node that holds such data fails.
- **Cause:** `UnexplainedBlobs.record_section` replaces a section's holders with those that answered the last audit. A node that returns is only searched for strays (`find_strays`), after which `Draining._is_empty` trusts the old list. By the code, a section that only those nodes have is not audited until the next rotation.
- **Suggested fix:** While any record of such data exists, have `find_strays` note the searched nodes that hold some. An audit should drop only holders that have answered.
- **Test:** `tests/finds/operator/o702_a_drain_frees_holders_that_have_just_returned.py`.
