# A hunt's scans: the same answer for any tiles, and one sweep to describe

**The problem.** A first `hunt` of 2.2 billion cells took 46 s on 454 one-core workers, which were a quarter busy. And its findings depended on where tiles were cut.

**The decisions.** A scan still sends few records, but says what it held back, and the reader asks again for those that matter. Suspects and the largest hosts are described in one sweep, by a native loop. Idle nodes help with all of a hunt's tiles.

## The wrong answers

| Cause | Now |
| --- | --- |
| On a large day a scan sent only its 64 largest records of each sort. The rest were lost even if they were among the day's 4,096 largest, and the largest of them counted as the day's cut | The scan gives the largest that it *deferred*, and the range of their hosts. If that one would have been kept, those hosts are surveyed again, down to the day's least size |
| A tie went to whichever record came first in a scan. All links that are steady for 24 hours tie | A hash of the addresses settles it. Taking the lowest address would have had the first scans read again in every hunt |
| The busiest minutes of a subnet's parts were added, if it lay in two scans | Such a subnet travels with all its minutes until it is whole |
| A scan could cut its part of a service whose host went on in the next | Those parts are kept |

On 20 million generated packets, the old code's findings with 8 records a scan differed from those with 4,096. The new code gives the latter with either, byte for byte.
Sending 4,096 from every scan was rejected without a trial: it is up to 5 MB for each of 1,300 scans, which a few leads would have to merge.
The number that a scan sends now follows its own section's cells. Otherwise the few scans of IPv6 would often be read twice.

**What a second survey costs on a full day was not measured.** Scans there have three of the day's largest records on average, so we expect few to need one.
One dependence was left, and [ended later](hunt-finished.md): a scan described only a suspect's 64 busiest services each way, so the counts of replies were short for a host that had more.

## Where the time went

The workers' samples of the real run show bursts with long tails. They don't name the request, so the model had to tell them apart.
`bench.fleet_questions` had asked without the list of the largest hosts, which the command adds on a first day. With it, describing took 41 of 64 s, in two waves, and the largest hosts' wave was the longer.

| Nanoseconds of CPU a cell, with decoding | Before | After |
| --- | ---: | ---: |
| Describing rows by source | 296 | 99 to 109 |
| By destination | 387 | 70 to 86 |
| Minutes | 168 | 91 to 119 |

Two changes made that, and were not timed apart. One native walk replaced a sort and about twenty passes of NumPy. And the taps are renumbered in the answer, where each row used to be.

**These seconds are projections,** for 214 workers, from 20 million packets in tiles 450 times smaller. The model overstates minutes, which in truth stop growing at 1,440 a tap. Each row is on top of the last.

| | Whole hunt | Surveys | Describing | Mean node | Busiest node |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before, one run | 64 | 21 | 41 | 9.1 | 36 |
| The cheaper rows, and one sweep for both | 30 to 34 | 20 to 22 | 9 to 11 | 6.5 to 7.3 | 19 to 21 |
| Other nodes help with tiles of up to 12 bytes a cell | 27 to 28 | 15 to 17 | 9 to 11 | 7.7 to 8.0 | 18 to 19 |
| Not taken: two helpers for each holder in place of four | 30 | | | 7.4 | 21 |
| Not taken: eight | 30 to 32 | | | 7.9 | 19 to 21 |

Helpers had lost for `top`, whose rows cost what moving them does. A survey's rows cost four times as much.

## What stands in the way of 5 s

- The mean node alone has about 7 s of work at 214 workers (projected), mostly the survey at 80 to 90 ns a row. Only a profile that is stored with the day ends that.
- A scanner's rows are still read twice, which takes about 4 s beside the other describing. The survey can't yet bring their sums back, since a suspect's hours are known only after judging. It would need them by hour.
- The busiest node has over twice the mean, since each lead picks its helpers without knowing the others' loads.
