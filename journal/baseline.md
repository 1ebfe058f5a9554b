# The baseline

What we call `baseline` is commit `fd20fd8`: the first version in which a cluster took a day from captures to a checked publication.

| Measure | At `baseline` |
| --- | --- |
| `hypersum demo`, 32 busy cores | 9.8 s |
| `build` of 160 million packets on 8 idle cores, median (worst) of 3 | 4.31 s (4.77) |
| 16 one-core machines, 60 million packets each, offered at once | 146 s, one run |
| A close right after that, and two later ones | 25.4 s; 18.1 s and 14.3 s |
| The rebuild of that day | 29.7 s |
| The largest node's peak memory | 755 MB |

Every answer was right. bottlenecks.md follows the cluster's figures from here, and docs/benchmarks.md has the current ones.
