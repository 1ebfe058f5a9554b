# Reading the table

**The problem.** [Format 7](format-7.md) puts bytes, opens, accepts, services, taps and hours into one table, and every reader must work on all of them.
The readers knew only matrices of links. They joined bytes to packets in the client, and counted a tap's packets again from its leaves.
Three things make the table awkward. Each day numbers its taps in its own way, one link's rows can fill many tiles, and days of 0.9.0 have other matrices.

**The decision.** A scan turns rows into links as it decodes them, so every reduction stays as it was. Each day's tiles come with a `RowChoice` of taps, hours, service and column.

## The options

Only the fourth was built both ways. The others were settled by reasoning.

| Question | Chosen | The other way, and why it lost |
| --- | --- | --- |
| Where does a choice go? | With each day's list of tiles | The plan had one for each layer. But a layer adds days, which number their taps differently and may be of different releases |
| How does a link that spans scans get its whole sum? | Scans of links are cut only between links. A slice is added up and let go once 64 MB are held | The plan finished it where scans meet, as for a rolled-up row. That needs a second step before `--new-since`, before both directions of `seen` and before roll-ups, and sends pieces for every scan. Scans of *rows* do use it, since their answer for one link can be of any size |
| How are a day's 24 hours read? | As 24 layers of one scan, which decodes each slice once (`Apart`). An export parts them in a temporary file | Each hour by itself reads the day's rows 24 times |
| How does a stored day give rows with bytes? | Its links and bytes are two layers of one scan, which pairs them (`Pair`) | See below |
| What does `--tap` do while a snapshot's table is still to come? | It counts the tap's leaves again, as on a stored day | Waiting would fail a program that holds a snapshot of a filling day, since most of those never get a table |
| When does `drill` use the table? | If only the table has the answer, or the captures turn out to be gone | Using it whenever it could would take `first` and `last` from programs that read them |
| How do users name a column? | `--count`, one more part of a selection | A flag for each sum in each command. `--by src-opens` and `--opens` are there too, because `--by src-bytes` and `--bytes` were |

**What failed.** We first presented a stored day's links and bytes as rows with one value each, and added those. On a day that has older matrices and a table, the two halves of a row could fall into different scans.
A row of no packets was then encoded, and read back with one. Random selections against plain sums found it, once scans were cut small. `Pair` has no such rows.

## A huge link

One link with 24 million UDP packets between random ports has nearly as many rows. Each of these took under 1.4 s, and its largest process had:

| Question | MB |
| --- | ---: |
| `top --by link-bytes` | 109 |
| `query --bytes --min-packets 24000000` | 115 |
| `drill --by service -n 2` | 144 |

Such a link is one scan, so one core reads all of it. We have not tried one of 500 million rows.

## Against 0.9.0

`python -m bench.columns --packets 6e7 --seed 12`, on four cores of a machine whose load was 50 to 75. The day has 7.6 million links and 17.2 million rows in each orientation. All answers agreed.
These are the best and worst seconds of three, with the least seconds of CPU in brackets. A command's start is 0.3 s, and starting a folder's four workers costs 1.1 s of CPU and about 0.3 s of waiting.

| Question | 0.9.0 | Now |
| --- | --- | --- |
| `top --by fan-out` | 0.33 to 0.35 (0.33) | 0.38 to 0.38 (0.37) |
| `stats` | 0.38 to 0.41 (0.37) | 0.40 to 0.46 (0.40) |
| `stats --each hour` | 0.42 to 0.44 (0.42) | 0.51 to 0.53 (0.51) |
| `stats --exclude VICTIM` | 1.08 to 1.27 (1.96) | 1.19 to 1.50 (2.36) |
| `top --by src-bytes` | 0.31 to 0.46 (0.30) | 1.09 to 1.15 (2.07) |
| `top --by link-bytes --hour 14` | 0.29 to 0.40 (0.28) | 1.38 to 1.52 (2.37) |
| `top --by fan-out --service udp/53` | 1.05 to 1.24 (1.76) | 1.22 to 1.79 (2.24) |
| `host VICTIM` | 0.50 to 0.66 (0.47) | 1.01 to 1.13 (0.97) |
| `query --src VICTIM --bytes` | 0.25 to 0.37 (0.24) | 0.29 to 0.42 (0.29) |
| `query --bytes --min-packets 1000` | 1.28 to 1.47 (1.81) | 1.59 to 1.90 (3.06) |
| `drill --by service -n 5` | 1.41 to 1.49 (3.05) | 1.55 to 1.96 (3.16) |
| `top --by fan-out --tap tap01` | 1.05 to 1.11 (1.10) | 1.25 to 1.59 (2.38) |
| `stats --tap tap01 --each hour` | 0.93 to 1.10 (0.86) | 1.94 to 2.20 (4.11) |
| `top --by src-opens` | Refused | 1.36 to 1.83 (2.12) |
| `top --by dst-bytes --service tcp/443 --tap tap01 --hour 14` | Refused | 1.35 to 1.67 (2.68) |
| `drill --by tap,hour --sort opens -n 5` | Refused | 1.88 to 1.99 (3.61) |
| `minutes --sort bytes -n 5` | Refused | 0.45 to 0.61 (0.45) |
| `minutes --dst VICTIM --by tap` | Refused | 0.58 to 0.72 (0.56) |

**So questions that 0.9.0 could answer got slower, and `top` by bytes most.** It read a stored list, and now reads the day. A wide question about one tap reads all 40 taps' rows, where it added up that tap's leaves.
In return those questions outlast the captures, and combine.

Each change by itself, as seconds inside the scans of one process. These are single runs under the profiler on that busy machine, so differences of a fifth may be noise:

| Change | Question | Before | After |
| --- | --- | ---: | ---: |
| `decode_links` reads only a block's links, runs and one strip | `top --by src-bytes`, ns a row | 46 | 26 |
| Rows are folded without a sort, and small links dropped beside the tiles | `query --bytes --min-packets 1000`, 20 million packets | 0.64 | 0.47 |
| A tile's rows are narrowed once for all hours, and carry one column | `top --tap`; `--hour 14` by bytes; `stats --tap --each hour` | 0.77; 0.82; 2.16 | 0.48; 0.63; 1.45 |

`stats` without a filter takes its bytes from the taps' minutes, less the unaddressed rows, so it reads no link's rows.

### What would make `top` by bytes immediate again

- **Stored top lists of bytes.** A tile of the table gains rows without being read, and a list needs each link's whole sum. So it would take indexes, as the links have, or a scan after each publication. That scan is the one that a reader now pays for, and the nodes remember its answer. We left it until somebody measures it on a full day. At 26 ns a row, 4 billion rows on 1,000 cores would take 0.1 s of each (projected).
- **Candidates from the top lists of packets.** That is exact only with a bound on a packet's size, and a capture may state up to 4 GB.

`stats --each hour` with `--degrees` or `--group`, and `export --each hour` with `--min-packets`, still read the table once for each hour.

## Changed tests

- `tests/kept`: the tests of a tap's scratch, with a node killed, paused or unable to write, now take the fixture `older_days`, since only such days are counted again. Their faults, limits and checks are the same. `test_forks.py` builds its day with `packets_only` for the same reason.
- `test_answers_end_with_the_captures` and `test_a_file_that_changed...` expect a refusal only for questions that the table can't answer. `tests/measures/test_columns.py` checks the others against plain Python.
- The tests that services by hour, bytes by tap and `day.bytes.host` are refused now check their answers.
- The console's test of whole days' caveats looks at the hunt page, since the Bytes page's services now follow its hours.
