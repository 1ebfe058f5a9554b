# The open faults of release 0.10.0

The worst come first. Each link gives the cause, and what was tried.
A frame that two writers each recorded counts twice by [the rule](counting-records.md#the-old-bugs), so those cases are not listed.

| Effect | When | Bugs |
| --- | --- | --- |
| Too few packets | A salvage lacks a sound file's packets that release 0.8.0 or 0.9.0 counted with a lost one. It says so | [H701](bugs/H701.md) |
| A miscount of a few cells, with a right total | A restore applies only part of an overlap that 0.9.0 recorded, and its two writers had those packets in different orders. This was reasoned, and not seen | [counting-records](counting-records.md#stored-holes) |
| A loss | Under a file server that leaves no sign, `--remove-sent` removes a silent writer's file when a second writer begins. That needs a tap whose closed files have never been seen to grow, a second writer that begins within a second, a day's silence, or a nearly full spool | [J303](bugs/J303.md) |
| A loss | Two clusters' watchers share a spool, and the one with `--remove-sent` is the first to start after the upgrade. Or their client files have one path, as in two containers, and the other is stopped | [tap-ledger](tap-ledger.md) |
| A loss | A node whose disk is unmounted returns under both a new id and a new address, or has an older copy of its data under the mount point. Or `cluster new-disk` was once run there before mounting, and its file still lies under the mount | [empty-disks](empty-disks.md) |
| A wrong answer | An archive serves a deleted day until the first run after its replacement. It also does if the site is lost before that run, and a new one sends fewer files. A wrong day with no replacement can't be withdrawn. An archive of release 0.9.0 or earlier lists a tap that was retired after its last day | [archive-lives](archive-lives.md) |
| A missing caveat | A tap's watchers are on several hosts, or have several state folders. An open file that was never seen to grow comes back shorter, or one is lost within 3 s of its watcher's death. One of a tap's watchers is stopped while it can't read its folder | [tap-ledger](tap-ledger.md#what-is-left) |
| A double count | A file begins with a counted one, and goes on with a merge that has that one again. This was seen in the model of the rule | [changed-tests](changed-tests.md#the-last-readings) |
| A missing note | A snapped or redated copy counts twice by the rule, but nobody is told if it is of stray hours, or of a file that release 0.8.0 or 0.9.0 had matched | [counting-records](counting-records.md) |
| A missing caveat | A file of a few packets spans the time of a lost one, as a narrow filter of it does | [file-spans](file-spans.md) |
| A missing caveat | In a `build` folder, a tap is in one day and not in the next | [stopped-taps](stopped-taps.md#what-is-left) |
| A missing caveat | A file that a release before 0.8.0 took has eight or more strays beside a midnight | [H607](bugs/H607.md) |
| A missing caveat | No scan ever saw a lost file, and its neighbours are quiet | [J304](bugs/J304.md) |
| A missing caveat | A site goes back to between two withdrawals of one tap under 0.7.0, and a slow clock dated the archive's entry before the sign-off between them | [O421](bugs/O421.md) |
| A refusal that can cost a day a file | A source comes after its slice, as in a `build` where it is compressed and so is the smaller on disk. A file lacks a deleted day, and another is a copy of it in the day that is left. The last records of a followed file are just those of another interface of its tap, with equal stamps | [counting-records](counting-records.md#the-old-bugs) |
| A misleading finding | `hunt` goes by who sent packets, and not by who called. With no earlier day, an even flood or scan that fills the whole capture raises no alert | [hunt-claims](hunt-claims.md) |
| A missing finding | A large tap is quiet while a smaller host behind another tap is down. A note counts such silences | [R704](bugs/R704.md) |
| A missing finding | A sweep hides a burst if its host has large new links in another hour, and a fast scanner hides 100 or more of its callers | [R605](bugs/R605.md), [R622](bugs/R622.md) |
| A misleading finding | A flood whose victim answers with over ten times the packets is listed as transfers | [J307](bugs/J307.md) |
| A misleading finding | A flood returns on the next day, and its victim's even replies are listed as beacons | [R705](bugs/R705.md) |
| Too much access | Until it is revoked, a stolen worker can read data, miscount, and have published captures go early by filling disks. It can halt the cluster with a key that has never followed a catalog of 0.8.0, or with a second stolen machine | [J309](bugs/J309.md), [machine-keys](machine-keys.md) |
| Too much access | A key that no catalog of 0.8.0 has seen is dated ahead of both the cluster's clock and the caller's | [O313](bugs/O313.md) |
| Too much access | A node whose pause a hypervisor hides from every clock may take a revoked token for a minute | [D10](bugs/D10.md) |
| A wait | A wrong time falls in a real day that has expired. The file counts in its other days, but isn't acknowledged | [P303](bugs/P303.md) |
| Overload | With 20 or more nodes on a core, a cluster crawls and may change its coordinator. No run of 2,000 nodes has reached its close since release 0.6.0, and none has been tried with this one | [J17](bugs/J17.md) |
| Overload | With several nodes to a core, a zone that returns with old disks may not be seen to be whole within 180 s, and a filling day's bytes and services can take two or three minutes | [J312](bugs/J312.md) |
| A wait | A watcher can't read its old notes at the upgrade, or an unreadable file that is no capture leaves its folder. Those days need `send --done`. A file that is a copy for a second cluster is never removed | [tap-ledger](tap-ledger.md) |
| A wait | A cluster of three with a node off can't migrate from 0.4.0 | [O24](bugs/O24.md) |
| A wait | A restore drops a sign-off that followed a withdrawal, if 0.5.0 had served from both the lost catalog and the old one. An open file of under 100 packets is sent up to five minutes late | [O48](bugs/O48.md), [T72](bugs/T72.md) |
| A wait | What `rsync --append` adds to a file that `--remove-sent` has just removed needs another run of rsync. A deleted day needs `send --done` if a file of under 100 packets has a longer file's filler | [T81](bugs/T81.md), [T705](bugs/T705.md) |
| A wait | With a bad link between two control nodes, a restart of the third stops the cluster for 60 s | [H703](bugs/H703.md) |
| A wait | On uneven disks, `archive --from` may begin a day that doesn't fit, and holds the small disks full for 120 s | [O706](bugs/O706.md) |
| A wait | A full cluster has lost a node, and the copies that one node must gain of one day's matrices don't fit in its reserve, which grows with them up to 15% of the disk. It refuses uploads until it gets more room | [C162](bugs/C162.md) |
| A wait | Disks were full before the oldest day was published, and its bytes need more than the reserve. Uploads are refused until there is more room | [J316](bugs/J316.md) |
| A wait | A file that may be a copy or a merge comes by `PUT` to a node that can't hold it. No room is made for it, as it is for `send` | [J450](bugs/J450.md) |
| An early expiry | While data moves apart over machines on nearly full disks, a published day's captures can go one small file sooner than they would have | [C801](bugs/C801.md) |
| A needless halt | In a cluster that can serve without workers, such as one of three nodes, a lagging control node and one with an old disk can restart without the third, so that a restore is needed. After a power cut, a restore can ask for `--without` though every disk is sound | [J4](bugs/J4.md), [J26](bugs/J26.md) |
| A needless note or gap | A writer is further out of order across a rotation than within either file. A followed file that is replayed goes on after an empty hour | [file-spans](file-spans.md) |
| A false alarm | A sound node was once reported on a busy machine | [K3](bugs/K3.md) |
| A false alarm | A node that is being stopped logs a traceback for a request that it has cancelled. It was seen once, and has no test | [fault-runs](fault-runs.md#the-recorded-check-of-release-090) |
| A crash | A simulation once crashed in a library. That could not be repeated, so it has no test | [J25](bugs/J25.md) |
| Slowness | A whole file of an unlisted tap is looked up against every tap of its time, which costs the coordinator 27 ms beside 300 such taps | [counting-records](counting-records.md#how-the-guard-works) |
| Slowness | The coordinator is nearly saturated at 2,000 simulated nodes | [J19](bugs/J19.md) |
| Slowness | A close straight after a day's backlog takes 22 s. Small late files cause far larger writes. With 300 live taps and one-core control nodes, `--so-far` was over a minute old, and the close took 42 s | [large-site](large-site.md), [thousand-machines](thousand-machines.md), [J28](bugs/J28.md), [J31](bugs/J31.md) |
| Slowness | `hunt` took 29 s on a full day without earlier days. A node that turns slow just as a close begins can make it take 25 s | [hunt-speed](hunt-speed.md), [slow-nodes](slow-nodes.md) |

## Small faults

These have no file of their own.

- With all control disks unmounted, `health` advises a restore, and not mounting them. The restore then refuses and names them.
- The last packet of a followed file isn't in `--so-far` while the link is silent, if it ends in zeros.
- One answer can speak of both "2 of its 2 writers" and "its one writer", since gaps go by the files and overlaps by `--writers`.
- `export --group FILE --out FILE` overwrites its own list. `hypersum.read` refuses a CSV with the group `NA`.
- `cluster restore` and `delete` count receipts as captures, also those with no packets. `status --windows` doesn't say what such a receipt is.
- If an archived day's blobs are removed and its entry stays, only a run with `--check` or its expiry notices. `archive --to` takes an address that names a life, and a day can then expire as one that was set aside.
- `tap units` doesn't check that the client file is for that tap.
