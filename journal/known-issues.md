# The open faults of release 0.9.0

The worst come first. Each link gives the cause, and what was tried.

| Effect | When | Bugs |
| --- | --- | --- |
| Too few packets, or a refusal | One writer rotates behind a mirror, within a burst or a flood, on a quiet link, amid over 1 ms of disorder or with a coarse clock, or the mirror repeats few packets. Release 0.7.0 got more of these right | [P703](bugs/P703.md) |
| Too few packets | Two quiet interfaces of one tap both get a few unicast frames between their rotations, their files' names give no interface, and the two files reach a cluster before their neighbours. Release 0.7.0 counted both | [P528](bugs/P528.md) |
| A double count | Two filters of one capture come under two taps' names. An overlap has one packet. It is with a file that has gone, and is under 1 ms or lacks that file's last packet. A burst among empty hours has one packet, or under eight in files that are out of order | [J302](bugs/J302.md), [T428](bugs/T428.md), [J301](bugs/J301.md), [H505](bugs/H505.md) |
| A double count | An overlap of up to 1 ms, or within one tick of a coarse clock, lies behind a mirror that repeats only some packets. Release 0.8.0 was exact | [P731](bugs/P731.md), [P732](bugs/P732.md) |
| A double count | One of a tap's two overlapping files first came under a listed tap's name. Or the tap's own copy comes last, which is then refused and tells of the double count | [H604](bugs/H604.md) |
| A double count | Overlapping writers stamp a few packets on different sides of midnight, and one's upload ends there while the other's begins there | [H601](bugs/H601.md), [H702](bugs/H702.md) |
| A double count | A brief overlap has only a few broadcasts, or dumpcap restarts with its interfaces in another order. Threads are dealt a multicast feed anew at a restart, or a restart changes both its names' pattern and its filter | [P528](bugs/P528.md), [P527](bugs/P527.md), [P522](bugs/P522.md) |
| A double count | After a deletion, a file's first packets count again if a release before 0.7.0 took a converted copy that dates two or more of them in another day | [J305](bugs/J305.md) |
| Too few packets | A tap's threads or interfaces each get all but about 3% of the same packets within 50 µs, their files' names give no thread or interface, and they are sent without `--separate`. Under two patterns of names the refusal comes after up to five files, and under one after ten minutes, or never with files of under 10 s. Release 0.7.0 refused these at once | [J501](bugs/J501.md) |
| Too few packets | An overlap lies amid one packet's mirrored copies, and each writer stamps its own | [P525](bugs/P525.md) |
| Too few packets | A salvage lacks a sound file's packets that counted with a lost one. It says so | [H701](bugs/H701.md) |
| A miscount | Overlapping writers drop identical frames within 10 ms of each other, or reorder them across the overlap's edge | [P442](bugs/P442.md) |
| A loss | Under a file server that leaves no sign, `--remove-sent` removes a silent writer's file when a second writer begins. That needs a tap whose closed files have never been seen to grow, a second writer that begins within a second, a day's silence, or a nearly full spool | [J303](bugs/J303.md) |
| A wrong answer | After a site has gone back, a second archive has another matrix with the version number and total of a day that a release before 0.9.0 let expire, and the day is taken back from there | [O705](bugs/O705.md) |
| A missing caveat | A file's early copy has only a stray time, stays very short for five minutes, or is sent by hand. A file that a release before 0.8.0 took has eight or more strays beside a midnight | [T707](bugs/T707.md), [H607](bugs/H607.md) |
| A missing caveat | No scan ever saw a lost file, and its neighbours are quiet | [J304](bugs/J304.md) |
| A missing caveat | A watcher takes other folders' holds only at its start, and none from a folder that it has had before or whose tap's subfolder comes later. Watchers that start together can miss a stopped one's | [J651](bugs/J651.md), [T702](bugs/T702.md), [T708](bugs/T708.md), [T726](bugs/T726.md) |
| A missing caveat | The catalog and every copy of the journal's last batch are lost, and all nodes stopped within a heartbeat of that acknowledgement. A restore then omits the file | [O761](bugs/O761.md) |
| A missing caveat | A site goes back to between two withdrawals of one tap under 0.7.0, and a slow clock dated the archive's entry before the sign-off between them | [O421](bugs/O421.md) |
| A false gap | A followed file pauses across midnight. Or under 100 of its packets lie between an empty hour and midnight, and are sent over five minutes late, which release 0.8.0 got right | [T703](bugs/T703.md), [P701](bugs/P701.md) |
| A refusal that can cost a day a file | Two interfaces of one tap get eight of the same unicast frames, and their files begin far apart and have one pattern of names. A restart's overlap has only broadcasts, and under 100 | [P522](bugs/P522.md) |
| A refusal that can cost a day a file | One writer's names, such as `eth1` and `eth12`, pass for two interfaces. An old writer is left beside its successor for over ten minutes. Or the two have different patterns of names and each rotates twice meanwhile, which release 0.8.0 took | [P622](bugs/P622.md), [P624](bugs/P624.md), [P706](bugs/P706.md) |
| A refusal that can cost a day a file | Two writers' files begin at the same packet, and reach a cluster before the files that they follow | [P524](bugs/P524.md) |
| A missing finding | A large tap is quiet while a smaller host behind another tap is down. A note counts such silences | [R704](bugs/R704.md) |
| A missing finding | A sweep hides a burst if its host has large new links in another hour, and a fast scanner hides 100 or more of its callers | [R605](bugs/R605.md), [R622](bugs/R622.md) |
| A misleading finding | A flood whose victim answers with over ten times the packets is listed as transfers | [J307](bugs/J307.md) |
| A misleading finding | A flood returns on the next day, and its victim's even replies are listed as beacons | [R705](bugs/R705.md) |
| Too much access | Until it is revoked, a stolen worker can read data, miscount, and have published captures go early by filling disks. It can halt the cluster with a key that has never followed a catalog of 0.8.0, or with a second stolen machine | [J309](bugs/J309.md), [machine-keys](machine-keys.md) |
| Too much access | A key that no catalog of 0.8.0 has seen is dated ahead of both the cluster's clock and the caller's | [O313](bugs/O313.md) |
| Too much access | A node whose pause a hypervisor hides from every clock may take a revoked token for a minute | [D10](bugs/D10.md) |
| A refusal | A filler has the time of its recorder's first file | [J432](bugs/J432.md) |
| A refusal | An exact overlap follows 100 equal fillers | [J314](bugs/J314.md) |
| A wait | A wrong time falls in a real day that has expired, or wrong times span over 2 s of a capture that is no longer kept. The file counts in its other days, but isn't acknowledged | [P303](bugs/P303.md) |
| A refusal | Two unlisted taps see little but the same broadcasts, or a file must be compared with one that is no longer kept. List the taps, or give `--separate` | [shared-packets](shared-packets.md) |
| Overload | With 20 or more nodes on a core, a cluster crawls and may change its coordinator. No run of 2,000 nodes has reached its close since release 0.6.0, and none has been tried with this one | [J17](bugs/J17.md) |
| Overload | With several nodes to a core, a zone that returns with old disks may not be seen to be whole within 180 s, and a filling day's bytes and services can take two or three minutes | [J312](bugs/J312.md) |
| A wait | A merge of hundreds of counted rotations takes minutes to send | [H504](bugs/H504.md) |
| A wait | A cluster of three with a node off can't migrate from 0.4.0 | [O24](bugs/O24.md) |
| A wait | A restore drops a sign-off that followed a withdrawal, if 0.5.0 had served from both the lost catalog and the old one. An open file of under 100 packets is sent up to five minutes late | [O48](bugs/O48.md), [T72](bugs/T72.md) |
| A wait | What `rsync --append` adds to a file that `--remove-sent` has just removed needs another run of rsync. A deleted day needs `send --done` if a file of under 100 packets has a longer file's filler | [T81](bugs/T81.md), [T705](bugs/T705.md) |
| A wait | At its start, a new watcher holds days for a retired watcher's last file. Any watcher then waits for another tap's hung folder, and takes the roots of two FUSE mounts for one folder | [T722](bugs/T722.md), [T723](bugs/T723.md), [T725](bugs/T725.md) |
| A wait | With a bad link between two control nodes, a restart of the third stops the cluster for 60 s | [H703](bugs/H703.md) |
| A wait | On uneven disks, `archive --from` may begin a day that doesn't fit, and holds the small disks full for 120 s | [O706](bugs/O706.md) |
| A wait | A full cluster has lost a node, and the copies that one node must gain of one day's matrices don't fit in its reserve, which grows with them up to 15% of the disk. It refuses uploads until it gets more room | [C162](bugs/C162.md) |
| A wait | Disks were full before the oldest day was published, and its bytes need more than the reserve. Uploads are refused until there is more room | [J316](bugs/J316.md) |
| A wait | A file that must be compared with counted ones comes by `PUT` to a node that can't hold it. No room is made for it, as it is for `send` | [J450](bugs/J450.md) |
| A needless halt | In a cluster that can serve without workers, such as one of three nodes, a lagging control node and one with an old disk can restart without the third, so that a restore is needed. After a power cut, a restore can ask for `--without` though every disk is sound | [J4](bugs/J4.md), [J26](bugs/J26.md) |
| A false alarm | A sound node was once reported on a busy machine | [K3](bugs/K3.md) |
| A false alarm | A node that is being stopped logs a traceback for a request that it has cancelled. It was seen once, and has no test | [fault-runs](fault-runs.md#the-recorded-check-of-release-090) |
| A crash | A simulation once crashed in a library. That could not be repeated, so it has no test | [J25](bugs/J25.md) |
| Slowness | The coordinator is nearly saturated at 2,000 simulated nodes | [J19](bugs/J19.md) |
| Slowness | A close straight after a day's backlog takes 22 s. Small late files cause far larger writes. With 300 live taps and one-core control nodes, `--so-far` was over a minute old, and the close took 42 s | [large-site](large-site.md), [thousand-machines](thousand-machines.md), [J28](bugs/J28.md), [J31](bugs/J31.md) |
| Slowness | `hunt` took 29 s on a full day without earlier days. A node that turns slow just as a close begins can make it take 25 s | [hunt-speed](hunt-speed.md), [slow-nodes](slow-nodes.md) |
