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
| Several lives of a day | Readers get the largest, and a caveat. Taking back refuses until one is named | The newest: one late file in a new cluster would hide the day |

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
I guessed that faults on new buffers were the system time, but keeping freed memory gained little. The next things to try are a profile, reading each blob into one buffer, and several processes.
