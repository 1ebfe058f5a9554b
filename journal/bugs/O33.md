# O33: `health` and the metric counted at most 20 lost captures a day

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With 50 lost, `health` said "and 15 more", and the metric was 20.
- **Cause:** Both took the length of a list that is cut.
- **Fix:** A day's usage has `lost_count`, which both use.
- **Cost:** One more field in the status.
- **Test:** `test_every_lost_capture_is_counted`, in `tests/placement/test_reports.py`.
