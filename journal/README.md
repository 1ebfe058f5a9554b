# Journal

There is one file for each key decision. It gives the problem, the options with their numbers, what failed, and why we chose as we did.
Its figures and file names are those of the moment, and [docs/benchmarks.md](../docs/benchmarks.md) has the current figures.
The testers, reviewers and developers that it names were language models.

| File | The decision, and what it gained |
| --- | --- |
| [addition](addition.md) | Sorted cells are added by a tree of two-way merges in C, which is 3.3 to 4.6 times as fast as NumPy |
| [additions](additions.md) | A round stores its new cells beside the tiles, so a late file of 2,000 packets writes 88 kB and not 119 MB |
| [address-lists](address-lists.md) | A list's columns are decided from all its rows, and a line with two meanings is refused. Masks are no longer misread, and a million entries take a tenth of the time and memory |
| [associative-array](associative-array.md) | Python's arrays are lazy, and stream in key order, so algebra works on a day that doesn't fit in memory |
| [bad-disks](bad-disks.md) | A disk call that lasts 10 s takes its node down, and every byte is claimed before it is written |
| [band-pages](band-pages.md) | Each lead stores its band's pages and shows their copies, so the coordinator handles no tile |
| [band-weights](band-weights.md) | An IPv6 cell weighs four when a round is shared out. The busiest team went from about twice the mean CPU to 1.4 times |
| [backlog](backlog.md) | Nodes idled because a backlog was placed all at once. Now they are busy, and shards bypass the page cache. It has a node's roofline, and why the adding is not put off |
| [baseline](baseline.md) | Commit `fd20fd8`, the first that published a checked day, is what later figures are compared with |
| [bottlenecks](bottlenecks.md) | The limits that we met on separate machines up to release 0.4.0, in order, and what removing each one gained |
| [build-speed](build-speed.md) | Four passes over `build`'s speed. It reached about twice the Graph Challenge's method, and decompression keeps three times out of reach |
| [bytes-and-services](bytes-and-services.md) | Bytes and services are two further matrices, which a cluster counts in a second pass, so that no upload or close waits for them |
| [large-catalogs](large-catalogs.md) | Checkpoints and backups are read in parts while the catalog changes, and a restore holds one day's receipts at a time |
| [guard-pages](guard-pages.md) | An offer costs the coordinator one page of the search for copies and merges, and a counted file is put together in one place |
| [passes-after-a-loss](passes-after-a-loss.md) | Only an operator makes a loss of bytes final, and the days take turns at passes in three queues |
| [capture-copies](capture-copies.md) | A capture was kept whole and in XOR stripes, which moved 30% fewer bytes than three copies. [redundancy](redundancy.md) has replaced it |
| [capture-faults](capture-faults.md) | Two more comparisons tell a cut capture from a damaged one. Of flipped lengths, 13 in 4,400 now pass, where 54 in 2,216 did |
| [capture-threads](capture-threads.md) | One capture is counted on several cores. A compressed stream then takes under 1.2 times its decompression, and other forms gain 3 to 4.5 times |
| [capture-walk](capture-walk.md) | Records are walked in C, at 7 ns a packet against Python's 384 |
| [catalog](catalog.md) | Every change to the catalog is one compare-and-swap, which fences an old coordinator alike in SQLite and etcd |
| [catalog-journal](catalog-journal.md) | The catalog's changes are copied to the nodes before any answer, so a restore replays them and decides nothing again |
| [caveats](caveats.md) | Each caveat in the documents of 0.5.0, and whether a fix has outdated it. One of them hid a bug |
| [client-failover](client-failover.md) | A client races a second node against a silent one, so a paused node costs it 0.26 s and not 5 |
| [close-time](close-time.md) | With separate taps, a close takes under half as long as in 0.4.0, and 7.8 s on 120 nodes with a full share. It has every series on separate machines, and the run on 959 that did not take a full day |
| [cold-start](cold-start.md) | Workers pace their joins. A cluster of 2,000 then formed in three runs of three, where it had formed in one |
| [console](console.md) | The console uses bearer tokens and pins each page to a version, so revocation needs no code of its own and a page never mixes versions |
| [console-digits](console-digits.md) | A table that is too wide stacks its rows and fields fit their text, since a broken or cut number reads as another |
| [control-majority](control-majority.md) | A majority of control nodes restarts the catalog after 15 s, so an outage that used to wait for an operator ends in 17 to 19 s |
| [control-plane](control-plane.md) | The coordinator works in short turns and sends only changes, so at 2,000 simulated nodes it no longer stalls for long enough to be replaced |
| [coordinator-at-full-size](coordinator-at-full-size.md) | Where the coordinator's time goes on 2,000 nodes, and the calls and syncs between a tap's start and its sign-off. No answer waits for a busy holder of the journal. The targets are missed |
| [coordinator-batches](coordinator-batches.md) | Commits are paced, and a bundle's appends share their blobs, leaves and offer. An append costs the coordinator under half of what it did before those batches. The targets are missed |
| [coordinator-work](coordinator-work.md) | The coordinator looks only at open days and changed reports, and has a matrix read before its captures go. Workers list and count the settled days, and busy nodes aren't called down |
| [counting-records](counting-records.md) | Every record of an acknowledged file counts. A whole file is turned away only on exact proof that it is a copy or a merge |
| [counts-times-and-names](counts-times-and-names.md) | Exported counts are signed, hours are whole times in UTC, and our own names give way to a user's. A reference cycle made a roll-up's memory grow |
| [coverage](coverage.md) | The receipts decide what is called complete. Readers are told of each stretch that a tap's files don't cover, judged by the pace of the files beside it |
| [full-spool](full-spool.md) | The recorder asks tcpdump for its count, and starts it again when no file has gained those packets. On a full disk the latest acknowledged file goes |
| [positive-proof](positive-proof.md) | Claims are posted among the files, a stopped watcher's folders are listed in its place, and each of a tap's ledgers must sign a day off |
| [cost-of-rules](cost-of-rules.md) | The rules that ended 0.6.0's losses add no cost to a close or a backlog that shows above the noise |
| [crowds](crowds.md) | Uploads reach the coordinator in batches, with their pieces packed, so it takes a full day from 954 stand-in senders in a minute where it managed 22 files a second. Bundles cut a tiny file from 36 ms to 7 |
| [doubtful-records](doubtful-records.md) | A record waits for the next header, and its own checksums settle a doubt. `build` takes about a fifth more CPU |
| [drill](drill.md) | `drill`, `packets` and windows run as jobs beside the pieces, and pass large results through scratch on the nodes. Nodes plan and lead them, and add up `--tap`. No node takes over another's pieces |
| [earlier-figures](earlier-figures.md) | The benchmarks of releases up to 0.4.0, with the runs that failed, and those of 0.7.0 |
| [empty-answers](empty-answers.md) | An empty answer for a time that may lack packets ends with status 3, unless its output holds the caveats |
| [etcd-gate](etcd-gate.md) | A supervisor doubts etcd's disk at every start, since plain etcd lost a write in 4 of 5 trials with an old disk. [control-majority](control-majority.md) has replaced its rule for starting |
| [etcd-growth](etcd-growth.md) | etcd's files level off by themselves over a year's receipts, so they get no routine defragmenting |
| [events-and-effects](events-and-effects.md) | The coordinator's shared state is a pure machine that checks each event's assumptions, which closed two races between awaits |
| [known-issues](known-issues.md) | Every open fault of release 0.10.0, with the rare ones that the README leaves out |
| [lack-of-room](lack-of-room.md) | A cluster lacks room when its uploads have stopped and no odd machine is the cause. Then the shortest run of oldest days goes that makes room. A file that isn't acknowledged gets room only once it is shown to be new |
| [trials](trials.md) | Room is made only for a file that a node has read and judged as it would an upload |
| [evidence](evidence.md) | A blob is deleted, a capture expired and a version committed only on evidence of the present state. A full cluster with a fault waits for an operator |
| [export-formats](export-formats.md) | Cells that Matrix Market and GraphBLAS can't index go to a CSV file beside the matrix, so an export loses nothing |
| [export-speed](export-speed.md) | Addresses become text through tables and one native loop, at about 50 ns a cell against 2,500, and Parquet is written on threads |
| [false-catalogs](false-catalogs.md) | An empty catalog serves only once it is founded, one that may be old grants only its status and a restore, and two histories are joined by where they parted |
| [fault-checks](fault-checks.md) | The promises are checked by a model that shares no code with the product. It lists each bug that this found, with its cause |
| [changed-tests](changed-tests.md) | An independent review of each change to an existing test, with its verdict |
| [changed-tests-table](changed-tests-table.md) | The same for the tests that changed with the table. Seven had lost some of their reach, and have it again |
| [fault-runs](fault-runs.md) | Every run of those checks, with the ones that failed or were void |
| [release-check](release-check.md) | Before 0.10.0, earlier faults' scripts, an upgrade from 0.9.0, every released format and three ways to install showed no loss or wrong answer |
| [scripts-of-0.10.0](scripts-of-0.10.0.md) | Of 87 scripts that showed bugs of 0.10.0, 84 are right, eight of them as adapted copies |
| [figures-of-0.5.0](figures-of-0.5.0.md) | The verdict on each target of 0.5.0, its comparison with 0.4.0, and the runs that the benchmarks leave out |
| [figures-of-0.6.0](figures-of-0.6.0.md) | The benchmarks as 0.6.0 gave them: tiles, formats, live taps, drilling, skew, placement and 1,000 faults |
| [cost-of-0.6.0](cost-of-0.6.0.md) | Two comparisons with 0.5.0, from before the last fixes |
| [finding-copies](finding-copies.md) | Records named their first holders, and the roster named each leaver's successors, so repairs changed no record. [placement-groups](placement-groups.md) has replaced it |
| [format-7](format-7.md) | The design of one table of links, services, taps and hours, beside the unchanged links, and the plan to build it. A generated day takes 60 bytes a cell, and 50 without quiet minutes, where it took 66 |
| [reading-the-table](reading-the-table.md) | Scans turn the table's rows into links as they decode them, so every reader works on every column. `top` by bytes became a scan, at 26 ns a row |
| [sharing-scans](sharing-scans.md) | A tile's holders take its scans as they have room, and the decoder sifts rows. In a model of 214 workers that halves most questions, but `top` by bytes still scans the day |
| [first-answers](first-answers.md) | A close's first reader gets the manifest and top lists from the coordinator's memory, and a row over open links. A sweep gives way to a close as a whole, or not at all |
| [crowds-and-a-close](crowds-and-a-close.md) | Beside other readers, a wide question stands back for a close in every role, and waiting no longer counts as lateness. The gain is not measured at full size |
| [alerts](alerts.md) | Findings go to chat, mail and syslog through Apprise, each channel from a queue of its own. A flood at a live tap was told after 5 to 11 s |
| [table-at-scale](table-at-scale.md) | On 219 machines bytes come 4 to 6 s after a close, and 82 s after a backlog. The table's steps double the close straight after a backlog, and the hold costs the backlog a quarter |
| [table-leaves](table-leaves.md) | The walk notes ports, handshakes and minutes, and piles add four sums in one word |
| [one-pile](one-pile.md) | Both kinds of leaves come from one pile and two sorts, in smaller blocks, with Huffman frames of our own. What still stands between a packet and its floor |
| [thinning](thinning.md) | Quiet minutes go when the captures' time is up, and just before the captures do. Only their tiles are written again |
| [table-credits](table-credits.md) | When a beginning's credit moves, the next step stamps the equal packets of the file that moved it with the new tap |
| [table-loops](table-loops.md) | The table's block, which has each link once and a strip for each field, and the loops that sort, code and add rows |
| [table-rounds](table-rounds.md) | The table is added straight after the links, from the upload's leaves. In their own round it made a close's round half as long again |
| [table-steps](table-steps.md) | The table's steps stand still for a close, and nothing is merged in a backlog. A row costs the same at each level, so what counts is how often it is written |
| [full-size-close](full-size-close.md) | The close on 2,000 nodes and after a full day, beside its floor, before and after the work on it |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a full day, and of 2,000 nodes, beside its limit. A backlog is busy, a close waits, and slow machines make the tails |
| [found-by-reading](found-by-reading.md) | Reading the rewritten data path found eleven faults that its tests had missed, five of them in migrating days that had already lost something |
| [generator](generator.md) | A generated day's truth is a linear checksum and a few planted hosts, so 60 billion packets can be checked from a small report from each machine |
| [graphblas-and-d4m](graphblas-and-d4m.md) | We take ideas from GraphBLAS and D4M, test against the first and export to both, but run on neither |
| [guessed-framing](guessed-framing.md) | Where an IP header's place is a guess, it must show two of three signs. No address is now made up in 30,000 test frames |
| [hand-over](hand-over.md) | A decoder's state passes from piece to piece, so one compressed file is counted on many machines, for 0.4 ms a cut in gzip and 10 ms in zstd |
| [early-rounds](early-rounds.md) | A close's round starts with the last receipt, shows copies and lists receipts beside its leads, and gathers on twelve nodes of a team |
| [slow-taps-and-the-chain](slow-taps-and-the-chain.md) | A planned node keeps its shard, a slow tap races a node for its parity, and carries form two chains. A close's slowest upload takes a fifth less in slow motion |
| [upload-at-full-size](upload-at-full-size.md) | Two nodes share a stripe's parity, a piece is decoded while it arrives, and a shard that lags moves early. It has each stage of an upload on 459 machines and on 2,000 nodes |
| [slow-nodes](slow-nodes.md) | Each node times its CPU, disk and link, and work goes round one that is far behind its peers. A close beside one takes 3 to 5 s and not 7 to 10 |
| [stalling-offers](stalling-offers.md) | One offer deposed every coordinator in turn. Its judging now yields, and a deposed node bears with its successors |
| [gone-or-starved](gone-or-starved.md) | A standby takes over at once from a coordinator that is gone, a slow one hands over in seconds, and no abandoned lease holds up a sign-off |
| [waits-of-a-close](waits-of-a-close.md) | Tiles keep their owners and indexes through moves and stalls, and uploads give way to a backlog's rounds on all nodes. It lists what is left |
| [warm-rounds](warm-rounds.md) | A close gathers its slices where they were pushed, over open connections, and waits for no stalled gatherer or lead |
| [faults-at-the-peak](faults-at-the-peak.md) | A quicker takeover, and a round that shares out silent nodes' work. A lost zone still costs each tap most of its file again |
| [debts-of-a-close](debts-of-a-close.md) | Work that can wait stops amid its tasks for a close, and a round that a close inherits becomes its own. On 130 machines a close after a backlog takes 1.4 s more than a later one |
| [standing-back](standing-back.md) | Work that can wait pauses from a close's first signs, on a credit that leaves it half of the time |
| [light-rounds](light-rounds.md) | A small round's cells travel through the leads, in one call for each owner, and tiles that gain nothing aren't asked. Larger tiles gained little, and a round for each file lost |
| [recipes](recipes.md) | Our own decoders undo the entropy coding before a carry comes, so a file's nodes take turns only for copying and the walk |
| [hash-or-range](hash-or-range.md) | Matrices are cut into key ranges and not hashed. Hashing balances better, but ranges give exact top lists in milliseconds and not seconds |
| [host-and-hunt-speed](host-and-hunt-speed.md) | `host` sends one request to each node and spreads its load, which more than halved its time without changing where tiles lie |
| [hunt-blind](hunt-blind.md) | The first blind test of the new `hunt` failed, on services that move. After three corrections, a second found 46 of 50 incidents, with 1.5 findings on a quiet day. The design on the table found 29 of 30, with 0.2, but some of its details were wrong |
| [hunt-claims](hunt-claims.md) | `hunt` gives a direction only where it holds whoever called, lists the largest hosts when it has no baseline, and a console link pins that baseline |
| [hunt-history](hunt-history.md) | `hunt` judges each address against its own history, merges an incident's events, and learns from the earlier days what is common |
| [hunt-on-the-table](hunt-on-the-table.md) | `hunt` makes one profile of each day from the table, and sets a few quantities of each host and link against their history. It replaces the rules of the other entries |
| [hunt-scans](hunt-scans.md) | A hunt's profile is the same for any tiles, and one native sweep describes all its hosts. In a model of 214 workers a first hunt takes 27 s in place of 64 |
| [hunt-finished](hunt-finished.md) | `hunt` lists the same for any tiles, wins back 37 of the 45 cases that its redesign lost, and no longer lists 150 false findings a day just after an upgrade |
| [hunt-rules](hunt-rules.md) | Every threshold of `hunt` in release 0.7.0 |
| [hunt-speed](hunt-speed.md) | `hunt` reads a week in one native pass and keeps no profile, and a follower only glances at the newest hours |
| [hunt](hunt.md) | `hunt` judges every row of every hour on the nodes, so it finds scans far too small for a top list |
| [identity](identity.md) | A capture is identified by its packets, so a converted copy counts once and pieces can be counted apart. That costs 2 to 11 ns a packet |
| [layout](layout.md) | Where the source's lines are, and why there are 72,000 and not 63,000 |
| [analysis-layout](analysis-layout.md) | `analysis/` has a reader's half, a node's half and what both share. It also says why 0.10.0 has 93,000 lines and not 82,000 |
| [lifelike-sites](lifelike-sites.md) | `generate` has a second profile, of offices that reply and keep habits, whose routine imitates each incident |
| [like-with-like](like-with-like.md) | A `--from` or `--to` outside the selected days is refused, and the sides of a `diff` share no hour and are scaled to one length |
| [request-threads](request-threads.md) | A client's requests run on reused threads, which ended a livelock of `send` on 240 nodes. A child that is forked during a call raises |
| [rewritten-copies](rewritten-copies.md) | How 0.6.0 modelled `editcap` to know its copies. The next entry replaced that |
| [overlapping-files](overlapping-files.md) | Replaced. A run of packets that two of a tap's files had in common was a hole in the later receipt |
| [overload](overload.md) | A starved cluster kept changing its coordinator, whose queue of connections was full of callers that had gone. Nodes now drain that queue, and waits follow the recent silences |
| [file-spans](file-spans.md) | A file has one span, which its latest receipt replaces. Gaps and the note on more files than writers are both judged from those |
| [stray-times](stray-times.md) | A small run of hours apart from a file's largest is counted, and decides nothing |
| [waiting-strays](waiting-strays.md) | Letting stray times wait for an expired day lost packets and filled disks, so they are refused |
| [shared-packets](shared-packets.md) | Replaced, but for its samples of 64 packets. A file that resembled another was refused |
| [late-binding](late-binding.md) | A shard goes to the first node of its group that is ready, and small buffers let a walk stop the network. A slow tap's core and the nodes' still hold equal files above the target |
| [last-second](last-second.md) | The hour and the day share their new cells, teams are smaller, and workers keep their tiles. Answers come 0.7 to 1.0 s after the last acknowledgement on 36 machines, 1.2 to 1.8 s on 120, and 4 s with ten times the cells |
| [hunt-episodes](hunt-episodes.md) | An address may have several incidents in a day, and a follower tells them apart by their hours |
| [one-look-up](one-look-up.md) | A question looks each day up once, and its other sides, its panels and its link are derived from that |
| [list-grammar](list-grammar.md) | Lists are read by a grammar, and a table with two readings is refused with what to type. It replaces a reader that weighed headings and values |
| [lists](lists.md) | A list's columns are judged by every row and by whole headings, since guesses from a sample lost entries without a word |
| [one-way-links](one-way-links.md) | Standbys canvass the nodes, a node pings after a failed call, and a view's age runs from the node's own last echo |
| [late-calls](late-calls.md) | A call that changes something has a stamp, and the coordinator keeps its outcome, so one that a partition held up undoes nothing |
| [limits](limits.md) | A process closes its oldest connection without a token, and lets a token hold three times the memory that it leaves free, so no caller crowds out the rest |
| [live-appends](live-appends.md) | An open file is sent every three seconds, and its appends are compacted later. A packet no longer waits up to an hour on its tap |
| [live-on-eight-nodes](live-on-eight-nodes.md) | Appends cross the network less often, compaction yields to rounds, and rounds on a large live day read no kept tile. Eight nodes then keep `--so-far` fresh |
| [lost-captures](lost-captures.md) | `salvage` adds up the rest of a day that has lost a capture, and never publishes it. One lost file no longer costs the whole day |
| [merge-growth](merge-growth.md) | Every level of a round is cut into key ranges, so the largest task stays under 100 MB where one tree's reaches 4.4 GB |
| [migration-room](migration-room.md) | The migration deletes each old capture once its copy is journalled, and calls nothing lost that an unheard node may have |
| [node-cores](node-cores.md) | A node forks a process for each core, which made uploads to an 8-core node 2.5 times as fast |
| [node-memory](node-memory.md) | Large replies are sent from files, so 500 readers no longer take a node past its limit of memory |
| [old-disks](old-disks.md) | Labels are saved at each heartbeat with the nodes that are down, so a restore tells a lagging disk from an old one. A small cluster's restart waits for all its control nodes |
| [one-crash-report](one-crash-report.md) | A `crash` that the history check once reported repeats when its commands are starved of CPU, and is then its limit of 150 s |
| [one-key-space](one-key-space.md) | Both orientations and all address families share one key space, so there is one kind of task and a small period is one file |
| [outside-assumptions](outside-assumptions.md) | No process can read past ZFS's cache, aiohttp has no public hook for the door's two overrides, and two recorders' files are refused by name |
| [pieces](pieces.md) | The sender cuts a file into pieces and runs the upload itself, so no one node limits a file's speed or costs all of it by failing |
| [misses-close-and-upload](misses-close-and-upload.md) | Each target of the close and the upload that is still missed, with its best figure, its roofline, the attempts and the cause |
| [misses-questions-and-hunt](misses-questions-and-hunt.md) | Each target for questions, `hunt` and bytes, with its best figure, and what was tried or never measured |
| [machines](machines.md) | Copies are spread over machines, not only nodes. With two nodes on each of six machines, 12 of the 15 pairs of machines took data with them, and now none does |
| [spreading-room](spreading-room.md) | Copies that only keep machines apart take spare room, and give it back. An upgrade at 69% cost two of five days their captures, and now none |
| [placement-groups](placement-groups.md) | Records name slots of stored groups, and one loop moves data. No one clock, settings file or disk can now cause a deletion |
| [pushing-slices](pushing-slices.md) | Leaves are sent to their workers while uploads still run. With other savings, a close's round on 120 machines went from 2 s to under 1.5 |
| [question-tree](question-tree.md) | A reader asks one node, the teams' relays merge their scans' results, and a reply names what it had no room for |
| [quiet-nodes](quiet-nodes.md) | Everybody is told who missed the last heartbeat, so a close leaves a paused node without waiting until it is found down |
| [reading-by-the-old-rule](reading-by-the-old-rule.md) | A stored capture is read by the counting rule that took it, so its receipts hold |
| [reading](reading.md) | Every query is one kind of scan, run beside the tiles, so no reader has to hold a day |
| [rebuild-steps](rebuild-steps.md) | A coordinator that inherits a rebuild adds to a hidden draft, in steps that halve until one fits a term |
| [rebuild](rebuild.md) | Each node adds up its own leaves before a large round, so the reads follow the number of nodes and not of pieces. Pieces are counted where they lie, since moving one costs more. Copies pass over a node that lags. Evening out the pieces gained little, and slowed a backlog |
| [rebuild-against-peers](rebuild-against-peers.md) | A rebuild was 1.4 to 1.7 times as fast as Dask and 3.4 times as fast as Spark. The aim of twice Dask leaves too little beyond decompression |
| [cost-of-a-shard](cost-of-a-shard.md) | Storing a shard takes 3 ms, and the rest of its supposed 50 is counting, rounds and routine. No other TLS library clearly wins |
| [cpu-of-a-packet](cpu-of-a-packet.md) | A backlog starts no pass and makes no recipes ahead. Huge pages, another scheduler and another cipher gained too little |
| [even-backlog](even-backlog.md) | In a backlog, fuller disks get fewer shards, and fast machines get the pieces among them |
| [backlog-memory](backlog-memory.md) | A node's memory grew with the cluster, through idle connections. Those are limited, and early pieces and parity share one budget |
| [one-core-tap](one-core-tap.md) | Where a close's upload spent 3.5 s on separate machines, and what was taken off its path |
| [far-taps](far-taps.md) | At 80 ms and 0.5% loss an upload takes 1.2 times the floor. A far tap asks for BBR, and bears with an unlucky stream |
| [fast-taps](fast-taps.md) | A watcher cuts large appends while it sends others, and follows 2.7 million packets a second in one file, against 0.8 |
| [parity-while-sending](parity-while-sending.md) | A node makes parity from pieces that are still arriving, so a slow tap sends 1.1 times its file, against 1.3 to 1.5 |
| [redundancy](redundancy.md) | A capture is kept as four pieces and two parity shards, made by the sender or by idle nodes. It takes 1.64 times its size, against 2.3 |
| [restores-and-deleted-days](restores-and-deleted-days.md) | Markers and archives mended the miscounts of restores after deletions, case by case. [set-of-captures](set-of-captures.md) and [catalog-journal](catalog-journal.md) have replaced them |
| [retries](retries.md) | One attempt's result is taken and nothing is added in place. Retries then give no wrong cell, where adding in place gave 12 million |
| [set-of-captures](set-of-captures.md) | One rule makes a day a function of its captures, which ends the kind of bug that was about 24 of our first 38. It also says how format 1 is migrated |
| [simulation](simulation.md) | Whole nodes run on virtual time under seeded faults, so a rare schedule costs about a second and can be replayed |
| [silence-across-terms](silence-across-terms.md) | The catalog adds up a node's silence, in seconds in which most nodes were heard, so a dead node's copies are made again though no coordinator lasts |
| [skew](skew.md) | Ranges are cut from samples in each round. Under a late scanner the busiest machine has 1.9 times the mean input and the largest task 2.3, against 53 times when partitioned by source |
| [stand-ins](stand-ins.md) | A silent leaf is made again beside its round, and steps halve when terms are short |
| [systemd](systemd.md) | Following the guide under a real systemd led to `Type=notify`, so a node that can't start no longer shows as running |
| [tap-setup](tap-setup.md) | One command starts tcpdump with locks, names that never repeat and a filter for its own uploads, with or without systemd |
| [sign-off-after-deletion](sign-off-after-deletion.md) | A deleted day counts the files that it took from each tap, and a watcher signs it off once it has sent as many again |
| [archive](archive.md) | A client copies whole blobs to a folder or a bucket, and the run that has just read a day back is what lets it expire |
| [archive-home](archive-home.md) | Days expire only into one archive, which the operator names and the cluster knows by id and place |
| [retractions](retractions.md) | A retracted file goes by adding its day up again, and the word on it outlasts the day's lives |
| [many-disks](many-disks.md) | A machine with several disks is one service, with a node for each and one for the catalog |
| [archive-lives](archive-lives.md) | Readers get the life of a day that the operator's word or its files single out, and are otherwise refused |
| [reading-through](reading-through.md) | Nodes read expired days from the home archive, and the `archive` run thins and deletes them there by one policy |
| [one-call](one-call.md) | A node answers a question by running its command in a confined process, with a pass in place of the token |
| [archive-taps](archive-taps.md) | An archive keeps the dated word on each tap, and a new site takes the latest |
| [delete-says-why](delete-says-why.md) | A deletion for room is an expiry, and only `--wrong` sets a day aside in an archive |
| [expired-days](expired-days.md) | An expiry keeps the day's record, and one join brings that and an entry together. One rule says which entries stand |
| [machine-keys](machine-keys.md) | Each machine has a key with its role, and the coordinator signs what workers pass on, so a stolen worker is no admin and can be shut out |
| [signed-commits](signed-commits.md) | A claim of a lost commit needs the coordinator's signature, and a relayed report its own node's seal |
| [moving-on](moving-on.md) | A tap has reached the day of a file's last packet, if that time had come when the file was written |
| [debts](debts.md) | Each copy of a capture that a watcher sees is owed until as much is acknowledged |
| [stopped-taps](stopped-taps.md) | A publication notes its unlisted taps, so the next day can name one that has stopped without reading anything |
| [mirrors](mirrors.md) | A mirror is counted inside one tunnel header, by its operator's word, and each receipt records that |
| [tap-ledger](tap-ledger.md) | A tap has one ledger, one record for a file and one pure decision, so no watcher guesses whose notes to inherit |
| [tap-rules](tap-rules.md) | A tap removes a file only on the cluster's fresh word, reads only what a writer has got past, and lets any doubtful file hold a sign-off |
| [teams](teams.md) | Each worker gathers the leaves of one team, which halved the busiest worker's peers at 1,000 nodes |
| [thresholds](thresholds.md) | The timeouts, shares and other inner thresholds of release 0.7.0, which the manual leaves out |
| [tile-codec](tile-codec.md) | Each word of a key is stored as one tagged value, which makes IPv4 tiles 14 to 23% smaller than the best Parquet on skewed traffic |
| [tile-copies](tile-copies.md) | A tile's other holders were sent only its new cells, which showed no gain in close time. [additions](additions.md) has replaced it |
| [tile-index](tile-index.md) | A round looks its new cells up in a packed index and reads no tile, so a close at 50 million cells a core takes under a second |
| [tls](tls.md) | Every node issues its own certificate, so joining is one command and renewal needs no operator. The price is that one machine can pose as any other, so only `cluster up` still does this |
| [unknown-answers](unknown-answers.md) | A copy that can't be read holds its node's drain, and a recount names its obstacle, so neither passes for a loss or for nothing |
| [who-counts](who-counts.md) | A copy of the journal counts only on a node that the journal names, and only folders with equal restarts start etcd together |
| [writers-by-time](writers-by-time.md) | Files that cover the same time are different writers'. Each one's latest file is kept and each is waited for, and names are no longer read |
| [what-a-watcher-believes](what-a-watcher-believes.md) | Only the reading that was sent is believed, a filler names no file, and each start joins the debts of all notes |
| [watchers-notes](watchers-notes.md) | A watcher's holds outlast a new authority, a shared home and damage, and a stopped pipe is acknowledged |
| [watching-tcpdump](watching-tcpdump.md) | A read lease from the kernel shows that a file is closed, so the watcher never removes one that is still being written |
| [window-order](window-order.md) | Windows merge a tap's overlapping files by time, in slices, and their jobs are sized by bytes, which took an IPv6 block from 562 to 205 MiB |
| [cost-of-0.8](cost-of-0.8.md) | The fixes of 0.8.0 cost ordinary work no time that shows. It also has a backlog on 240 starved nodes |
| [cost-of-0.9](cost-of-0.9.md) | The same for the fixes up to 0.9.0, whose times are within the runs' own spread |
| [weakened-promises](weakened-promises.md) | What became of each caveat and weakened promise of 0.7.0 that has been gone through |
| [large-site](large-site.md) | 300 live taps on 256 cores are counted right, 17 s late at the 99th percentile, since their appends queue at the coordinator. Release 0.7.0 also held 20 billion cells and 30 months of days |
| [rotation-stalls](rotation-stalls.md) | The files of a rotation are asked about together before their removal. It also has where the large site's ages and close went |
| [two-thousand-nodes](two-thousand-nodes.md) | A gatherer's hours stay together in a long round. Balancing them by a few samples had multiplied the calls |
| [many-leaves](many-leaves.md) | A round of many small leaves is a long one, and senders keep their places in the queue for leases |
| [thousand-machines](thousand-machines.md) | What separate machines showed of the close, the backlog, faults and questions |
| [ci-time](ci-time.md) | Simulations run beside the other tests, and the longest tests start first |
| [flaky-tests](flaky-tests.md) | Why tests failed by chance, and how pauses of single processes were used to find more |
| [unreadable-paths](unreadable-paths.md) | Our own questions about paths raise when they can't tell, and CI runs the quick tests on the newest Python, where they found two more faults |
| [empty-disks](empty-disks.md) | An empty folder replaces a known disk only on the operator's word, which lies on that disk and holds once. It also has why `health` was briefly ok after a replacement |
| [readers-and-uploads](readers-and-uploads.md) | Readers ask for less, get pages and share half of the coordinator's time, so 30 of them delay an upload by 0.2 s and not 42 |
| [stated-drops](stated-drops.md) | Drops that captures state become a caveat, told once and as a bound. It also has the notes on offloading and on fragmented tunnels |
| [following-the-manual](following-the-manual.md) | A model set up a site from the manual alone. Every count was right, and seven gaps in the pages were mended |
