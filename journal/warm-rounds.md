# A close's round without cold calls, or waits for stalled nodes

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

Seconds are the whole round's in [the model](#the-model), without that one change and with it.

| Change | By itself |
| --- | --- |
| A task stays with its gatherer. Any other worker takes the slices from there in one call, even if that node is slow. A push that is on its way is awaited for 50 ms, and a short last piece is pushed too | No slice is fetched in the model's closes, with or without a scanner |
| Each node keeps open the connections that a close will use, and greets six peers every 2 s at most. Before, it greeted only its gatherers, and only once a close had begun | 1.29 s with every connection cold, and 0.40. The old greetings lay between the two |
| **The second level starts with the first** (`work/ahead.py`). The lead names each partial beforehand, and its gatherer holds it in memory | 0.53 s and 0.40, with 28% less CPU |
| The coordinator reads a small close's leaves once, adds them, and sends each lead its cells | 40 reads in place of 1,600 at 40 bands |
| A showing is repeated while the round waits for its last bands, is rehearsed at the first sign-off, and lets its calls end | Not measured: the model's showings are too quick to expire |
| A close cuts new bands only if its own work is too much for the old ones | Not measured. By their traces, it would have spared that third close 1.7 s |
| A copy that lags behind its other two is made elsewhere too, after 0.12 s | With a copy's node stopped, 0.92 s and 0.73 |
| A band's last additions are attempted again at twice the median | With an owner stopped, 0.74 s and 0.64 |
| Owners whose tiles gain nothing aren't called, though the partials are held | A scanner's 84 to 180 helpers were called in every later close |
| An absent owner's tiles are shared by both other holders, and a lost partial leaves tiles with their owners | Not measured. Tests count the tasks |

**The schedule doesn't know that orders are sent ahead.** We first meant to have it take promised results for real ones, and treat a broken promise as a lost partial. But a task reports one lost input at a time, so twelve slow gatherers would have been made again in turn, and failed the round.
As built, an attempt takes over a call that has the very same order, and any other is sent afresh. So every fault takes the path that it took before.

## The tail

With all that, at `4a62e145`, 90% of the adders on 2,000 nodes had ended after 0.7 s, and the rounds took 1.4 to 3.4 s. That run's traces were lost, so we looked for such a tail in a model.
The ring is in the order of addresses, so a team of 45 lies on about three hosts. A host that stalls takes a third of a team with it: four gatherers, fifteen owners, and often the lead.

### The model

`experiments.stalled_close` runs 183 whole nodes on virtual time: four teams of 45, on six hosts of eight cores. Calls, handshakes and sums take their share of a host's cores. Its costs are guesses near the typical requests, so **its seconds compare rules, and predict no run.**
A host has a sixth of its leaves and serves half of its bands, which is far more than among 2,000. Its owners have no indexes.

This is the round with one node or host stopped for 2 s, as the mean of four moments:

| Stopped | Before | After | What was waited for |
| --- | --- | --- | --- |
| Nobody | 0.47 | 0.40 | The two clusters were set up apart, so this is no gain |
| A gatherer | 1.83 | 0.86 | Every owner waited for its sum. A second attempt helped only if it had not yet ended |
| The lead | 2.01 | 1.20 | Only the heartbeats could replace it |
| An owner | 0.70 | 0.64 | A second attempt, after 0.35 s |
| A node with a copy of a tile; of the pages | 0.62; 0.77 | 0.73; 0.73 | Each save waits 0.12 s for it. It is an owner too |
| The lead's host | 2.53 | 1.61 | The lead |
| Another host of the team | 2.70 | 1.39 | Its gatherers, and then repeats, reads and spare copies that went to the same host |

The showings never decided a round. We didn't stop the coordinator, the manifest's holders or the catalog.

