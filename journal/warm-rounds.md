# A close's round without cold calls, and with one wait for its lead

## The problem

On 2,000 nodes the round of a close took 3.1 to 4.3 s, and on 459 machines with a full day 1.6 to 2.4 s. Both are of `86c66224`. The aim is 1 s with the reader's answers.
The workers had no work for half of that time. The coordinator's traces of each band, and the workers' logs of slow tasks, showed where it went:

| Seconds | 2,000 nodes | Full day | What was waited for |
| --- | --- | --- | --- |
| First level: half of a band's tasks; the round's last | 0.03 to 0.24; 1.1 to 1.3 | 0.04 to 0.22; 1.0 to 1.4 | One to five tasks of nearly every band, which spent nine tenths of their time reading |
| Second level, from then | 0.9 to 1.3 | 0.55 to 0.65 | The gatherers, who read each owner's part from a file in a thread. A table's step ran beside them |
| After the manifest was begun | 0.85; 2.4 with a scanner | 0.4; 1.8 with a scanner | The copies were shown again, since the first showing was over 2 s old |
| The third close cut 40 bands in place of 18 | 1.7 more than the second | | No pushed slice was of use, and each lead read other leads' pages |
| First level of 40 tiny leaves | 1.0 | 0.35 | Each band called all 40 holders |

## The causes

**A seventh of the slices were gathered by a worker that had not been sent them.** We counted that with the real planner and schedule, in `experiments.modelled_day`: 12 to 16% at 1,995 workers, and 18 to 21% at 454.
A gatherer with over 64 leaves, or a heavy share, has two tasks. The schedule held a worker to its fair share of the whole team's weight, though only twelve gather, so the second task went to an idle worker.
That one then called some forty holders for the first time. A gatherer that was called slow had the same effect, and with a scanner 93% of the slices were fetched. The tests of pushing used even leaves.

**A showing closed its own connections.** It cancelled the calls that it no longer needed, and a cancelled request can't leave its connection open. After 0.1 s it also asked every node of each group.
On 45 local nodes, showings made 45 to 73 of a close's 70 to 82 new connections, once the other causes were gone.

## What changed

| Change | By itself |
| --- | --- |
| A task stays with its gatherer. Any other worker takes the slices from there in one call, even if that node is slow. A push that is on its way is awaited for 50 ms, and a short last piece is pushed too | No slice is fetched in the model's closes, with or without a scanner |
| Each node keeps open the connections that a close will use, and greets six peers every 2 s at most. Before, it greeted only its gatherers, and only once a close had begun | Not timed apart |
| **The second level starts with the first** (`work/ahead.py`). The lead names each partial beforehand, and its gatherer holds it in memory | It takes two hops, the lead's planning and its 45 calls, a file and a thread out of the path |
| The coordinator reads a small close's leaves once, adds them, and sends each lead its cells | 40 reads in place of 1,600 at 40 bands |
| A showing is repeated while the round waits for its last bands, is rehearsed at the first sign-off, and lets its calls end | A showing still counts for only 2 s |
| A close cuts new bands only if its own work is too much for the old ones | It would have spared that third close, and the scanner's on 18 bands |
| A copy that lags behind its other two is made elsewhere too, after 0.12 s. A band's last additions are attempted again at twice the median | Only tests show these |
| Owners whose tiles gain nothing aren't called, though the partials are held | A scanner's 84 to 180 helpers were called in every later close |
| An absent owner's tiles are shared by both other holders, and a lost partial leaves tiles with their owners | Only tests show these |

**The schedule doesn't know that orders are sent ahead.** We first meant to have it take promised results for real ones, and treat a broken promise as a lost partial. But a task reports one lost input at a time, so twelve slow gatherers would have been made again in turn, and failed the round.
As built, an attempt takes over a call that has the very same order, and any other is sent afresh. So every fault takes the path that it took before.

## What it costs

- **Connections stay open all day:** about 60 for a worker among 2,000, 170 more into a gatherer, and 160 for a lead. Each is greeted about every three minutes. A lead greets its team again in each close.
- **A gatherer holds up to 48 MiB** of slices and partials, and not 32.
- **A close's second level is planned from the leaves' samples,** which count a cell once for each leaf. That overstates a tile's gain by about 1.7 times, so a tile near its limit is cut sooner.
- **A small close takes the coordinator a call to each holder,** at most 128, and the adding of up to a million cells in a thread. Background rounds don't.
- A day that grows only by closes keeps few bands for longer.

## Our mistakes

- A held partial was served only for ranges within its own, as a pushed slice is. An owner whose tiles lay across two partials was told that both were lost. The answers were right, since the round made them again, so only the test that counts orders showed it.
- The first showing's connections were taken for warm, since the leads greet their teams.

## What was not built

| Idea | Why |
| --- | --- |
| One level, with slices pushed on to the owners | A close has 480 leaves and 2,000 owners. Forwarding three times a second would take about 300,000 calls, against 24,000 |
| A first round for the taps that are early | Half of the files come in the last 1.3 s, and a round takes that long. It would spare an owner about 0.1 s |
| Two gatherers for each slice | It would hide a stalled gatherer, for twice the pushes during the uploads. Only separate machines can price that |
| Pages inside the manifest | It saves one synced copy in turn, but sends 3 MB through the coordinator, and all readers to three nodes |
| More helpers for a scanner | Each is a new connection for the lead, and twelve for itself |

## What stands in the way

- **Some hosts lost 56 to 59% of their time,** and every band has a node on one. A call that does nothing took 0.04 to 0.06 s for the slowest 1%, and up to 0.7. A round still has about fifteen hops and three synced copies in turn before its commit.
- **A stalled owner costs a second attempt without an index,** which read 49 MB and took 0.7 s on the full day.
- **A scanner's helpers are cold.** They are chosen when the round is planned, and read from each other. Its band still has two levels in turn, and writes the row twice, for the hour and for the day.
