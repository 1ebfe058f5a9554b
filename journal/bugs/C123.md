# C123: a restore lets a lowered quota cost published captures

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes were started with about a tenth of their quota, and `health` said that no capture would go for that. The catalog was then lost. Within 30 s of `cluster restore`, the oldest day had lost its captures. After a plain restart none went.
  An upgrade does the same: a cluster of 0.5.0 that was first started on this release with that low quota lost the day's captures, since 0.5.0 kept no such record. The script can't show that, as it needs the programs of 0.5.0.
- **Cause:** What each disk has been able to hold is under `state/capacity/` (`control/capacities.py`), and the journal and a restore leave `state/` out (`UNJOURNALLED`, in `store/journal.py`). [C35](C35.md) notes that, but docs/placement.md promises the rule of [C110](C110.md) without this exception.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c123_restore_forgets_a_lowered_quota.py`.
