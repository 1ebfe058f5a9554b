# A crowd's questions during a close

**The problem.** On 454 one-core workers with 2.2 billion cells, a close beside 30 analysts with different wide questions took 42 s against 8. Its acknowledgements took 14 s against 5, and its round 27 s against 2.5.
Two sound nodes were called down, and three readers gave up after 52 to 57 s.

**The decision.** On a node that has several readers' jobs, a wide question waits before each step while the cluster [stands back](standing-back.md), whether the node is its root, a lead or a holder.
The coordinator's credit limits that to 30 s at a time and half of the time, so neither a backlog nor live taps can starve questions. A waiting job's replies go on carrying padding.

Since [Q1201](bugs/Q1201.md), a question does so only once it has worked for a second.

**The gain has not been measured at that size,** and the target of a fifth is not shown to be met.

## How we knew

The workers' samples, in stretches of 2 s, show that they computed for 51% of the time before the close, and for 36 to 49% during its uploads, against 22% in a plain close.
The share fell to 16 to 21% only for about 4 s of the round, and then rose to 38%. The nodes served 275,000 jobs, though no reader got beyond its first wide question.

| Cause, from the code | Change |
| --- | --- |
| Only a steady reader's *new* sweeps waited from a close's first signs. These readers had asked for 3 s, and their sweeps were under way | The rule above |
| Scans waited for 6 s of a round at most, so a round that had been slowed lost its protection | The rule above, which has no limit but the credit |
| A scan looked for a close only before its first fetch, and leads never did | A scan looks after each fetch. A lead looks before it reads, plans, or starts or repeats a job |
| A job that waited for a close or for its turn counted as late after 1 s, and went to up to three more nodes. So did a whole band | The clock of lateness stops during a close. In a crowd, a wide job is late after 10 s |
| A reader asks a second root after 1 s. In a crowd each root chose its own leads, so the question was worked out twice, and about eight nodes of each team led everything | The question chooses the leads. Both roots then ask the same ones, which share an equal job's answer, and all nodes lead |
| Up to twelve leads on a node planned at once in Python, and each such thread delays the event loop | They plan in turn |

The record shows the first two directly. The others are read from the code, and their shares are unknown. No profile shows why the silent nodes were silent. Those that we looked at had used 36 to 45 s of CPU in the step, and an ordinary worker 13.

## Options

| Option | Verdict |
| --- | --- |
| Every wide question waits from the first signs | A lone question would wait after every large upload and every publication, and for up to 15 s beside a backlog. It still waits only for 6 s of a round |
| A longer limit than 6 s | It does nothing for the uploads, and a second limit beside the credit could add to it |
| No repeats at all in a crowd | Two questions that hang on one slow disk would keep each other's node crowded for good |

## A small cluster shows nothing

`bench.day local --nodes 6 --taps 2 --seed 5 --packets-each 6e6 --file-packets 5e6 --backlog-from nodes`, with everything on six shared cores, in alternating runs. Every answer was right.

| Seconds of a close, plain and then beside 30 heavy readers | First | Second | Third |
| --- | --- | --- | --- |
| Before | 2.53, 3.38 | 2.43, 2.48 | 2.33, 2.91 |
| After | 2.04, 2.37 | 2.34, 2.93 | 2.97, 2.99 |

The difference is within the noise. That day's questions are short, and it has one team, so the fault doesn't appear. `tests/analysis/test_crowds.py` checks the order and number of calls.

## What is left

- A scan that is computing ends first, and nodes hear of a close only with a heartbeat, up to 0.75 s late.
- Signs may use only 15 s of the credit, and need 25 to begin. So a close that follows much standing back is protected only in its round.
- A crowd's roots now call more different nodes, whose links may be cold.
