# Checking the promises while nodes fail

Totals can be right while a matrix is wrong, and a test that shares the product's code shares its mistakes. So `tests/faults/`
was written apart from the product, mostly before it ran, from the design alone. `tests/faults/promises.md` maps each promise to its check.
[fault-runs.md](fault-runs.md) is the diary of every run, failed ones included.

## Bugs that the checks found

Those in bold gave a wrong answer, or lost or endangered data.

### Since captures became segments, and the catalog got a journal

| | What happened | Why |
| --- | --- | --- |
| 39 | Blobs of failed uploads outlived the deletion of every day by minutes | Every upload had a lease of five minutes, which each new coordinator began again, though only a sender with a bookmark can resume. A repeated call also opened a second one. Leases now last 30 s, or 120 s with a bookmark |
| 40 | **With all three control disks emptied, the new catalog acknowledged five uploads, and said that a published day had no captures** | It knew no worker that could tell it of the loss, and served for the second until one joined. A new catalog now waits to hear from running nodes |
| 41 | Rounds failed with a `KeyError` while a node was down | Leaves were gathered on the seat of a node outside the round. Retries hid it from every answer, so a traceback in a log now fails a run |
| 42 | **After one old control disk in a site's outage, a reader got an older publication than before** | A majority of control nodes goes on without the rest, and the workers that would have noticed were still off |
| 43 | **A restore dropped 39 acknowledged sign-offs** | They were given during bug 42, and the merge kept only the longer history's |
| 44 | With seven of nine nodes down, a change counted as journalled on two | The journal was saved like a tile, which may have fewer copies since it can be made again. Seen in the history of bug 42 |
| 45 | The simulation ran out of memory | Every blob that a node received took a buffer of 1 MiB, however small it was, and many stayed until the next collection of cycles. A small blob now gets a small buffer |
| 46 | **A salvage replaced a sound snapshot with one that lacked a lost capture, whose packets were then nowhere** | A round had failed to read that snapshot while its nodes were away, so the next started afresh, after they had returned. Such a snapshot is now committed only if an audit finds the old one lost |
| 47 | Nodes logged tracebacks at a peak | A reply was begun on a connection that had just lost its socket, and a carry's remaking failed after its callers had gone. Neither reached an answer |

### Up to 0.4.0

