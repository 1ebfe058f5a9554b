# R523: One shared hour drops a whole scan or flood as a reply

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A host scans 500 addresses in hour 3, and answers a flood of 3,000 others in hour 6. `hunt --all` lists only the flood, and nothing has hour 3. A flood of 500 sources in hour 3 is lost in the same way if its victim scans in hour 6 and a third of the targets answer. A host that scans 120 addresses in every hour loses an answered flood of 3,000 sources in hour 17, which is counted into its scan. Release 0.7.0 has all three too.
- **Promise:** docs/hunting.md says that an incident explains another only in the hours that they share. These are variants of [R503](R503.md) and [R504](R504.md).
- **Cause:** The hourly rule joins the scan and the replies into one event, since under three hours lie between them. `_causes` in `analysis/hunt/common.py` drops a whole event that shares any hour with its cause. It doesn't give the other hours back.
- **Fix:** Where an address's hourly events of both directions share an hour, `analysis/hunt/replies.py` looks up what it sent and got in each hour. The hours in which it only answered leave its event, which takes the figures of its next strongest hour. They leave the day's new peers too.
- **An option that failed on paper:** Giving back every hour that the cause doesn't share. A flood's faint last hour would become a scan, since 50 new destinations stand out, and it takes 400 new sources.
- **Cost:** Two more questions about those rows, for each family and length of prefix. An event that may be news carries the figures of each of its hours, so the jobs' layout is now 5. A scan that goes on during a larger flood loses that hour from its list.
- **Test:** `tests/analysis/test_hunt_replies.py`.
