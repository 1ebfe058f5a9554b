# What the fixes of 0.6.0 cost, before the last of them

[Benchmarks](#against-050-on-one-machine) has the last series. In each series the two releases ran in turn, three times each, on a machine of their own with the data in memory.
The first series is of `aa19d80` in the first table and of `6792699` in the second, which lack some later fixes. The second series is of `970c0b4`, and its host withheld CPU time in two runs of 0.6.0 and one of 0.5.0.
Times are in seconds with start-up, as median (worst). Both releases gave the same answers.

`bench/release.py DIR build cluster`, with a day of 40 million generated packets:

| | First series: 0.5.0 | 0.6.0 | Second series: 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- |
| `build` of eight zstd files, one core | 8.75 (9.04) | 10.74 (10.91) | 10.65 (11.23) | 11.88 (15.95) |
| The same, uncompressed | 4.50 (5.27) | 6.47 (6.54) | 6.06 (7.08) | 7.60 (9.22) |
| `build` of one zstd file, all cores | 5.50 (5.80) | 5.67 (5.74) | 6.89 (7.00) | 8.64 (8.68) |
| The same, uncompressed | 2.11 (2.52) | 2.34 (2.37) | 3.50 (3.90) | 3.90 (3.92) |
| `cluster up` of six nodes | 2.10 (2.18) | 2.43 (2.63) | 2.67 (3.69) | 3.90 (4.23) |
| `send --done` of the day | 2.98 (4.27) | 3.01 (3.21) | 5.13 (5.72) | 5.23 (6.87) |
| `publish` | 1.07 (1.39) | 1.12 (1.38) | 1.71 (1.83) | 1.53 (1.69) |
| `send` of a late file of 2,000 packets | 0.27 (0.27) | 0.28 (0.33) | 0.42 (0.55) | 0.61 (0.64) |
| `publish` | 0.51 (0.55) | 0.60 (0.67) | 0.77 (1.04) | 1.05 (1.09) |
| `rebuild` | 1.46 (1.69) | 1.78 (1.87) | 2.08 (2.16) | 2.42 (3.12) |
| `send` of 200 files of 20 packets, each from another tap | 3.09 (3.28) | 3.53 (4.13) | 4.54 (4.72) | 6.48 (7.60) |

`python -m bench.day local --nodes 9 --taps 4 --packets-each 1e7 --dir DIR --steps "start backlog publish close:equal close:equal close:equal rebuild"`:

| | First series: 0.5.0 | 0.6.0 | Second series: 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- |
| The backlog | 6.12 (6.67) | 5.93 (6.11) | 8.70 (9.30) | 9.99 (10.23) |
| Its publication | 1.38 (1.49) | 1.43 (1.46) | 2.16 (2.20) | 2.14 (2.84) |
| A close, of nine | 2.90 (2.97) | 2.89 (3.40) | 4.10 (4.73) | 4.08 (5.14) |
| A rebuild | 4.70 (4.86) | 4.84 (5.12) | 6.55 (8.42) | 8.65 (8.86) |

On one core, `build` takes a tenth to a fifth longer for zstd files and a quarter to two fifths longer for plain ones, which [goes on judging doubtful records](doubtful-records.md#cost).
Tiny files take a seventh to two fifths longer. A close is level. A backlog and a rebuild are level in the first series, and take a seventh and a third longer in the second, whose runs vary by as much.

## Against 0.5.0 on one machine

These show what the fixes of 0.6.0 cost. Commits `a2e73b1` and `b57db4b` ran in turn, three times each after one untimed run, on a 32-core machine of their own with the data in memory.
Times are in seconds with start-up, as median (worst). Both releases gave the same answers. The journal has [two series of earlier commits](cost-of-0.6.0.md), one of which was worse.

`bench/release.py DIR build cluster`, with a day of 40 million generated packets:

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `build` of eight zstd files, one core | 8.61 (8.86) | 10.48 (10.93) |
| The same, uncompressed | 4.49 (4.62) | 6.52 (6.63) |
| `build` of one zstd file, all cores | 5.44 (5.46) | 5.53 (5.94) |
| The same, uncompressed | 1.92 (1.95) | 2.46 (2.51) |
| `cluster up` of six nodes | 2.28 (2.31) | 2.50 (2.56) |
| `send --done` of the day | 3.05 (3.17) | 3.50 (3.96) |
| `publish` | 1.12 (1.14) | 1.09 (1.26) |
| `send` of a late file of 2,000 packets | 0.31 (0.32) | 0.48 (0.52) |
| `publish` | 0.53 (0.55) | 0.62 (0.80) |
| `rebuild` | 1.46 (1.54) | 1.62 (1.83) |
| `hunt` | 1.26 (1.33) | 1.53 (1.89) |
| `send` of 200 files of 20 packets, each from another tap | 3.26 (3.42) | 4.26 (4.33) |

`python -m bench.day local --nodes 9 --taps 4 --packets-each 1e7 --dir DIR --steps "start backlog publish close:equal close:equal close:equal rebuild"`:

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| The backlog | 5.40 (5.48) | 6.08 (6.21) |
| Its publication | 1.33 (1.38) | 1.44 (1.44) |
| A close, of nine | 2.68 (2.94) | 2.89 (3.01) |
| A rebuild | 4.54 (4.78) | 4.85 (5.01) |

On one core, `build` takes a fifth longer for zstd files and nearly half as long again for plain ones, which [goes on judging doubtful records](doubtful-records.md#cost).
A close takes 8% longer, a backlog 13%, and tiny files 31%. A single `send` takes 0.2 s more.
