# The open faults of release 0.8.0

The worst come first. Each link gives the cause, and what was tried.

| Effect | When | Bugs |
| --- | --- | --- |
| A double count | Two filters of one capture come under two taps' names. An overlap has one packet, or under eight and a drop, or lasts up to 2 s with a file that has gone | [J302](bugs/J302.md), [T428](bugs/T428.md), [J301](bugs/J301.md) |
| A double count | After a deletion, a file's first packet counts again if a release before 0.7.0 took a converted copy that dates it in another day | [J305](bugs/J305.md) |
| A double count | A restore joins two histories whose files overlap across midnight, or of which one has expired | [P444](bugs/P444.md), [P443](bugs/P443.md) |
| A refusal that can cost a day a file | Two writers order a few packets of their overlap differently, as tcpdumps do with traffic on several cores | [P442](bugs/P442.md) |
| Too few packets | A tap's threads each get all the same packets within 50 µs, and are sent without `--separate` | [overlapping-files](overlapping-files.md) |
| A loss | Under a file server that leaves no sign, `--remove-sent` removes a silent writer's file when a second writer begins | [J303](bugs/J303.md) |
| A missing caveat | No scan ever saw a lost file, and its neighbours are quiet. A new file with the same filler makes up for a deleted one that 0.7.0 noted | [J304](bugs/J304.md), [T423](bugs/T423.md) |
| A missing caveat | A site that goes back to old disks erases from its archive a caveat that has no id | [O421](bugs/O421.md) |
| Captures go early | A tap asks for room that it doesn't use, or for a file that only a reading refuses | [C404](bugs/C404.md), [C304](bugs/C304.md) |
| A misleading finding | A flood of which one source has half, or whose victim answers with over ten times the packets, is listed as transfers | [J307](bugs/J307.md) |
| A misleading answer | Two floods of one address within three hours are one finding, which describes the one with more sources. A database's unusual IPv6 alias is grouped as `other` | [R433](bugs/R433.md), [R402](bugs/R402.md) |
| Too much access | A replaced machine's key is dated ahead of both the cluster's clock and the caller's | [O313](bugs/O313.md) |
| A refusal | A clock has whole seconds, and packets differ only in their payloads. A filler has the time of its recorder's first file | [J431](bugs/J431.md), [J432](bugs/J432.md) |
| A wait | Two watchers of 0.7.0 had one tap and one relative path. A day that was taken back gains a file, and loses a list of tiles before it is archived again | [T422](bugs/T422.md), [O422](bugs/O422.md) |
| A refusal | An exact overlap follows a first packet that is minutes early, or 100 equal fillers. A wrong time falls in a real day that has expired | [J314](bugs/J314.md), [P303](bugs/P303.md) |
| Overload | Each new coordinator gives way to a backlog before its first audit, so a cluster that keeps changing its coordinator doesn't repair | [J312](bugs/J312.md) |
| Too much access | Until it is revoked, a stolen worker can read data, miscount and halt the cluster. By filling disks, or by forging reports of disks or clocks as a relay, it can have published captures go early, though only once their matrix is safe | [machine-keys](machine-keys.md) |
| Too much access | A node whose pause a hypervisor hides from every clock may take a revoked token for a minute. One machine can't show this | [D10](bugs/D10.md) |
| A refusal | Two unlisted taps see little but the same broadcasts, or a file must be compared with one that is no longer kept. List the taps, or give `--separate` | [shared-packets](shared-packets.md) |
| A wait | A cluster of three with a node off can't migrate from 0.4.0 | [O24](bugs/O24.md) |
| A wait | A restore drops a sign-off that followed a withdrawal, if 0.5.0 had served from both the lost catalog and the old one. An open file of under 100 packets is sent up to five minutes late | [O48](bugs/O48.md), [T72](bugs/T72.md) |
| A wait | What `rsync --append` adds to a file that `--remove-sent` has just removed needs another run of rsync. A deleted day needs `send --done` if it had more of a file than the watcher had sent, even once all of it is back | [T81](bugs/T81.md), [T142](bugs/T142.md) |
| A wait | A full cluster has lost a node, and the copies that one node must gain of one day's matrices don't fit in its reserve, which grows with them up to 15% of the disk. It refuses uploads until it gets more room | [C162](bugs/C162.md) |
| A wait | A shard is missing, and disks have no room for five more (at most 160 MiB), as with quotas of a few GB or less. It isn't made again, and whatever must read it stops and names the full node. Raise `disk_bytes` | [C204](bugs/C204.md) |
| A wait | Disks are full, and the oldest day's bytes need more room than the disks' reserve. Its captures then stay, and uploads are refused until there is more room | [lack-of-room](lack-of-room.md) |
| A needless halt | In a cluster that can serve without workers, such as one of three nodes, a lagging control node and one with an old disk can restart without the third, so that a restore is needed. After a power cut, a restore can ask for `--without` though every disk is sound. So it can if a history is lost within 5 s of its first new node | [J4](bugs/J4.md), [J26](bugs/J26.md), [O130](bugs/O130.md) |
| A wait | The power fails just after a new control node begins to serve, before its progress is recorded. Its disk then passes for an old one, so a bare majority that includes it waits for another control node. Nothing is lost | [J313](bugs/J313.md) |
| A needless halt | After a power cut, a control node of a lost history can keep a sound majority waiting. Stop it until the others serve | [O202](bugs/O202.md) |
| A crash | A simulation once crashed in a library. That could not be repeated, so it has no test | [J25](bugs/J25.md) |
| Overload | When 2,000 nodes that shared cores were offered a day's files at once, sound nodes were called down, and the rounds fell minutes behind. No such run has reached its close since release 0.6.0 | [J17](bugs/J17.md), [J19](bugs/J19.md), [J32](bugs/J32.md) |
| Slowness | A close straight after a day's backlog takes 22 s. Small late files cause far larger writes. With 300 live taps and one-core control nodes, `--so-far` was over a minute old, and the close took 42 s | [large-site](large-site.md), [thousand-machines](thousand-machines.md), [J28](bugs/J28.md), [J31](bugs/J31.md) |
| Slowness | `hunt` took 29 s on a full day without earlier days. A node that turns slow just as a close begins can make it take 25 s | [hunt-speed](hunt-speed.md), [slow-nodes](slow-nodes.md) |
