# Keep one writer, and make the batch its unit

## The problem

In release 0.9.0 each upload cost the coordinator two requests, a task of its own, a judgement and often a commit: about 3 ms, so 330 appends or 300 files a second filled its core.
The large site has 300 taps of 16 threads, which make 1,600 appends a second. The target is half a core for those, or for 600 files a second, with rounds and audits on. That leaves 310 µs for an append, and 830 for a file.

**Both targets are missed.** See [the batches](#a-bundles-appends-as-one-batch), and what is left after them.

## The rig

`python -m bench.coordinator DIR appends` (or `files`) runs three real control nodes, with TLS, etcd and syncs, and 64 real workers in four processes. Uploads are made up, but each piece names the leaves of one small real capture. Counts and fingerprints add up, so real rounds add those leaves, check them and publish, and the publication must have just the acknowledged packets. Audits list the made-up blobs as if they were there.

Stand-ins that answer with sizes, as in `bench.control_plane`, were not used, since they must be taught each change of the rounds. The price is that leaves have eight cells, so planning costs less than it would, and that nothing is received, stored or counted.

## What each change gained

All are single runs of 20 or 30 s, on five cores of a machine whose load was between 20 and 90 on 32. A fixed loop's CPU time varied twofold within a run, so differences below that are not shown by these figures. "Each" is all the coordinator's CPU, divided by the uploads.

| Code, each with those above it | 200 appends a second: core; µs each | 1,600 offered: taken a second; µs each | Files |
| --- | --- | --- | --- |
| The start, without comparisons of overlaps | 0.66; 3,255. It made 67 commits a second | 350; 2,140 | 146 a second on 0.76 of a core, 5,176 µs each |
| Paced commits and batches | **0.32; 1,616.** It made 10 | | |
| Offers judged as a batch | 0.35; 1,740, which is no gain at this rate | 560; 1,317, with the pace | |
| Standing placements, and less work in judging | | 974; 998. Again: 834; 1,073 | |
| All, with one group's nodes compared for a stripe. The rounds now add the table too | 0.32; 1,598 | 635; 1,260 while profiled. Then 899; 898, and 902; 896 | 350 a second on 0.52, 1,492 µs each, but see below |

The run that was to show standing placements by themselves failed through a fault of the rig, and wasn't repeated.
In the last three runs at full load the rounds fell behind, so "each" leaves out some of their work. With the publication and the warming up, an append took 1,050 and 984 µs, and 25,000 were waiting for a round. The files' publication took another 12.7 s of CPU, so a file costs about **2.5 ms** in all. The workers' four cores were part of that limit.
The fixed loop took about 0.6 µs in those runs, and 0.34 at best. So a quiet machine may take 1,600 appends on about one core (projected), which is twice the target.

| Change | How it was judged alone |
| --- | --- |
| Fewer heartbeats: from two a second at 500 nodes to one at 1,000 | It halves their cost by construction. Not measured |
| Collectors | Eight peers in place of 63 at 2,000 nodes. Only simulated, with three teams |
| A bundle's blobs are written out together, and then synced | 16 blobs of 150 kB on ext4, median of 15: 16.3 ms one by one, 10.9 with the syncs last, **5.5** with `posix_fadvise` before them, and 6.9 on 16 threads. The number of `fsync` calls is the same, but the later ones find little to do |

## The decisions

**The pace goes by the number of taps that are sending** (`control/state/pace.py`). An allowance of commits a second would make one sender that works in turn wait for its own last commit. A pause that follows the rate of offers would halve a sender of tiny files, whose eight bundles make 1,000 offers a second. Up to 50 taps nothing is held back, so the brief's site and its close are as they were. At 300 an append waits 0.3 to 0.4 s, where it waited 0.1.

**Collectors join the relays' batches,** and not the nodes' calls. Otherwise each would have 250 peers, and in a backlog over a thousand open requests. They are named only while there are many calls, and a relay whose collector fails goes straight to the coordinator.

**The tap keeps the standing placement,** as the ticket and the targets of its last lease. A node's several processes would each have needed their own. The node that takes the bundle guards against these traps:

| Trap | Guard |
| --- | --- |
| An id of the old lease's epoch is born aborted | Ids get the epoch of the node's last heartbeat, and it reports them while it works |
| That epoch says that the writer knew the present placement | The targets must be at home, in service, sound and solid in that same heartbeat's view |
| The request may be older than a deletion | It counts as begun at the lease's epoch, so any deletion since refuses it |
| `--mirror` or the token has changed | The coordinator checks both at each offer |

An append has no lease, so it holds up no sign-off. Its watcher signs off only after its acknowledgements, and for any other sender the next append would have been late anyway. Whole files keep their leases.

**A batch's offers are judged in one task,** one by one and each with all its checks, and then wait once for the journal. A day's record is encoded once for each commit. It was encoded twice for each offer, and it grows with the taps that have signed.

## What no longer grows

`tests/simulation/test_growth.py` counts the lines that run and the bytes that are encoded for one append, file, lease and sign-off, beside 10 taps and beside 1,000, with as many tokens, leases and days, on 12 nodes and on 60. These grew:

- The check of an offer's token went through all tokens.
- A sign-off went through all kept decisions twice, and through all leases, and encoded all earlier sign-offs.
- A large file's lease counted the ring's machines.
- An append was held against each earlier append of its file, and the compactor went through every append that was left, every two seconds.

A sign-off still copies its day's two tuples of taps, in C. One whose tap has a silent lease reads all nodes' reports.

**A whole file of an unlisted tap is still compared with every file of its time.** One mark now clears most pairs before a file's receipts are gathered. A mark is also given up as soon as it can't be the best one to seek. In `bench.admission`, beside 300 taps and 200 long files, that took a judgement from 56 ms to 37 on the busy machine; an earlier run on a quieter one had 27 before both. An index of marks would need all 64 of each receipt, which doubles its memory: with only the lowest eight, one in 256 equal files and nearly all larger ones remain. The readings beside much larger files would stay in any case. To list the taps ends all of it.

## A bundle's appends as one batch

With the steps above, a profile of 300 taps gave offers 45% of the coordinator's time, and rounds, lists and the table about 25%. The rest was requests and etcd. No function had over 5%.
Reading the code found two costs that short runs can't show. Each listing of compactions wrote again every receipt since the oldest run began, which is about 1 GB every 15 s at the large site (projected). And each audit went through all kept receipts.

| Option | Verdict |
| --- | --- |
| One receipt number for a bundle | Not built. Each append goes on with its own file, so copies, retractions, restores, compaction and every reader of receipts would need to expand it. The coordinator would still check sixteen parents, and keep sixteen samples |
| A summed leaf beside each member's own | Not built. It doubles the leaves' bytes, and both lie on one node, so a loss needs a recount anyway |
| **Members keep their receipts, and share all else** | Built: one stored blob, one summed leaf of each kind and hour, and one offer. A batch has 5 files on the disks, where it had 80 |
| Judges on other cores | Not built. Offers are now about a fifth of the time, so they alone would not halve it |

**The short way decides nothing new.** `plan/appending.py` takes an append only where `judge` would give the same receipt, and leaves any other to it. A test runs both on the same bundles.
**A sum is used only whole.** If one member is a repeat, is retracted, or falls beyond a step's end, the others are counted again. That is the path of a lost leaf, so it needed no rule.

| For the lists | Verdict |
| --- | --- |
| List compactions more rarely | The bytes fall, but one round then writes 600 MB (projected), and `--so-far` waits for it |
| Cut all runs at the same numbers | All compactions come at once, and finished ones wait for the slowest |
| **Amend a long list** | Built. A list is written again only when 256 of its receipts are left. The price is that each reader must apply amendments, and one that didn't was found by an independent test |

### Measured

All runs had four cores of a machine whose load was 50 to 170, with a soak beside them. The fixed loop took 0.6 to 1.0 µs, against 0.34 on a quiet machine. The workers and etcd filled their three cores, so **1,600 a second was never reached.**

| `bench.coordinator DIR appends --seconds 20 --nodes 33`, in turn | Taken a second | Core | µs each, with the warming up and the publication |
| --- | --- | --- | --- |
| Before | 854; 410; 1,055 | 0.89; 0.40; 0.86 | 1,078; 1,274; 928 |
| With batches | No figure; 1,194; 1,195 | 0.46; 0.54 | **496; 472** |

The first run with batches ended through a fault of the rig, which didn't allow for a starved worker. Those runs end before any compaction.
One run of 430 s had 130 taps, with compaction at its steady rate: 651 a second on 0.52 of a core, **794 µs each,** 1,061 MiB at the end, and the right total. It fell behind in its last two minutes, when the machine's load tripled. It came before the two mendings below.
If CPU time scales with the fixed loop, those are 200 and 300 µs on a quiet machine (projected), against a target of 310.

| Step, with files of 60 s | µs each |
| --- | --- |
| The start, with files of 300 s | 1,190 |
| Shared blobs, summed leaves and one offer | 724 |
| Amended lists, audits of the changes only, cheaper checks of a compaction, and table steps that pass over no old receipt | 584 |

Those are single profiled runs, and the changes of the last row were not measured apart. In one process, at a loop of 0.83 µs, an append takes 13 µs to decode, 50 to judge and record, and 80 for coverage.

Three faults showed only under load or with real watchers:

- A relay that took over 0.5 s was doubled by another, and a paced offer nearly takes that. The repeat then cost more than the first try, since its marks were known. The patience now grows with the pace, and a repeat is recognised first. This was read from a profile, and its gain wasn't measured.
- A queued compaction's appends were gone through every two seconds, so a queue made itself longer.
- A watcher confirmed its 16 closed files one after another, each waiting for a commit. They now go in one bundle.

**Files are not improved.** One run at 200 a second took 2.8 ms each, with the publication, at a loop of 0.85 µs. Placing took 15%, offers 17%, audits 13% and rounds about a quarter. Two small savings in rounds and audits came after it, and were not measured.

**A soak** of 45 minutes had three nodes and three real watchers of 16 threads, with 41,125 uploads. Every tile was right, and the close took 2.0 s.

| Minute | 10 | 20 | 30 | 40 | 45 |
| --- | --- | --- | --- | --- | --- |
| The coordinator's MiB, without mapped files | 201 | 205 | 225 | 234 | 237 |
| The other nodes' | 152; 156 | 204; 173 | 208; 183 | 218; 207 | 218; 208 |
| The largest watcher's | 127 | 125 | 131 | 145 | 142 |

So memory grew by about 1 MiB a minute after the first ten, while the day grew to 3 million cells. **That it levels off is not shown.** A packet's age was 4.6 s, and 25 s at the 99th percentile, on two cores that the runs above shared. The worst minutes were those of the fault runs, and in most others no packet was over 8 s old. A run of 30 s with the cores to itself gave 5.7 s.

## What is left, in order of gain

1. **Memory.** A member takes 5.4 kB until its file is compacted, of which its sample is a quarter. The large site holds about 2 GB so (projected). A compacted append now keeps only what audits need.
2. **Each append keeps its number,** so a whole day of the large site has 138 million. The ledger's list then takes 1.1 GB, and a client that lists the receipts expands them all (projected).
3. **Coverage** is now the largest single cost, at about an eighth. It also copies each tap's lists of files at each round, which grows through the day.
4. **Whole files.** A node could place later stripes itself, and the coordinator could pass a file's leaves on without unpacking them.
5. **A file's beginning** is no member of a batch, so 4,800 files that rotate together cost as many single offers.

Not run: anything over 36 real nodes, and real packets at these rates.

## Changed tests

| Test | Change |
| --- | --- |
| `test_a_crowd_has_at_most_two_hundred_offers_before_the_next_heartbeat` | It counted the calls inside `Coordinator.answer`, which offers no longer pass one by one. It now stages a record of a ninetieth of a commit for each offer, and counts those that aren't committed, with the same limit. The product's bound is now in bytes, so more than 200 small offers may wait. It first failed with 208, and the product's bound was lowered |
| `test_a_snapshot_with_two_copies_can_change_the_shares…` | It reads what a real `Commits` has staged, in place of a stand-in's. The assertions are the same |
| `Live.append` in `tests/faults/live.py` | Seven in ten appends first go in a bundle, beside a repeat of the one before. The choice has a generator of its own, so the files and the judge are unchanged |
| `tests/simulation/test_batches.py` | A batch's plain appends are one step, so a fault now strikes before it, after it, or between it and the other offers. Its one call is `AdmitAppends` |
| `test_captures_expire_during_a_long_move` | It waits 150 s for its move to begin, and not 60. A journal blob is first read for 68 s at its rate, so it passed by a second. It now also asserts that the move is still under way at the end |
| `test_small_files_take_one_request_each…` | It finds the node by the standing placement's targets |

## The tests, with their guards taken out

The tests of batches had never been seen to fail. So the code was broken in 37 ways, one at a time, and the tests of each guard were run. Each test function failed for at least one of them, but six guards could go unnoticed. The tests of collectors and of the pace were not tried.

| Guard | Why its test passed without it | Now |
| --- | --- | --- |
| The short way checks the parent, stray times and forks | The drawn files had no gap or fork, and no stray time that only this check stops | `test_an_odd_append_is_left_to_the_long_way` |
| It leaves out a retracted file | By then the parent had gone too | A test sends while the retraction waits for its round |
| A lost sum gets a stand-in, or else is done without | Each way hid the loss of the other | The test takes each way alone |

A new test also holds that a batch which was given up on is not taken. Two checks do that, and it fails only without both. The patience for a paced offer has no test, since it only saves work.

## On a quiet machine, before the batches

`python -m bench.coordinator DIR appends` ran three times for each of `ff3a2ff3` and `1a3eabaf`, in turn, on 32 cores with a limit of 110 s a run. Before, it took 337 and 243 appends a second, at 1.5 and 1.9 ms each, and the third run crashed.
Now it took 768 on 0.84 of a core, at 1.1 ms each, in a run of 108 s. The other two runs reached the limit, and gave no figure. The totals of all finished runs were right.

## On a quiet machine, with the batches

One run of `ed4e6a52` offered 1,600 appends a second for 60 s, on 32 cores with no other work. It took 1,425 a second on 0.65 of a core, at 455 µs each, and the total was right. The slowest 1% waited 5.3 s.
It got dearer as it went: 1,628 on 0.44 of a core in the first ten seconds, and 1,310 on 0.76 in the last, while its memory grew from 410 to 775 MiB. Nothing is compacted so early. The next section traces that.

## What grew with a day's appends

`bench.coordinator DIR appends --nodes 33` was profiled with py-spy for four minutes, and the garbage collector was timed by its callbacks. The machine's load was 60 to 200 on 32 cores, and the fixed loop took about 0.65 µs.

| What grew | Why | Change | Its share of the coordinator's time, before and after |
| --- | --- | --- | --- |
| The collector | Each full pass goes through the day's lists and tables of receipts. One took 0.03 s at first and 0.22 s after four minutes, and came every 3 s | Control nodes collect after 20,000 new objects, and not 700 | 13%; 5% |
| The compactor's looks | It went through all of a file's appends at every sixteenth | It looks again when the run may be full, or has stood still | 11%; 1% |
| The journal's checkpoints | Receipts leave the catalog at each round, so the batches outgrew it every few seconds, and all of it was read from etcd again | Bytes call for one a minute. A restore may read a minute's batches more | 3 to 4%; 1.5%, for parsing etcd's pages |

Those profiles had 300 taps, and rounds that were 10 to 20 s behind for lack of cores. With 200 taps the rig keeps up, at 1,066 appends a second. These runs had 180 s, and all their totals were right:

| Code | µs for each append |
| --- | --- |
| Before, in turn with the next | 532; 536; 529 |
| All three changes | **484; 497; 452** |
| All but the collector's; the compactor's; the journal's | 479; 501; 511 |

So together they gain **about a tenth,** which is less than the profiles promised, and the target of 310 is missed. What each gains alone is within the noise of these runs. An append still got dearer, from about 0.46 to 0.56 of a core, as compaction began.
What is left is flat. Coverage has 16%, since each round works out each open file's gaps and crowds again. Offers have 16%, commits 5%, and rounds and audits 4 to 5% each.

**Memory is no leak.** It grows by about 5 kB for each append until its file is compacted, so it should level off after one rotation. No run at this rate was long enough to show that. Each receipt's number still takes eight bytes for the whole day.
Nothing that grows was found by reading a reader's `--so-far`, apart from the manifest's names of lists. It and the standbys were not profiled.

**Files are not improved:** 2.8 ms each at 150 a second, against a target of 0.83. The table's steps have 15% of that, unpacking pieces 10%, placing 8% and offers 8%.

## What real watchers showed

The rig's appends have 150 kB. Four real watchers at the large site's rate sent 340 kB for each thread, or 5.5 MB for a tap, and a bundle held 5 MiB. So four in five were split.
Worse, an append of 1 MiB went alone, and a thread has that after a wait of 9 s. Single offers cost several times as much, so 300 taps that had once waited so long would probably never have caught up. That was reasoned, and not run.
A bundle now takes appends of up to 4 MiB, and 12 MiB in all, which moves that edge to a wait of 37 s. A watcher that is catching up may hold four times as much memory for it.

`bench.large_site` was then rehearsed on loopback, with nine nodes and 16 taps of 16 threads, for 420 s. All its 67 million packets were right. The age was 8.6 s at the 99th percentile, on seven busy cores.

- **The close took 19 s.** For ten of those the watchers sent nothing. A profile of a smaller run found one reading every process's descriptors, which it does once for each new open file, and the machine was crowded. That is not mended.
- An earlier try never closed. Its writers closed the next day's files of one packet after ten seconds, and those could then all be one writer's. They now stay open.

The rehearsal had too few taps to show the queue of commits that [the real run](large-site.md) met. The rig had shown only 4 to 6 commits a second with 300 taps, and we put that down to the crowded machine.

## An hour's soak

`bench.live local --nodes 3 --taps 3 --threads 16 --rate 15000 --cells 6e6` ran on three shared cores. The day began with 6 million cells, so that its tiles were full from the start. Each figure is the median of ten minutes, in MiB without mapped files.

| Minutes up to | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| The hour: the largest node | 353 | 362 | 366 | 368 | 373 | 375 |
| The second | 314 | 318 | 319 | 322 | 324 | 325 |
| The third | 257 | 260 | 267 | 270 | 282 | 283 |
| The largest watcher | 99 | 114 | 125 | 128 | 123 | 129 |
| A second run, of 37 minutes: the largest node | 374 | 386 | 389 | 392 | | |
| The second | 265 | 273 | 279 | 282 | | |
| The third | 196 | 208 | 221 | 223 | | |
| The largest watcher | 90 | 114 | 124 | 121 | | |

**The hour has its memory series, but its answers were not checked.** The day was published by itself an hour after its first file, 14 s before the writers ended, as `publish_after_s` says. The rig held that version against the whole truth, found it about 16 s of packets short, and removed the cluster. The rig now puts that publication off.
There was time to repeat only 37 minutes. In those, every tile was right, with 40 million packets in 9.7 million cells. The close took 1.6 s. The age was 6.3 s at the 99th percentile, and 20 s at worst, in the first minute.

**The watchers levelled off, and the nodes did not quite.** Those still grew by 0.2 to 0.5 MiB a minute in the hour. Only 30 to 40 MiB of a node was in use from `malloc`, and that rose by at most 5. Most of the rest is [freed buffers](backlog-memory.md), which a node keeps until it has 640 MiB.
Its Python objects grew by 2,000 a minute, and by 5,000 on the largest node, which is a few hundred kB. In an earlier run we counted every object, at two moments 13 minutes apart. On the plain nodes the new ones were parsed indexes of tiles, whose cache holds at most 512, or about 36 MB. The coordinator also keeps a receipt for each file.
So we found no leak, and nothing was changed. That the nodes level off once that cache is full is projected, and not shown.
