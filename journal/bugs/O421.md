# O421: A site that went back to old disks erases a withdrawal from its archive

- **Found by** an independent tester of the fixes to the archive and a day's life.
- **How it showed:** A withdrawal had reached the archive, and the site then went back to disks from before it. `archive --from` said that the cluster had the day already. The next `archive --to` exited 0, and the archive's readers lost the caveat too. It is a variant of [O301](O301.md).
- **Cause:** A run wrote the cluster's version as its life's newest entry after comparing only their files. `--from` returned by the same test. A restore's doubt went the same way.
- **Fix:** `with_archived_caveats` adds the lasting doubts of that life's entries, and the withdrawals whose ids the cluster doesn't know. `--to` writes the result, and `--from` gives it to the cluster with the call `take-caveats`. An entry now says whether its doubt ends when absent nodes return, or such a doubt could never be lifted.
- **Cost:** A run reads a changed day's last entry once more. A sign-off ends a forgotten withdrawal in the archive only if it comes after a `--from`. That also holds if a tap withdraws four more times between two runs, since a day keeps four ids. A doubt that 0.7.0 archived is taken for a lasting one.
- **The rest:** A doubt that waits for absent nodes now has an id, and the catalog remembers those that have ended. One that the cluster knows in neither way will last. A withdrawal that 0.7.0 archived has no id, so it counts as forgotten if the cluster's same or earlier version doesn't have it, or if the day never had one of that tap.
- **Two withdrawals under 0.7.0:** A tap withdraws twice, and the site goes back to between the two. We first thought that this looks just like one withdrawal which has ended. But the catalog dates each sign-off, and the entry's name dates the entry. So a sign-off that is older than the entry, or that came back with the day, now ends no withdrawal without an id (`Marks.signed_s`). On a real node that 0.7.0 had run, 0.8.0 dropped the caveat, and this keeps it. A control without the roll-back has none.
- **Its cost:** The last entry that 0.7.0 wrote can bring back a withdrawal that has ended, if the tap signed off during that run, or if a late file was then unpublished. `--from` and a sign-off end it.
- **No fix is possible for the rest:** Release 0.7.0 dated an entry by the clock of the machine that archived. If that was slow by more than the time since the sign-off, the catalog and the entry are just as if the sign-off had followed the withdrawal. The expected failure is `test_nor_does_one_that_only_seems_later_since_a_slow_clock_dated_the_entry`.
- **Test:** `test_a_site_that_went_back_erases_no_archived_withdrawal_or_doubt` and the six after it, in `tests/site/test_expired_days.py`.
