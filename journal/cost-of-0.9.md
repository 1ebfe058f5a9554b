# What the fixes up to 0.9.0 cost in time

Each bug's file names the cost of its own fix. This is the sum of all since 0.7.0, on ordinary work with no overlapping files and no faults. [Those of 0.8.0](cost-of-0.8.md) were measured in the same way.
`bench/release.py DIR build cluster` ran three times each for e8b2c505 and d28f02f4, in turn, on 32 cores of an AMD EPYC. All answers agreed. After that commit, only a rule for brief overlaps was [undone](bugs/P703.md).
The figures are seconds: the median, and the worst of the three.

| Step | 0.7.0 | With the fixes |
| --- | --- | --- |
| `build` of 40 million packets in zstd, on one core | 19.23, 20.70 | 18.10, 18.30 |
| The same, uncompressed | 16.70, 17.24 | 14.87, 15.12 |
| `build` of one large file in zstd | 7.72, 9.79 | 7.65, 8.00 |
| The same, uncompressed | 4.99, 6.05 | 4.80, 5.45 |
| `send` of the day to six nodes | 3.76, 4.76 | 4.15, 4.37 |
| `publish` | 0.39, 0.49 | 0.47, 0.68 |
| `send` of a late file | 0.80, 0.91 | 0.73, 0.88 |
| Its `publish` | 1.06, 1.31 | 0.96, 1.24 |
| `rebuild` | 1.94, 2.08 | 1.92, 2.52 |
| `hunt` | 1.81, 1.92 | 1.73, 3.04 |
| `export` | 1.34, 1.93 | 1.47, 1.68 |
| `send` of 200 tiny files | 19.52, 23.48 | 18.15, 36.25 |

In the median, the day's `publish` is 21% slower, its `send` 10%, and `export` 10%. The runs vary by as much, so no gain is shown either.
All the worst figures on a cluster are from one run, in which the virtual cores waited 121 s for their host. The other runs waited 1 to 28 s.