| | What happened | Why |
| --- | --- | --- |
| 1 | Rebuilding a day waited for ever if one of its captures began the day before | Recounted leaves were saved under one day's folder and named under the other's |
| 2 | After a restore, an expired capture was "kept" in its second day, with no copy | Only the catalog had recorded the expiry for that day |
| 3 | `verify --deep` called a healthy capture lost | A re-send replaced its copies while the command held the old receipt |
| 4 | A day that kept getting late files never let a capture go | Age was counted from the newest version |
| 5 | **After a drain, losing one zone would have lost an acknowledged capture**, while status showed no missing copy | Heirs were chosen without the zone rule |
| 6 | The fix for 4 stopped old versions from expiring: 88 MB of blobs and 134 MB of etcd in 280 s | Pruning waited for an audit of a day that never stood still |
| 7 | `drain` returned while a capture had only two other copies | A draining node still took uploads sent straight to it |
| 8 | After a restore, a day waited for ever for a capture that was on the disks | Its second day's archive named copies that a re-send had replaced |
| 9 | A file that added nothing expired before its second day was published | It had no receipt in that day. Its packets were safe in the longer file |
| 10 | etcd never elected a leader again | Old folders from before and after a restore were taken for one cluster |
| 11 | A restored day's round was timed from 1970 | Its request had no time. Seen in a log, not by a check |
| 12 | A token that was revoked before the backup worked again after restoring a rolled-back catalog | The backup's tokens were only added to the old catalog's. Found by reading, then reproduced |
| 13 | After a restore, a long-lived Python client could never again read one day: "no node holds it" | The tiles were on all three of their holders, and a new process read the day. The client's roster, probably from the new and nearly empty catalog, had none of them. `Race.run` asks for a newer one only after a node has failed, and it had none to try |
| 14 | A day whose archive of receipts had lost every copy was never reported as lost | Its audit failed before it recorded anything, and `health` ignored a day without an audit. Seen with a planted missing fsync; 4b4c39f fixes it |
| 15 | After a power loss, sound disks counted as damaged | Partials and recounted leaves aren't synced, by design, and the scrub counted their remains. 152 power losses left 3,224, and no synced blob among them. Seen in the logs. Since 9953715 a node drops them when it starts, and 27 power losses left none |
| 16 | After losses past the tolerated, a day waited for ever for a capture whose re-send had been acknowledged | `Books._record` let whichever upload committed last replace a receipt's copies, even one that had begun earlier and lost its own |
| 17 | **A day that was deleted and sent again was published with packets twice, or without them** | A growing file across midnight kept the skip of its receipt in the other day. It is now refused |
| 18 | A day with lost receipts couldn't be given up | Archiving the next day first read the lost receipts |
| 19 | **An upload was acknowledged without its first packets** | Its shorter self was deleted between its two offers. Found by reading, then reproduced |
| 20 | **A restore miscounted a growing file across midnight** | Only its second day was archived, and the first shared the packets out anew. Found by reading, then reproduced |
| 21 | Neither of two days could be given up, each waiting for the other | Only the first day's audit looked at their lost capture, and its receipts were lost |
| 22 | **A late message of a finished restore lost an acknowledged capture** | It pointed the receipt at copies that a re-send had replaced |
| 23 | `cluster restore` said "Restored" of a halted cluster | Of two calls that waited, the first took the failure |
| 24 | **One flipped bit during a restore lost a capture, and its day was published without it** | Each note was read on one holder, and a damaged one was taken for a leftover |
| 25 | **A restore mixed a deleted day with the files sent since** | Nothing on the disks recorded a deletion. A marker now does |
| 26 | A re-send that would have healed a day was refused | The fix for 17 |
| 27 to 29 | Three more faults of a restore, two of which lost data | Found by reading. `tests/cluster/test_restoring.py` has them |
| 30 | After a loss, `drain` of a dead machine never returned | It waited for copies that nothing could make |
| 31 | **A restore went ahead with three nodes absent, and lost a capture** | Drained nodes that were still on were counted in their place |
| 32 | A send waited ten minutes for a machine that had lost power and started again | Its connection was half open, and its probes reached the new process |
| 33 | **A day was published with 11 packets for 7**, after a restore without the backup and then one with it | The first shared a growing file's packets out anew, which left its early copy no receipt in the second day. The backup's receipt of it was then added there |
| 34 | **A restore dropped an acknowledged early copy's packets**, in a day that had once been deleted | It was acknowledged on the strength of a longer file, whose own upload had failed before it was archived |
| 35 | **A day was published with 21 packets for 12**, after one restore | Another tap had sent one version of a growing file again. The new copies' note named that tap, so the restore didn't compare the versions |
| 36 | **A day was published with 9 packets for 5**, after a restore that failed part way and then one with the backup | The first admitted only an early copy that ends before midnight. The backup's receipt of the longer file was then dropped in that day but taken in the next, whose skip held for both |
| 37 | Another tap's re-send waited for as long as other files of its day were being re-sent | The fix for 35. Each of those spoiled the archive that it waited for |
| 38 | Another tap's re-send was never acknowledged, after the day before had lost its receipts | The fix for 35. Its archive first read those receipts |

Of the first 16, four (1, 2, 8 and 9) needed a capture that crosses midnight. Bugs 5 and 7 were invisible in every answer and in the
cluster's own status, and only reading the disks showed them.

## Method

- **Load.** 40 taps send about 5 files a second in all with their own pcap writer: new, re-sent, recompressed, growing, late, crossing
  midnight, corrupt and cut in transit. Three relays add forks, versions of one file from different taps, pcapng conversions, and files of up to 130 MB, both piece by piece and by a plain PUT. One more tap sends files while they grow.
  Readers export, query, verify and read progress. An operator publishes, rebuilds and deletes.
  A day lasts about 12 s, tiles hold 3,000 cells, and everything expires within seconds, so a minute sees every step many times.
- **History.** Each request is recorded with its start, its end and its whole answer.
- **Checker.** It takes only the order of each day's receipts and their taps from the cluster, and a file's id from one plain pass of the product's counter. It works out every cell from the packets that were
  written. A read must equal one snapshot, no older than the last publication that had returned. Nine planted errors must each be
  caught under the right promise: a double count, one moved packet, a shared beginning or an append added twice, a lost capture, a mixed read, a version that goes back, false progress and an incomplete publication.
