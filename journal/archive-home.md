# Which archive may take a day's last copy

In 0.7.0 any folder that `archive --to` named could. So a day expired into the bare mount point of a disk that was away, and every run exited 0 ([O307](bugs/O307.md)).

These options were weighed by reasoning, and only the last was built. It was [given up](#only-the-operators-word) after 0.10.0.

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

## Only the operator's word

A marker file in the mount point defeated the guess, and a day expired under the mount ([K1007](bugs/K1007.md)). Any other look at a folder fails in the same way, since a disk and its mount point can hold the same files. Asking the kernel whether the path is a mount point fails for an archive on the root disk, and for one that a second, wrong disk covers.

So the fourth option now stands, for buckets too, and the guess is deleted. Its cost was that it stops the expiry of existing sites, but those have a home already, which they keep. A new site needs one command, which each run names as soon as a day could expire or a tap waits for the home.

## A rule that removes old objects

The id is an archive's oldest object, so a bucket's rule by age removed it first. From then on no day was copied, and `health` said ok.

| Option | Why it isn't enough |
| --- | --- |
| Ask for a rule that spares `id/` | A warning in the manual, and no fix |
| Take an archive with no id for the home if it has an entry of this cluster | A disk that goes during a run leaves just that in its mount point |
| Copy into an archive with no id, and let nothing expire | It fills the disk below a bare mount point |
| **Each day's first run writes a young copy of the id** | Chosen. It makes no folder, so it can't land in a mount point |

An archive that is wholly empty still looks like a disk that is away, so it needs `--expire-here`. The trial's script removed every object, and so still finds no day copied; `health` now says why. A copy of the script that spares the last run's id, as a rule by age does, finds the day copied.

An expired day that the rule removes looks like one that is lost, and stops all expiry. Nothing stored can tell the two apart, so `--age-rule DAYS` is the operator's word. It goes by the day's date, since none of a day's objects is older than that. An entry can be younger than its blobs.

Each run now tells the cluster that it begins and how it ended, so `health` also sees runs that are killed. It can't see a job that no longer starts, or whose token is refused.

## Which bucket is meant

The place was made of `AWS_ENDPOINT_URL` alone, while obstore reads every `AWS_` variable. With `AWS_ENDPOINT_URL_S3` set, a day expired into a copy of the home. Now `archive/servers.py` settles the server once, and gives it to both. These are all that the documentation of obstore 0.12.1 lists, or that we could think of, which bear on where an object goes:

| Setting | Now |
| --- | --- |
| `AWS_ENDPOINT_URL_S3`, `AWS_ENDPOINT_URL`, `AWS_ENDPOINT`, also in mixed case | The first wins, as it does in the library. The other two have no documented order, so they must agree |
| `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` | With an endpoint, it drops the bucket from the path. It is part of the place |
| `AWS_REGION`, `AWS_DEFAULT_REGION` | Amazon's bucket names are unique within a partition, so only that is part of the place. Not tried on Amazon |
| `AWS_BUCKET`, `AWS_BUCKET_NAME` | The address goes before them, which a test shows |
| `AWS_S3_EXPRESS` | It makes the host from the bucket's name, which names its zone. Not tried |
| Addresses for metadata, containers and STS | They give only credentials, and we always pass keys |
| `AWS_PROXY_URL`, DNS, a server's redirects | They decide what a name leads to, as a mount does for a folder. Only the id guards against them |

The library reports S3's 409, which asks for a write to be repeated, as "already exists". So after either, we look for the object, and repeat the write up to five times if it is absent.
