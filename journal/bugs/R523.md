# R523: One shared hour drops a whole scan or flood as a reply

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A host scans 500 addresses in hour 3, and answers a flood of 3,000 others in hour 6. `hunt --all` lists only the flood, and nothing has hour 3. A flood of 500 sources in hour 3 is lost in the same way if its victim scans in hour 6 and a third of the targets answer. A host that scans 120 addresses in every hour loses an answered flood of 3,000 sources in hour 17, which is counted into its scan. Release 0.7.0 has all three too.
- **Promise:** docs/hunting.md says that an incident explains another only in the hours that they share. These are variants of [R503](R503.md) and [R504](R504.md).
- **Cause:** The hourly rule joins the scan and the replies into one event, since under three hours lie between them. `_causes` in `analysis/hunt/common.py` drops a whole event that shares any hour with its cause. It doesn't give the other hours back.
- **Suggested fix:** Take only the shared hours out of an event that is a reply, and judge the rest again.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r523_a_floods_replies_take_a_scan_of_other_hours_along.py`.
