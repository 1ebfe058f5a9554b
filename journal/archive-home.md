# Which archive may take a day's last copy

In 0.7.0 any folder that `archive --to` named could. So a day expired into the bare mount point of a disk that was away, and every run exited 0 ([O307](bugs/O307.md)).

These options were weighed by reasoning, and only the last was built.

| Option | Why it isn't enough |
| --- | --- |
| The archive must have every day that expired before | The first expiry has no such witness. It is kept, since it also finds a home that has lost entries |
| No day expires in the run that begins an archive | The next run from cron finds an archive in the mount point |
| An id in the archive, which the cluster stores | A second archive that was seeded with `rsync` has the same id. And the first run after an upgrade may itself meet the bare mount point |
| The operator always names the home first | It is safe, but stops the expiry of every site that follows the manual of 0.7.0 |
| **The id and the place, taken from an admin's first run unless that looks doubtful** | Chosen |

A run looks doubtful if the archive lacks an expired day, or was begun in an empty folder or directly below one. The second is written into the id's name, so later runs know it too.
Then the day stays, and the run names `--expire-here`. The id is looked at again just before each expiry, since a disk can go during a run.

What is left: a cluster that has no home yet takes an admin's first run at its word, also one to a mount point in which other files lie. So does a site that has gone back to disks from before its first run.

A `read` token can't choose the home. Otherwise an analyst's private copy could become it.
