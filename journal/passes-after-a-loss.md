# Passes after a loss, and their turns

A pass over bytes stored a lost capture as final ([C303](bugs/C303.md)), or never learnt of it ([C301](bugs/C301.md)). Its order of days ignored how long each had waited ([H304](bugs/H304.md)).
The options below were weighed by reading. Only the chosen ones were built, and tried in the simulation and on real nodes.

## What is final

`lacks` is stored only when the captures have gone, or an earlier release received them. So only the operator's `delete --captures` turns a loss into a day without bytes.

| Option | Outcome |
| --- | --- |
| Store `lacks` whenever the audits call a capture lost | They also say so of nodes that are only off for five minutes |
| Store it, and clear it when the capture is back | The other captures may expire in between |
| **Fail the pass, and keep the captures** | Chosen. While the loss lasts, a try fails on the coordinator before anything is read |
| For a lost shorter copy, ask for a rebuild | That would publish an open day, and is refused for a partly expired one |
| **Let the pass share the packets out again** | Chosen. The receipts stay as they are, and their sums check the result |

## Whose turn it is

| Option | Outcome |
| --- | --- |
| The rounds' order: standing first, then the wait | Rounds have four places and passes one, so a day that is always wanted would starve every lower standing |
| The longest wait alone | A reader would wait for thousands of stray days, or a whole backfill |
| **Three queues that take turns, with a head start of 10 s for each rank** | Chosen. A stray day is told by its size, since watchers sign such days off |
