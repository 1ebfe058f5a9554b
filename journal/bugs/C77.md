# C77: `delete` reported 0 B just after a restore

- **Found by** an independent tester.
- **How it showed:** It deleted a day, and gave the size of its captures and matrices as 0 B.
- **Cause:** Sizes come from the audits, and a new coordinator has made none yet.
- **Fix:** The answer counts such days in `unmeasured_days`, and the command then gives no size. It doesn't wait for an audit, since `delete` must work when audits don't.
- **Cost:** None.
- **Test:** `test_a_deletion_says_when_no_audit_has_measured_the_day`, in `tests/placement/test_reports.py`.
