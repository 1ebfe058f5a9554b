# Stalls at a rotation, and where the large site's seconds went

The [large site](large-site.md) ran for 600 s on separate machines, with 300 watchers of 16 files each (commit 6ec1cf9e). Every tile was right. A packet's age in `--so-far` was 8.5 s in the median, 16.9 s at the 99th percentile and 94 s at most, against an aim of 10. The close took 23 s, against an aim of 5. This file has the causes, from the nodes' logs of that one run.

The 94 s had a cause in the watcher, which is mended. The median and most of the close are a queue at the coordinator, which is not. The site has not been run again since.

## An ordinary append

A watcher sends its files' new packets as one *bundle*, every 3 s if it can, and has one bundle under way at a time. After the first minute, a tap's bundles were 4.2 s apart in the median, and 8.4 s at the 99th percentile.

| Part of a median age | Seconds |
| --- | --- |
| Waiting for the next bundle | 2.1 |
| Cutting and sending it | 0.8 |
| From the node's getting it until its answer, nearly all a wait for the coordinator | 3.4 |
| Waiting for the next round | 1.1 |
| The round | 1.3 |

Bundles log no wait. Their arrivals were dated by the commit numbers in their ids, which is good to about half a second.

**The wait is a queue.** Pacing explains 0.3 s of it. Commits go one after another, and in every minute one held 174 to 205 appends. As the coordinator's process went from 0.67 to 0.88 of a core, commits fell from 7.6 a second to between 3.9 and 4.8. So it took 1,380 appends a second at first and 800 to 1,000 at the end, where 1,600 were due. The steady 200 suggests that commits were full by their bytes (`FULL_BYTES`). That was not measured: it needs receipts of 6 kB, and those of a small test have 3.7 kB.

## The stall

A watcher removes a file only if the cluster has said within 3 s that it holds it. Otherwise it asked again, for each file alone, and sent no appends meanwhile. If a scan came in the middle of a rotation, some files were confirmed a step before they could go. The question about the first of those took over 3 s, which made the answers about all the others too old. So up to 16 questions followed one another.

That hit 6 of 537 rotations, with 27 to 107 s between two bundles. The median rotation had 10.3 s there.

**Now the files with a fresh answer go first, and a tap's others are asked about in one request,** of up to 48. That is the request which already confirmed closed files. The 3 s are still checked before each removal. A file that the joint answer doesn't cover, or for which it has grown old, is asked about alone, as before. So a rotation whose joint request fails is as slow as it was.

This was measured on three nodes on loopback, with each batch of offers delayed by 3.5 s in the coordinator. One watcher followed 16 files that rotated once. These are single runs on a busy machine.

| Between two writers' rotations | Questions in series, before | After | Longest time without an append to a writer's files, before | After |
| --- | --- | --- | --- | --- |
| 0 s | 1 | 1 | 9 s | 11 s |
| 0.4 s | 14 | 3 | 66 s | 21 s |
| 0.8 s | 14 | 4 | 58 s | 20 s |

`tests/client/test_rotation_requests.py` counts the requests.

| Other option | Why not |
| --- | --- |
| Let an answer count for longer than 3 s | It weakens the rule that guards the only copy of a capture |
| Ask on another thread, while appends go on | Not built. It would take away the waits that are left. But removals would then act on a decision from an earlier step, and that needs fault runs of its own |

## The close

Sign-offs are in no log. These are the seconds after the end of writing by which the taps had got through each step before theirs.

| Step | Half | 90% | All |
| --- | --- | --- | --- |
| The last packets are acknowledged | 6.4 | 7.6 | 22.0 |
| The closed files are confirmed, and the next day's first packets leave | 12.0 | 14.1 | 18.3 |
| The last call before the sign-off is answered | 16.0 | 17.2 | 22.0 |

The last round took 0.7 s. By 18.6 s, 288 taps had had their last answer, each after about four waits in series: the bundle that was under way, the last bundle, the confirmation, and the next day's first packets. The other 12 were in the stall above. Without it the close would take 19 to 20 s (projected).

## What to try next

1. **More appends in a commit,** by smaller receipts or a larger `FULL_BYTES`. First log the commits' sizes. This would shorten every wait above.
2. **Sign off before sending the next day's first packets.** A sign-off needs two scans that agree, and the second step sends its appends first. That cost 4 s here. The step's look at the followed files must still come before the sign-off, since it finds those that have left the folder.
3. **Take the last append's answer as the file's confirmation,** where the file was closed when it was read. That would save another wait at each close and rotation.
