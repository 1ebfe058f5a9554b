# C123: a restore lets a lowered quota cost published captures

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes were started with about a tenth of their quota, and `health` said that no capture would go for that. The catalog was then lost. Within 30 s of `cluster restore`, the oldest day had lost its captures. After a plain restart none went.
  An upgrade does the same: a cluster of 0.5.0 that was first started on this release with that low quota lost the day's captures, since 0.5.0 kept no such record. The script can't show that, as it needs the programs of 0.5.0.
- **Cause:** What each disk has been able to hold is under `state/capacity/` (`control/capacities.py`), and the journal and a restore leave `state/` out (`UNJOURNALLED`, in `store/journal.py`). [C35](C35.md) notes that, but docs/placement.md promises the rule of [C110](C110.md) without this exception.
- **Fix:** The records are under `room/`, and so in the journal and in backups. A quota that is full when it is first seen counts as lowered.
- **Cost:** A cluster whose quotas are truly full at its upgrade waits for an operator too. One that is lowered at the upgrade, but still has room, can't be told from one that was always so.
- **Test:** `test_a_restore_remembers_that_a_quota_was_lowered` and `test_a_quota_that_is_full_at_an_upgrade_costs_no_capture_until_it_is_meant`, in `tests/placement/test_lasting_data.py`. The tester's script passes.
