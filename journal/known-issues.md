# The open faults of release 0.11.0

The worst come first. Each link gives the cause, and what was tried.
A frame that two writers each recorded counts twice by [the rule](counting-records.md#the-old-bugs), so those cases are not listed.

| Effect | When | Bugs |
| --- | --- | --- |
| Too few packets | A salvage lacks a sound file's packets that release 0.8.0 or 0.9.0 counted with a lost one. It says so | [H701](bugs/H701.md) |
| A miscount of a few cells, with a right total | A restore applies only part of an overlap that 0.9.0 recorded, and its two writers had those packets in different orders. This was reasoned, and not seen | [counting-records](counting-records.md#stored-holes) |
| A loss | Under a file server that leaves no sign, `--remove-sent` can remove a silent writer's file if the tap's writers aren't declared. If they are, that needs a disk that stays full once all is sent, or more such files than 1,000 or a tenth of the spool | [J303](bugs/J303.md) |
| A loss | With two clusters on one spool, the second watcher has its own state folder, can write to none of the folders that the first sees, and has never run beside that on one machine. `--remove-sent` then doesn't wait for it. It says so until its claim is posted, and so does `tap list` | [W1112](bugs/W1112.md), [B1202](bugs/B1202.md) |
| A loss | One of two histories has retracted a file, and the other has taken an equal one. The first has let every copy go, since the other's nodes were drained, or since the capture had expired and the older version has gone. After a restore the day waits, and names the file to send | [E1102](bugs/E1102.md) |
| A lost copy | A node's disk is neither mounted nor in `/etc/fstab` at its very first start, or at its first under this release, with older data under the mount point. An image of a whole device passes for its disk, and before Linux 6.9 so does a copy on a disk that was formatted in the same second | [N1203](bugs/N1203.md) |
| A wrong note | `taps` gives each day all the tunnelled packets and fragments of a piece that passes midnight, if an earlier release counted it | [R1007](bugs/R1007.md) |
| A wrong answer | A file was retracted and that was undone, while another history served that never heard of either. After a restore the file counts if that history has let its captures expire, and has a later one or a repeat of that tap's | [N1201](bugs/N1201.md) |
| A wrong answer | One of two histories has retracted a file. The other has let the day expire with a late file, or before the retraction ended. The file counts, and the day is only marked as possibly incomplete | [G1302](bugs/G1302.md) |
| A wrong answer | An archive that `delete --wrong` can't write to serves the day until its next run. The command names it, unless no run has gone there since the upgrade, the day was taken from there and an archive that it has told has the day too, or another disk is mounted in its place. An archive of release 0.9.0 or earlier lists a tap that was retired after its last day | [L1302](bugs/L1302.md), [M1301](bugs/M1301.md), [delete-says-why](delete-says-why.md) |
| A wrong name | A list by service names a row with two high ports by the lower, which can be the client's. `--service` itself finds it | [R1306](bugs/R1306.md) |
| A missing caveat | One of a tap's watchers has never reached the cluster. One that can't write to its folder loses its state folder and, in an outage, a file. An open file loses what it gained in its watcher's last 3 s | [positive-proof](positive-proof.md), [T1401](bugs/T1401.md) |
| A missing caveat | Two days that both come back from archives keep only the stopped taps that they came with. A cluster knows no senders of a day that an earlier release let expire | [stopped-taps](stopped-taps.md) |
| An outage | Both ends of a bad link between control nodes restart, and can't join until it is mended. After a further loss, two of three may not serve | [J1302](bugs/J1302.md) |
| A wait | With a bad link between two of three machines, each close takes 40 s or more. A machine that is cut from most others can hold a round until it is switched off or the links are mended | [J1304](bugs/J1304.md) |
| A wait | With five control nodes and a bad link, the elections can stall for a minute when two restart. The cause is not known, and its test is an expected failure that isn't strict | [J1303](bugs/J1303.md) |
| A false alarm | A bad link to a team's relay keeps a sound machine down until it is mended | [J1305](bugs/J1305.md) |
| A false alarm, or a wait | One of two histories has retracted a file, and the other has let the day expire. After the restore `health` names captures that the expiry deleted, until the day is deleted again. A table that was still owed waits for those files | [M1302](bugs/M1302.md) |
| A wait | An open file has no acknowledged packet of today when yesterday expires, or must be sent from its beginning. The day must be taken back | [F1303](bugs/F1303.md) |
| A wait | Two watchers of one ledger send files that all begin with one filler. Their deleted day needs `send --done` | [N1303](bugs/N1303.md) |
| A wait | An upload ends on a worker just as that loses its link to the coordinator, and takes 30 s | [E1302](bugs/E1302.md) |
| A wait | A bucket that is over its quota and refuses even empty objects isn't freed by `keep_archived_days`. One that answers only reads holds a run for ten minutes | [G1305](bugs/G1305.md), [G1304](bugs/G1304.md) |
| A wait | A file of tens of millions of packets waits while unlisted taps keep sending files of about 100 packets of its time. This is projected | [Z1103](bugs/Z1103.md) |
| A wait | A deleted day that two hosts of one tap fill again needs `send --done` if a file comes back changed, or from both. A container with a new spool needs `--take-over`, and one that keeps neither its state nor its spool `tap retire --ledger` | [W1113](bugs/W1113.md), [M1101](bugs/M1101.md), [W1111](bugs/W1111.md) |
| An outage | A record that isn't a day's, such as a token's, can't be decoded, and stops each coordinator. No input is known for that | [N1206](bugs/N1206.md) |
| Slowness | 2,000 readers that open a day at once were all answered, in 6 to 18 s on one busy machine, and read a whole day in 12 s on separate ones. Each connection takes 0.3 MiB of a control node | [S1001](bugs/S1001.md) |
| Growth | With fillers, the ledger of 1970-01-01 gains a receipt for each file. Appends with a stray in another day aren't compacted. Each copy of a file that is sent whole again and again costs more than the last | [L1004](bugs/L1004.md), [guard-pages](guard-pages.md) |
| Slowness | At ten times the brief's files the coordinator has steps of up to 1 s, where the aim is 50 ms. An upload of 400 days holds up other offers for up to 0.25 s at a time | [guard-pages](guard-pages.md) |
| A missing note | A snapped or redated copy counts twice by the rule, but nobody is told if it is of stray hours, or of a file that release 0.8.0 or 0.9.0 had matched | [counting-records](counting-records.md) |
| A missing caveat | A capture program that `tap record` doesn't run pauses for under about 3 s, and states no drops | [W1102](bugs/W1102.md) |
| A missing caveat | A file of a few packets spans the time of a lost one, as a narrow filter of it does | [K1044](bugs/K1044.md) |
| A missing caveat | A file that a release before 0.8.0 took has eight or more strays beside a midnight | [H607](bugs/H607.md) |
| A missing caveat | No scan ever saw a lost file, and its neighbours are quiet | [J304](bugs/J304.md) |
| A missing caveat | A site goes back to between two withdrawals of one tap under 0.7.0, and a slow clock dated the archive's entry before the sign-off between them | [O421](bugs/O421.md) |
| A refusal that can cost a day a file | A source comes after its slice, as in a `build` where it is compressed and so is the smaller on disk. A file lacks a deleted day, and another is a copy of it in the day that is left. The last records of a followed file are just those of another interface of its tap, with equal stamps | [counting-records](counting-records.md#the-old-bugs) |
| A misleading finding | On a day without the table `hunt` goes by who sent packets, and says so. [R605](bugs/R605.md), [R622](bugs/R622.md), [R704](bugs/R704.md), [R705](bugs/R705.md) and [J307](bugs/J307.md) have ended only on days with it. A laptop's busy day can be a `scan`, and its absence a `change`. | [hunt-on-the-table](hunt-on-the-table.md), [hunt-blind](hunt-blind.md) |
| A missing finding | `hunt` misses or mistakes some small and spread-out incidents that 0.9.0 got right, and found 42 of an office network's 48 where that found 47. Fifteen cases are expected failures, with their reasons in `tests/support/analysis/misses.py`. A first day's seventh incident is cut, with a note. For three days after an upgrade it finds no port scans, guessing, new services or short floods, and says so. `--follow` reports scans only in its whole hunts | [hunt-finished](hunt-finished.md) |
| A misleading finding | A flood's sources and bytes include the flooded service's visitors, and all its victim's traffic if it is spread over many ports | [R1303](bugs/R1303.md) |
| A misleading finding | A link with random ports all day that several taps see can count as several sources. A new service on a link of over four million rows is counted only where its port is the lower | [R1302](bugs/R1302.md) |
| A missing finding | `hunt` compares only the 4,096 largest hosts or links of each sort. It misses scans that add up over days or that a /24 shares thinly, floods of a few hundred packets, and a beacon every ten minutes where browsing makes steady links. It found 4 of 11 short public scans and malware samples | [hunt-on-the-table](hunt-on-the-table.md), [hunt-blind](hunt-blind.md) |
| Too much access | Until it is revoked, a stolen worker can read data, miscount, and have published captures go early by filling disks. It can halt the cluster with a key that has never followed a catalog of 0.8.0, or with a second stolen machine | [J309](bugs/J309.md), [machine-keys](machine-keys.md) |
| Too much access | A key that no catalog of 0.8.0 has seen is dated ahead of both the cluster's clock and the caller's | [O313](bugs/O313.md) |
| Too much access | A node whose pause a hypervisor hides from every clock may take a revoked token for a minute | [D10](bugs/D10.md) |
| A wait | A wrong time falls in a real day that has expired. The file counts in its other days, but isn't acknowledged | [P303](bugs/P303.md) |
| Overload | With 20 or more nodes on a core, a cluster crawls and may change its coordinator | [J17](bugs/J17.md) |
| Overload | One step that stops every coordinator of a cluster of under five for over about 10 s (projected) would depose each in turn. None is known | [stalling-offers](stalling-offers.md) |
| A wait | A close that finds a long round running waits up to 20 s for a holder that sends heartbeats but answers no worker. In a backlog on 454 machines about 30 holders were silent for over 30 s, for no known cause | [Q1202](bugs/Q1202.md), [table-steps](table-steps.md) |
| A wait | Beside large uploads that never pause, the wide questions of a client that keeps asking, and those of over a second beside other readers, wait up to 15 s at a time. So does a quick question that equals one of those | [Q1201](bugs/Q1201.md) |
| A wait | The first round that meets a bad link between the coordinator and a lead waits 10 s | [A1201](bugs/A1201.md) |
| A wait | After a retraction, one step counts all the day's uncompacted appends again, and no other day's table moves meanwhile. That took 15 s, and 532 s on overloaded cores | [fault-runs](fault-runs.md#the-recorded-check-of-0100) |
| A wait | When live taps fill the disks, their appends can't be compacted either. In the large site `--so-far` stood still for 86 s, until the cluster had freed the room | [large-site](large-site.md) |
| A wait | A read of a tap's recounted sums that begins after their node has paused, and before it is called down, waits 30 s | [flaky-tests](flaky-tests.md) |
| Overload | With several nodes to a core, a zone that returns with old disks may not be seen to be whole within 180 s, and the table's delay there hasn't been measured | [J312](bugs/J312.md) |
| A wait | A watcher can't read its old notes at the upgrade, or an unreadable file that is no capture leaves its folder. Those days need `send --done`. A file that is a copy for a second cluster is never removed | [K1084](bugs/K1084.md) |
| A wait | A cluster of three with a node off can't migrate from 0.4.0 | [O24](bugs/O24.md) |
| A wait | A restore drops a sign-off that followed a withdrawal, if 0.5.0 had served from both the lost catalog and the old one. An open file of under 100 packets is sent up to five minutes late | [O48](bugs/O48.md), [T72](bugs/T72.md) |
| A wait | What `rsync --append` adds to a file that `--remove-sent` has just removed needs another run of rsync | [T81](bugs/T81.md) |
| A wait | A full cluster has lost a node, and the copies that one node must gain of one day's matrices don't fit in its reserve, which grows with them up to 15% of the disk. It refuses uploads until it gets more room | [C162](bugs/C162.md) |
| A wait | Disks were full before the oldest day was published, and its table needs more than the reserve. Or fast uploads fill small disks with files that no round has added. Uploads and that day wait until there is more room | [J316](bugs/J316.md) |
| A wait | A file that may be a copy or a merge comes by `PUT` to a node that can't hold it. No room is made for it, as it is for `send` | [J450](bugs/J450.md) |
| A wait | A sender dies within 3 s before its coordinator, and holds up another sender's sign-off for 10 s. A watcher doesn't offer again a copy that was turned away for a file since retracted, though `send` does | [gone-or-starved](gone-or-starved.md), [T1403](bugs/T1403.md) |
| A refusal | A file is sent again under the other `--mirror` setting while the cluster lacks one of its copies | [mirrors](mirrors.md) |
| A wait | Under `--until-archived`, a tap that is away for over a day after a day is archived keeps that day's files, if it has expired. A watcher that never removes a file keeps its day from expiring | [tap-ledger](tap-ledger.md) |
| A needless halt | In a cluster that can serve without workers, such as one of three nodes, a lagging control node and one with an old disk can restart without the third, so that a restore is needed. After a power cut, a restore can ask for `--without` though every disk is sound | [J4](bugs/J4.md), [J26](bugs/J26.md) |
| A needless note or gap | A writer is further out of order across a rotation than within either file. A followed file that is replayed goes on after an empty hour | [file-spans](file-spans.md) |
| A false alarm | A sound node was once reported on a busy machine | [K3](bugs/K3.md) |
| A crash | A simulation once crashed in a library. That could not be repeated, so it has no test | [J25](bugs/J25.md) |
| Slowness | A whole file of an unlisted tap is looked up against every tap of its time, which costs the coordinator tens of milliseconds beside 300 such taps | [counting-records](counting-records.md#how-the-guard-works) |
| Slowness | On 2,000 nodes a file costs the coordinator 4 to 14 ms, and a whole pass of its garbage collector can stop it for 0.2 to 0.4 s. A small file that overlaps its tap's large ones in time waits about 0.25 s more | [J19](bugs/J19.md), [coordinator-at-full-size](coordinator-at-full-size.md) |
| Slowness | On 2,000 nodes a close takes 2 to 3.3 times its floor, 13 s with a scanner in its last files, and 15 s if a zone is lost meanwhile. On 130 machines one straight after a backlog took 3.4 floors. With 24 nodes on one disk it took 9 to 18 s, no less than before, and bytes came later | [full-size-close](full-size-close.md), [debts-of-a-close](debts-of-a-close.md) |
| Slowness | A full day's backlog took about twice its limit, and its bytes came 79 s after its publication. A day that is published straight after a backlog keeps about seven layers in a tile (modelled), and nothing merges them later. On the 130 machines no close seems to have used an index, perhaps for lack of room | [full-size-close](full-size-close.md), [table-steps](table-steps.md) |
| Slowness | A wide question over archived days reads every link, so 30 days of the large site would take minutes (projected) | [reading-through](reading-through.md) |
| Slowness | Small late files cause far larger writes. With 300 live taps, appends queue at the coordinator, so `--so-far` was 17 s old at the 99th percentile, and the close took 23 s | [large-site](large-site.md), [thousand-machines](thousand-machines.md), [J28](bugs/J28.md), [J31](bugs/J31.md) |
| Slowness | `hunt` took 24 s on 219 nodes without earlier days, and a first hunt scans all eight days. A coordinator's slow link or disk makes a small close take up to 8 or 5 s | [hunt-speed](hunt-speed.md), [faults-at-the-peak](faults-at-the-peak.md) |
| Slowness | `top` by bytes, and a wide question about one tap or one hour's bytes, scan the table. `top --by src-bytes` takes 2.7 times as long as in 0.9.0 | [sharing-scans](sharing-scans.md) |
| Slowness | `build` is 1.5 to 1.7 times as fast as the best peer with the same sums, and a packet costs the nodes 900 to 1,050 ns, over half of it in requests and moving bytes. A lone tiny file costs them 35 to 60 ms. A rebuild reads the captures a second time for the table | [one-pile](one-pile.md), [slow-taps-and-the-chain](slow-taps-and-the-chain.md) |
| Slowness | An append costs the coordinator 0.45 to 0.5 ms, and a file 2.8 ms on a busy machine. It keeps 5 kB for each append until that is compacted, which came to 1.7 GB with 300 taps. With three, the nodes' memory still grew by up to 0.5 MiB a minute after an hour. With four taps, faults and 21 days, the busiest went from 235 to 452 MiB in an hour | [coordinator-batches](coordinator-batches.md) |

## Small faults

These have no file of their own.

- The last packet of a followed file isn't in `--so-far` while the link is silent, if it ends in zeros.
- On a thinned day, a prefix with one quiet host has no minutes, and a late file can't make a quiet host busy. Readers are told.
- A machine whose disks are all unmounted at its first start admits one folder on the system's disk.
- `test_lost_leaves.py` hung once, and `test_a_day_of_0_6_0_gains_them…` failed once, each on a busy machine. Neither could be repeated. [Another test's stray signal](flaky-tests.md) may have done both.
- `tap units` can't check that an earlier release's client file is for that tap.
- `export --table` of a day of releases 0.7.0 to 0.9.0 has either its services or its hours.
- A late file's quiet minutes stay in a day that has been thinned, and an archive keeps the fuller table's blobs.
- `verify` checks only the packets of a table that has receipts from before this release, until the day is rebuilt.
- A new coordinator shows a watcher only from its next report. Only `taps` says that a tap's day has both mirror settings.
- `--until-archived` doesn't wait for a file's stray days, and each tap on one disk takes half of the room by itself.
- On a day whose captures have expired, `retract --tap` is refused for the seconds in which a late file's table is owed.
- `health` doesn't name two disks that have swapped their mount points, nor say that a server which is down to one disk takes no uploads. A new disk in the place of a drained one needs `cluster new-disk`.
- The dashboards have never been opened in Grafana. Only their queries were checked, and the one for traffic needs the Infinity plugin.
- A thinned day can't be taken back, and `hunt` refuses one as an earlier day. Days of earlier releases aren't thinned. A new cluster neither reads nor ages a lost site's days unless it takes them back, and a new home doesn't age those that the old one had.
- While a bucket is silent, `days` takes 30 s, and its readers can delay other questions.
- Only `/v1/ask` is logged: a `read` token's own commands are still planned by the client. `rates` has no service by minute, and takes no epoch milliseconds.
- `delete --give-up` needs the day's live taps stopped. A retracted append's bytes stay until its batch is compacted or expires.
- `hunt`'s least sizes apply to the sum over taps. Sweeps, new services and silences have no start minute. `--follow` reports a quiet tap while a past day's taps arrive in turn, and a channel that refuses one finding for good holds up its later ones.
- A sound node's count of a highly compressible file's first piece is overtaken, which stores it twice and costs up to 3 s.
- A publication that a rebuild replaces before its table is added never gets one. The table's steps go on merging while a reader waits.
- A watcher compresses part of a large plain file again if a node declines to make its parity late.
- On an otherwise idle process, 2,048 stalled connections without a token allocate up to 720 MiB, of which under half is resident. They give way to requests, but not to the nodes' own work ([limits](limits.md#memory-for-strangers)).
- A node whose label is damaged waits for `cluster new-disk --used` if its clock is behind the date of its folder's first start or last word ([F14](bugs/F14.md)).
- At a rotation, a watcher's appends wait behind up to four questions to the coordinator ([rotation-stalls](rotation-stalls.md)).
- A restarted watcher can sign a day off five minutes late, and says so ([T1404](bugs/T1404.md)).
- A watcher takes a new cluster that has the old one's authority for the same one, so its kept files need `send`.
- A `PUT` with a malformed chunk is answered only after 60 s, with status 503.
- A deleted day whose followed file comes back by `PUT` just before its watcher's own copy may need `send --done`. This was seen once.
- `hunt --follow` and `--so-far` fail while the hunted day's own table has lost a part.
- An earlier release's console link can't tell that its folder was built again.
- A file without packets whose counters give their start can't be retracted ([L1303](bugs/L1303.md)).
- If one history retracts a file, undoes that and sends it again, while the other lets the day expire, the restore asks for `--without`. This was seen twice, and not traced.
- A first run of `bench.control_plane` that offered 115,200 files in 20 simulated seconds had an upload given up on. That was not traced, and nor were seven missing sign-offs in a run of the recorded check for 0.10.0.
- A capture program that is started without the manual's filter records the tap's own uploads, and the watcher doesn't warn of it.
- For about 3 s after a whole site restarts, `status` can show a sound node as an `empty disk`. After `cluster new-disk`, a node logs nothing to say that it has joined.
- `health` can call a coordinator that has resigned over a cut link silent, though it runs.
- `cluster wait` takes a node's address, and waits out its time for a machine's name.
- A file that went as appends and is then sent whole gives its published day a new version with the same counts.
- Where hypersum was installed from wheels, a missing extra's message speaks of a folder that isn't there.
- A disk that is mounted over a control node in the instant when that sets its etcd folder aside can have its own set aside. This was reasoned, and not seen.
