# An archive off the site

## The problem

After a week the matrices are the only record, about 50 GB a day in one copy (projected). `cluster backup` has none of them, and copies of the nodes' folders came back as a halted site whose every day was in doubt.

## Decisions

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| What is copied | Whole blobs with their checksums, under their own names. A later version shares its unchanged blobs, and the checksum from the node's disk goes all the way | Only the stretches that a manifest names: a later version could need a longer object under the same name |
| Who copies | One client, 16 blobs at a time | The nodes: 2,000 machines would need the bucket's credentials and a route to it |
| The library | obstore, which takes 16 ms to import, and has create-only writes. Folders use our own synced writes | `pyarrow.fs`, which wasn't measured |
| Who applies `keep_days` | The `archive` run, straight after reading the day back | The janitor, from a mark in the catalog: the mark could be years older than the bucket's state |
| Taking a day back | Its blobs get new names, and its records are written anew | Keeping the names: the sweeper deletes blobs of ids that it takes for aborted, and the holders differ anyway |
| Several lives of a day | Readers get the largest, and a caveat, until [the operator's word replaced that](archive-lives.md). Taking back refuses until one is named | The newest: one late file in a new cluster would hide the day |

## Speed

Single runs on three cores of a busy machine, which the client shared with three nodes and MinIO. All data was in memory.

| Run | Seconds | The client's CPU seconds, user and system |
| --- | --- | --- |
| 523 MB to a folder, with the read-back | 2.9, 3.6 | 1.3 + 2.6, 1.5 + 2.7 |
| The same, with freed memory kept by glibc | 2.9 | 1.4 + 2.3 |
| The same to MinIO | 3.7 | 1.8 + 2.2 |
| `cp -r` of that folder | 0.4 | 0.4 |
| 107 MB back from MinIO, into four nodes | 1.4 | 0.6 + 0.3 |
| A run that finds nothing new | 0.3 | 0.3 |

That is 140 to 180 MB/s, which fills a link of 1 Gbit/s and projects to five or six minutes for a full day. It is a seventh of a 10 Gbit/s link, and more cores weren't tried.

### The roofline

Each byte enters the client twice, from a node and in the read-back, and leaves it once. So if a client has one link of 10 Gbit/s to both the nodes and the bucket, it can copy at most 625 MB/s, and a full day takes 80 s (projected). With a link to each, the limit is 1,250 MB/s.
The client's CPU is the limit well before that. These are CPU seconds a GB, on two cores of a busy virtual machine. The runs copied 215 MB in 159 blobs, and their start-up of 0.24 s is left out.

| | Seconds a GB |
| --- | --- |
| What a copy to a folder in memory must do: decrypt (0.33), check twice (0.08), copy twice (0.18) and write the file (0.64) | 1.2 |
| The client, to such a folder | 5.0, 5.1, 5.9 |
| The client, to MinIO | 5.7, 6.0, 6.6 |
| The nodes together, which a large site spreads over its machines | 4.0 to 6.3 |

So 1 Gbit/s takes three quarters of a core, and 10 Gbit/s would take seven, where two would do. The client is one Python process, and wasn't tried on so many.
About half of its time is the kernel's. Each blob is held whole in new buffers, once when it is fetched and again when it is read back. That made 62,000 to 73,000 page faults a run, and filling new pages cost 4 s a GB on that machine.
Keeping freed memory cut the faults to 23,000 to 29,000, and the system time from 1.2 to 2.1 s to 0.7 to 1.5 s, which is far from enough. Reaching 10 Gbit/s would take streaming through reused buffers, and several processes. That wasn't built, since it would save a daily job about four minutes.

## What a test found

An independent test set up three enrolled sites on loopback from the manual, one of them upgraded from 0.6.0, with MinIO and tinyproxy.
Every addressed cell equalled the generator's truth after expiry, a restore of the lost catalog, taking back and late files, and one day's bytes equalled those of `capinfos`.
Killed runs, dead and paused nodes while copying, wrong addresses, a stale second archive, dead and paused proxies, enrolling in turn, revocation and an expired token all went as documented. Five things did not:

| Fault | Rule now |
| --- | --- |
| After a whole site went back to old disks, a small late file made another version 2 of the same life. It hid the archive's larger one, with no caveat, and `--from` said that the cluster had the day already | A version continues a life only if it has each file of that life's last entry. Otherwise it begins `LIFE.1`. `--from` asks the same |
| A node that died while a day was taken back failed that day at its end, since nothing repairs blobs that no day names yet | The commit needs one copy of each blob, and the audit makes the rest, as if the node had died a moment later |
| With `keep_days`, a run with a `read` token read every old day back and then exited 1, each time | It says that the day stays, and reads nothing |
| After the loss of every disk, `cluster restore BACKUP` advised `--without 6`, which then gave no answer in 150 s: an unfounded catalog's term never takes a plan up | It is refused, and names the archive |
| A day that was taken back lost its `unsigned` caveat at its next version, which went by the new cluster's list of taps. Sign-offs that came after the manifest, and allowed silences, were lost too | The day's record keeps its own taps and silences, and an entry has the later sign-offs. A tap that withdraws becomes one of the day's own, in any cluster |

A last trial followed the manual from wheels: 40 enrolled machines on loopback, five of them control nodes, with tinyproxy and MinIO. Three days of a million packets were sent and archived through the proxy.
One lost every copy of a tile and came back by `delete` and `archive --from`, and one expired into the bucket. Then every node was killed, and its disk and the site's folder deleted.
Every addressed cell of each day equalled the generator's truth, from the bucket alone and in a new site, where a day's files counted no second time.
It found one fault in the manual: without `FilterType ere`, tinyproxy reads the pattern as a basic one, and refuses every node.

What remains:

- `archive --from` takes a day with a lost tile for one that the cluster has already. It must be deleted first, as `health` says.
- A version that is archived seconds after its publication lacks its bytes until the next run, and the message blames an earlier release or a replacement.
- A killed run leaves hidden temporary files in a folder.
- Taking back 82 MB in over 2,000 small blobs took 51 s, and longer with a node dead, on three cores of an overloaded machine. That wasn't profiled.
- Not tried: an old catalog that serves for a while across an expiry.

The changed tests are as strict. `test_monitoring.py` now keeps every label, and the expected failure in `test_secrets.py` is a passing test in `test_keys.py`.