| Change | Stopped for 2 s | Without it | With it |
| --- | --- | --- | --- |
| **A gatherer passes its slices on to a twin,** the next gatherer, which has the same order. An owner that has half of its sums waits half as long again, and then asks the twins of the rest. Only then does a twin add | A gatherer; a host | 1.81; 2.43 | 0.86; 1.39 |
| **A silent lead gets a deputy** on another machine, after 0.7 s and once half of the bands have ended | The lead; its host | 1.98; 2.36 | 1.20; 1.61 |
| A worker that is late itself gets no repeat | A host | 2.16 | 1.53 |
| The few tiles that a close writes are repeated as soon as its additions | A host | 1.53 | 1.32 |
| A small read asks another holder after 0.1 s in a close, and not 0.7 | A host; the lead's | 1.58; 2.01 | 1.39; 1.61 |
| A spare copy goes to another machine than the one that lags | | Saves took up to 0.43 | Not timed apart |
| A lead's own stall counts against no attempt. When a second attempt at a sum wins, the orders that wait for the first are called back | | | Only tests show these here |

The third and fourth rows were measured in turn, on an earlier design of the twins. With random hosts, of which one runs at under half speed, 24 rounds each gave:

| Median; mean of the worst fifth; worst | Without these changes | With them |
| --- | --- | --- |
| No stalls | 0.66; 0.83; 0.88 | 0.71; 0.85; 0.88 |
| That host stalls for 0.1 to 0.7 s, about once a second | 0.78; 1.83; 2.27 | 0.77; 1.51; 1.69 |
| Three in ten of those stalls last 1.2 to 2.5 s | 0.88; 2.82; 3.38 | 0.82; 1.53; 1.69 |

On 36 real nodes that shared four cores, three workers were stopped for 0.5 or 2 s in each of five closes. The rounds took 0.85 to 1.5 s, beside 0.7 without, and every total was right. We didn't run the old code there.

**No repeat can call for more.** An owner asks twins for at most half of its sums. A twin that lacks most of the slices refuses, and so calls no holders. A team that is late as a whole repeats nothing, and leads that are all late get no deputies.

**Leaves that are made again with no fault** are, by the code, those of a node that has missed a heartbeat. That runs beside the round, which takes the pushed slices if they come first, so we left it.

### What failed

- **Twins that always add.** That needs no asking, but the twins are owners too. Without stalls the median round went from 0.70 s to 0.81, with 30% more CPU.
- **Repeating additions at 1.5 times the median,** and not 3. It made two to four times the repeats, and gained 0.04 s or less in the worst fifth. A real repeat reads its tiles whole.

## What it costs

- **Connections stay open all day:** about 60 for a worker among 2,000, 170 more into a gatherer, and 160 for a lead. Each is greeted about every three minutes. A lead greets its team again in each close.
- **A gatherer holds up to 48 MiB** of slices and partials, and not 32.
- **In a team of over twelve, each slice is sent twice,** in the uploads' time. The model doesn't price that.
- **A deputy is in vain if its lead soon wakes.** With the lead's host stopped for 0.7 s, the round takes 1.14 s in place of 1.06, and 60% more CPU.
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
| Giving no work to hosts that have stalled lately | Their tiles would be read whole by others in every close, and we have no measure of how long a host stays bad |
| Pages inside the manifest | It saves one synced copy in turn, but sends 3 MB through the coordinator, and all readers to three nodes |
| More helpers for a scanner | Each is a new connection for the lead, and twelve for itself |

## What stands in the way

- **Some hosts lost 56 to 59% of their time,** and every band has a node on one. A call that does nothing took 0.04 to 0.06 s for the slowest 1%, and up to 0.7. A round still has about fifteen hops and three synced copies in turn before its commit.
- **A stall shorter than about 0.5 s still costs its whole length,** if it hits an owner or a lead. Noticing it and doing the work again takes as long. So the model's worst rounds stay near 1.7 s.
- **On 130 nodes with a full day's share, no close used an index.** Each owner read about 62 MB, for 0.2 s of CPU, even for 2,000 packets a tap. Local nodes make theirs within 3 s. We suspect the disks, since indexes need two reserves free, but didn't record their room.
- **A stalled owner costs a second attempt without an index,** which read 49 MB and took 0.7 s on the full day.
- **A scanner's helpers are cold.** They are chosen when the round is planned, and read from each other. Its band still has two levels in turn, and writes the row twice, for the hour and for the day.
