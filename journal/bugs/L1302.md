# L1302: archives served a day after `delete --wrong` had reported success

Status: fixed for every archive that the command can write to.

- **Found by** the project's own review, as a known issue of 0.11.0.
- **How it showed:** A second archive served the wrong day until its next run, and nothing named it. If the home was out of reach, the command said so, but exited with 0.
- **Cause:** The cluster remembered a place only while its runs failed.
- **Fix:** It keeps the last 16 places at which a run found an archive. The command tells each, names those that it can't, and exits with 1 if the home is among them.
- **The premise that is left:** An archive is read without its cluster, so one that nobody can write to has the same bytes as before, and must give the same answer. To have its verdicts lapse unless renewed would refuse every day once the site is lost, which is what an archive is for.
- **Not chosen:** To refuse the deletion while the home is away would leave the cluster serving the wrong day too. To write in another user's folder could leave a `verdicts/` that its own runs can't write to, and would let any `read` token point an admin's command at a folder. Such a folder is only named.
- **Cost:** A silent bucket holds the command up for about a minute, after the home has been told. A cluster learns of its other archives at their first run after the upgrade. Of two disks that take turns at one mount point, only the mounted one is told, and the other isn't named.
- **Beside it:** `delete --dry-run` now gives the command's refusals, and `delete --wrong` of an empty day names `archive --withdraw`.
- **Test:** `test_it_leaves_at_once_every_archive_that_the_command_can_reach` and the three after it, in `tests/site/test_deleting.py`.
