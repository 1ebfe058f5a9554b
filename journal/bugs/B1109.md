# B1109: after a site went back, the cluster answered from a life that its archive passed over

- **Found by:** a tester of the operator's tools, before 0.11.0.
- **Showed:** The day expired into a branch. The cluster then gave a retracted file, or lacked a late one, with no caveat, while the archive's own readers got the right life.
- **Cause:** A node asked only whether the expired life still stood, and a run warned only of one that was set aside.
- **Fix:** A node refuses an expired day unless the archive's own readers get the same files. Each run and `health` say so, before and after the expiry.
- **Test:** `test_a_site_that_has_gone_back_reads_no_life_that_its_archive_passes_over`, in `tests/site/test_replaced_days.py`, which also follows the advice.
