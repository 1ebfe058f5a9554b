# O42: on the disks of 0.4.0, a restore without a backup silently drops the listed taps and the tokens

Status: open. Rank 2, wrong answer.

An independent tester of the operator's tools found it.

- Promise: A restore brings back every sign-off, tap and token, or refuses (docs/operations.md). Readers are told which listed taps had not signed off.
- How it shows: The catalog is lost before it was migrated, and `cluster restore` is run with no file, as the halt's message advises. It says "Restored.", and `health` exits 0. The listed taps and the tokens are gone. A day that one of two taps has yet to send is then published with no note. With a backup all of that comes back.
- Cause: Format 1 had no journal, so only a backup has those records. `old_catalog` in `control/migration.py` takes an empty backup as it takes any, and `plan_restore` sees no gap. The manual says that a backup is needed only if the journal's oldest part is lost.
- Suggested fix: On the disks of format 1, refuse without a backup unless the operator insists, and say what is then lost. Make a backup the first step of the upgrade.
- Script: `tests/finds/operator/o42_restore_on_old_disks_forgets_taps.py`. It takes about 15 s.
