# An offer that deposed every coordinator

**Problem.** On a busy machine, the fifth or a later upload of eight files, each with the same seconds in 400 days, went unanswered for ten minutes.
The suspects were all the new waits on that path: batched offers, the bound on staged commits, the patient journal and quick takeovers. None was at fault.

The nodes' logs showed over 40 terms in three minutes, each of about 5.5 s. A profile put nearly all of the coordinator's time in one line of `plan/guard.py`.

## Two causes

1. **One step of the judging was cubic.** For each counted file beside the upload, and each of that file's days, it searched each receipt's list of other days. That is 400³ comparisons a file, about 1.3 s, and it yielded only after the last file.
2. **In a cluster of three, a standby's patience never grew.** After 2 s it took over, was given the same offer, and stood still for as long. The deposed coordinator's verdict could not be committed, so no term made any progress.

A quicker machine got through, since a standby needs three readings of the head as well as 2 s.

## What changed

| Change | Gain by itself |
| --- | --- |
| A file's lost days come from sets, by range of records. Whether it crosses is asked once, and not once for each lost day. The judging yields before each file and each mark | The eight uploads took 0.4 to 1.2 s each. Before, four took 0.6, 1.3, 2.0 and 3.9 s, and the fifth had no answer after 190 |
| A node that is deposed while it runs doubles its own patience with its successors, up to 20 s, and forgets that with a time constant of 60 s | In a simulation where an offer stops every coordinator of three for 7 s, the offer is taken. Before, it never was |

With four such clusters at once on four cores, none of 12 runs got past its third upload in 60 s. Now all 12 end within 15 s, in their first term.

The second is for the next such step, whatever it turns out to be. A failed node teaches nobody patience: a takeover is later only if every standby has itself just been deposed.

| Other option | Why not |
| --- | --- |
| Let small clusters learn from every gap, as large ones do | Every second takeover within a minute would be slower, though nothing was wrong with the first |
| Commit from a thread, which the loop can't hold up | A coordinator whose loop hangs for good would then keep its term |
| Judge in a thread | The loop would wait for the GIL after every system call (`store/pacing.py`) |

**What is left.** Since the patience fades between a node's turns, it is projected to level off near 10 s in a cluster of three. A step that takes longer would still depose each coordinator.
`tests/plan/test_judging_steps.py` counts the lines of the longest step, as days and files grow.