- **Faults.** Nine nodes in three zones, on etcd. Each cluster has its own network, mount and process namespaces. A node's group id
  lets one firewall cut it off in either direction although all use loopback. Its disk is a tmpfs that can be shrunk. `strace` delays or
  fails its fsyncs, or kills it on entering one. The product has no hooks: faults are timed by files appearing and disappearing.
- **Recovery.** After each episode the cluster must report full redundancy by itself. Then the disks are read, and each kept capture,
  newest tile and blob of the journal must survive the loss of any two machines and of any zone. At the end every day is deleted, and only the journal may remain.

A seed fixes the sequence of faults, not their timing. A zone, or all nodes at once, counts as one fault.

    python -m tests.faults local --out DIR --clusters 8 --parallel 8 --count 125   # as root, with nft, strace, libfaketime
    python -m tests.faults local --out DIR --scenario power --count 60 --clusters 3  # also needs loop mounts and mkfs.ext4
    python -m tests.faults local --out DIR --scenario flaky --count 35 --clusters 2
    python -m tests.faults local --out DIR --scenario losses --count 14 --clusters 2
    python -m tests.faults local --out DIR --scenario growth --count 50
    python -m tests.faults local --out DIR --scenario rounds --count 300
    python -m tests.faults local --out DIR --scenario beyond --count 4 --clusters 2
    python -m tests.faults local --out DIR --scenario catalog --count 5 --clusters 3
    python -m tests.faults local --out DIR --scenario restores --count 4   # with two bad disks, and deletions
    python -m tests.faults local --out DIR --scenario emptied --count 3    # all three control disks
    python -m tests.faults local --out DIR --scenario lagging --count 1    # an old disk that nobody present can expose
    python -m tests.faults local --out DIR --scenario five --count 25      # five control nodes
    python -m tests.faults local --out DIR --scenario stripes --count 30   # faults while large files are spread
    python -m tests.faults local --out DIR --scenario backlogs --count 20  # bundles, steps and quick rounds
    python -m tests.faults local --out DIR --scenario upkeep --count 1     # a drain, full disks and a long outage
    python -m tests.faults clients --store client.toml --seconds 300 --out DIR     # while something else breaks the cluster
    python -m tests.faults peak DAY1 DAY2 --store client.toml --seconds 300 --out DIR  # beside it, on each tap's machine

With `--clusters 8 --parallel 4 --count 125`, a run takes about 50 minutes on 22 cores that have no other work. Busier cores inject fewer faults a minute, and miss the limits for repairs.

## Where the checker was wrong, or blind

- It assumed that the earlier-numbered receipt of a growing file adds the shared packets. A restore doesn't keep that order, and nothing
  promises it. After a restore it now demands that each packet is added by exactly one receipt. A separate review accepted the change.
- It was then loosened to allow bug 9, since no packet was at risk. The review rejected that: the design says "every day that it touches".
  The check was put back and the product fixed. The 1,109 faults had passed the looser check, and their histories fail the right one.
- Reading the code found three bugs that no run had hit: a growing file compared with a receipt that a failover then dropped, a restore
  with most nodes absent, and a manifest that called a tap signed off without its last file. The first has a window of milliseconds,
  the second is in no scenario, and the third has no check here.
- "No blob outlives every day" became wrong with the fix of bug 25. It now demands exactly one marker of each deleted day, small and at full redundancy, and nothing else. A separate review accepted the change.
- The simulated disks left the trailer out of their sizes, which only a restore reads. And the new tiers first made two mistakes of an operator: `--without` while live nodes were silent, and a drain of one dead node at a time.
- Only `power` tests fsync, and only on ext4 in memory. What a real disk does with its own cache is untested.
- A drain's check passed if its one probe couldn't list the blobs, and a recovery passed however late its last probe ended. Both now fail.
- A restore used to number receipts anew, so reads that overlapped one weren't judged. Now they are, and no number may change. Only an overridden restore still starts a new era.
- Two checks changed with the design. Deleted days have no markers, so what may remain is the journal: one checkpoint, and at most 500 batches or 4 MiB. That is more bytes than the markers were allowed.
  And days let a capture go one by one, so "it expires only when all its days are published" became two checks: each day keeps it until it has published it, and the disks hold whatever any day keeps.
- Iterating over a matrix in Python no longer yields its unaddressed packets. The first runs of the ported checker reported each such read, until the readers asked for them separately.
