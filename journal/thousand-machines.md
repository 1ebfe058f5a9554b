# A full day on 1,000 machines

## The questions

One machine can hold 240 nodes, but there they share cores, a disk and a loopback link on which a call costs almost nothing. These need separate machines:

1. Do answers come within 1 s of the last acknowledgement when each call in turn waits for the slowest of many machines, and idle links are slow to wake?
2. `Shape.carried_weight` and `NODE_BYTES_PER_S` were projected from loopback. Are they right for one-core machines with real links?
3. What does the pass for bytes cost a close, when both share one core?
4. At full size: are all answers right, and what do the backlog, the faults and the questions take?

The first three need only enough machines for 40 taps' pieces and for idle links, which is about 260, with the same share of a day on each as on 1,000. The fourth needs all.

The first run on 260 found that the pass for bytes has every node call every other, which no run on one machine had shown. So before 1,000 machines, a second run on 260 asks whether that is mended, and what the changes to the upload and the round gain there.

The full day's backlog was slower than 0.6.0's had been, but on other machines. So the same 500 are also to answer whether 0.6.0 is faster there.
