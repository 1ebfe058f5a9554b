# Simulation: real nodes on virtual time

Real processes find the bugs that take a second to reach. A schedule that needs two pauses, a lost disk and an expiry in the right order
needs thousands of tries, and must replay when it comes. `python -m tests.simulation` runs the product's own code for that.

## What is replaced

| Option | Cost of a schedule | Verdict |
| --- | --- | --- |
| Planner, leads, rounds, index and commits, with rival writers (`rounds`) | 0.05 CPU s | Kept: 2,000 in CI. It has found nothing |
| Whole nodes, with sockets, files, threads and the catalog in memory (`nodes`) | About 1 CPU s, for about 50 virtual seconds | Kept: 200 in CI. With the tiers built on it, it found every bug below |
| Whole nodes through histories of one set of files (`sets`), and with growing files (`live`) | 1 to 2 CPU s | Kept: 60 in CI |
| A separate model of the protocol | Not built | It would have had none of these bugs |

I expected the cheap tier to earn its keep, since it runs ten times as many schedules. The bugs were all between the parts that it leaves out.

The seam is `Peers.exchange`, so encoding, silence limits and second attempts are the real ones. The sender is the one that a node runs for `curl -T`. HTTP routes, TLS, etcd
and a node's several processes are not simulated, and full disks and turnover only in `tests/placement`. `tests/faults` runs those on real processes. [fault-runs.md](fault-runs.md) has the tiers for losses, restores and drains.

The judge sees every write, deletion and commit. It compares each snapshot with a dictionary, cell for cell, at the moment that its pointer is
swapped. Fourteen planted bugs (`--plant`) are each caught.

## What exact replay took

- Tasks hash by their number, since `asyncio.wait` and task groups iterate over sets. Sets of strings first needed a fixed `PYTHONHASHSEED`, and `make` took a checksum of the source for it, so even a comment changed every schedule.
  An import hook then listed about 90 places where three seeds of each tier iterate over such a set. Fifteen in the product could steer a call, a wait or a write, and now sort. A test compares each tier's trace under two hash seeds.
  Encoding every record in a fixed order was rejected, since msgspec would then sort dictionaries too. So the trace ignores the order of the bytes of one record, the watermark, which holds a set. Paths that those seeds don't reach may still depend on the order, so `make` keeps a constant hash seed.
- A killed process is paused for ever. Cancelling it would run `finally` blocks that a crash doesn't, and so would the garbage collector, which is off during a schedule.
- A schedule has limits in virtual time and in memory. An early one that never ended grew to about 40 GB.

## Bugs found

The first 400 seeds of whole nodes found nothing. These came from seeds between 1,000 and 1,700, so CI's 200 guard against regressions more than they explore.
A fix changes what a seed does, so each bug is kept as a scenario in `tests/simulation/test_scenarios.py`, which fails without its fix.

| Seed | What happened | Fix |
| --- | --- | --- |
| 1018 | **Data loss.** With two of three nodes down, a version was committed with one copy, on the ground that tiles can be computed again. Some of the day's captures had expired, so they couldn't. One bad disk then lost the day. An archive of receipts had the same hole | Both wait for all their copies |
| 1085 | One unreadable older version stopped deletion, expiry and draining for ever. Pruning waited for a clean audit, which waited for the pruning | Only the newest version must be redundant |
| 1423 | A deposed coordinator never stepped down, so its node never stood again. Python 3.11's `wait_for` drops a cancellation that arrives with its event, and the failing round set that event | `asyncio.timeout` |
| 1423 | Leaves with no copy left counted as missing for ever, so the day's captures never expired | They aren't counted: the capture stands in |
| 1608 | An upload whose copies vanished before a recount answered 404, which a sender doesn't retry | It answers 503 |

A plain test found one more. A newer disk label with other fields passed for a damaged one, so an older node would have taken the disk over.
The format is now read first.

After these fixes, seeds 0 to 3,199 of whole nodes and 0 to 1,999 of rounds break no promise.

## Porting it to pieces, stripes and the journal

| The judge needed | Options | Chosen, and why |
| --- | --- | --- |
| To know which file a receipt is | The product's identity; or the name that it was sent under | The name. An identity that confused two files would otherwise confuse the oracle too |
| The right matrix | The longest file of each stream, as before; or the rule's own words | The words. The first can't express forks |
| To judge a deletion | No named blob is ever deleted, as before; or what is left must outlast two machines or a zone | The second, on the disks, since moving a slot deletes good copies. A copy that a fault took in the last 30 s counts as present |
| To judge a restore | After the call returns; or at the commit that lifts the halt | At the commit, against the days as they were before every call that was answered. Later, a new round may have hidden a version that went back |

Pieces are made a few hundred bytes long, so that a file of 130 packets has several stripes. At each acknowledgement the judge decodes them from parity.
A simulated thread can't wait, so a run of shards is read ahead, and the code that streams them is left to `tests/upload`.

Porting the old scenarios found about as much as new seeds did. The rewrite had dropped several promises that only those stated.

| Found by | What happened | Fix |
| --- | --- | --- |
| An old scenario | **Data loss.** Receipts left the catalog for a snapshot with one copy. The check looked at the day before the swap that archived them | It asks whether this swap will |
| An old scenario | A day could be given up though only a rebuild needed its lost captures | Only captures in no snapshot count |
| An old scenario | A slow node's last pieces held up a rebuild for as long as they took | A node that finishes nothing for 2 s offers them all |
| An old scenario | Eight workers that never hold back doubled the rate of joins | They ask once a second |
| Old scenarios | A restore refused with every disk sound, since labels were saved only every 5 s | They are saved at each new term, and on a small cluster's control nodes at each heartbeat |
| `losses` 18 | **Data loss.** The round after a salvage started from nothing, so a lost capture that a snapshot had already added could never be published | A round builds on the salvage, and adds what it left out |
| `losses` 135 | A salvage called captures lost whose nodes were only silent | It leaves out only those that an audit found lost |
| `nodes` 73, 167 | The third piece that one disk lost ended the upload with a 404 or a 502 | Lost pieces are sent again |
| `drains` 147 | A file was refused for good, because its relative's bytes were replaced during the comparison | It is refused only if a second offer names the same bytes |
| `live` 2 | **A version went back, and nothing halted.** The catalog lost less than one heartbeat of commits, so no node knew of them | A journal blob's name has its term, so its three holders are witnesses |
| `drains` 18 | **A wrong count that passed the round's check.** A later try of a rebuild reused recounted pieces by index, though a re-send had replaced the bytes with ones cut elsewhere | They go by upload, and each receipt's total is checked |
| `live` 254 | A restore marked every day as doubtful, over appends that had been compacted and had expired | They are matched by tap, name, range and time |

My first fix for the salvage kept the last whole snapshot as the base. That still lost a capture which only a salvage had added.

The wrong count showed in only 4 of 70 runs of its seed, because replay had stopped being exact: a sender cancelled its jobs in the order of a set,
and that followed addresses in memory. Futures now hash by their number too.

With exact replay, `nodes` seed 128 broke P2 at 6047068: it counted 81 packets, and not 72. It passes there with only c2922c9's patch applied, which never mixes
the pieces of two uploads in one receipt. The two traces are the same up to the retry that follows a re-send, so the patch mends that failure and doesn't merely change the schedule.

One refusal remains by design. If a catalog goes back by less than a heartbeat, three sound disks may have seen nothing that it lacks, and can't be told from
disks that went back with it. The `sets` and `live` tiers then pass `--without`, and the judge still demands everything.
No tier uses an old catalog before it is noticed: `tests/ops/test_restore.py` has that case.
