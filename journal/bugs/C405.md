# C405: A round with one of three machines away leaves a day's receipts on the other two alone

- **Found by** an independent tester of the core.
- **How it showed:** Three machines have two nodes each. A published day has let its capture go, and a late file is acknowledged with every node up. One machine is off during the next round. The other two lose their disks, and the first returns with its own. It still has version 1 and the late capture. Yet the day can't be read, published or salvaged: "the receipts of 2026-03-01 are lost". With one node on each machine, the same steps end in a right day.
- **Promise:** README.md says that nothing acknowledged is lost with any two machines. docs/architecture.md says that the last snapshot with three copies stays as the source of the day's receipts until the new one has its third.
- **Cause:** `Storage._tries` puts three copies on two machines. `Runner.run` sets `weak` only by their number, so `Day.listers` and `Day.footing` stop at the new snapshot. It is C305 for machines. But `Layout.is_safe`, which would mend that one, counts only nodes and zones, and passes these copies.
- **Fix:** `Layout.is_solid` counts machines too. Rounds and passes go by it, and so does the check of what a round takes over from a weak snapshot. There was a second way: once the machine was given up on, the audit called two machines enough. So a weak snapshot now stays weak, and its captures stay, until that machine is back or drained. Where disks lack the room to keep copies apart, the audit still ends the weakness, and `health` says so.
- **Cost:** While one of three machines is away or full, no appends are compacted, and a late file of a day with expired captures waits for its bytes.
- **Test:** `tests/simulation/test_one_machine_away.py`.
