# Format 7: one table, made in the upload

This is the design, and the plan by which it was built. [docs/formats.md](../docs/formats.md) describes what exists, and [table-loops](table-loops.md), [table-rounds](table-rounds.md) and [table-credits](table-credits.md) say where that differs.

**The problem.** A second reading of every capture, the *pass*, makes a day's bytes and services. On 219 nodes they came 8.4 minutes after the publication.
They have no tap, no minute and no sign of who called, and services have no hour. A service is the lower port, so one real server got 477 of its 16,724 packets.

**The decision.** A day has two matrices, and the upload makes the leaves of both.

- The **links** are today's matrix of packets, unchanged. A plain question reads nothing else.
- The **table** has a *row* for each link, service, tap and hour, with four sums. The hour is part of the key, so the table has one period, as services have today. Rounds, bands, pages, additions and scans work on it as they are.

The matrices of bytes and services go, and so does the pass.

## The format

### Keys

A row's key is a link's key and one more word. Sections 0 to 4 stay, and 5 to 8 are only read, in stored days.

| Section | Before the last word | Words | Last word |
| --- | --- | --- | --- |
| 9 | An unaddressed packet's reason | 2 | Detail, with service 0 |
| 10, 11 | Source, destination: IPv4, IPv6 | 2, 5 | Detail |
| 12, 13 | Destination, source: IPv4, IPv6 | 2, 5 | Detail |
| 14 | Zero. These are the taps' minutes, with all packets | 2 | Minute |
| 15, 16 | Destination, and a source of zero: IPv4, IPv6 | 2, 5 | Minute |

    detail = protocol << 55 | source port << 38 | destination port << 21 | tap << 5 | hour
    minute = tap << 11 | minute of the day

The protocol and the ports are each one more than their value, or 0 for none. Those 43 bits are the *service*, which is the same in both orientations.

**A day's row** is the sum of its hours' rows. Those are neighbours, so a reader adds them as it scans, and no second copy is stored. Hour 24 means that the hours have been thinned away.

Tiles are cut at any key, so a huge link spans tiles as a scanner's row does. Nothing may assume that one link's rows fit in memory.

### Values

The values are **packets, wire bytes, opens and accepts**. Each is a 64-bit sum, and an overflow stops the task. Packets are at least 1, and the others may be 0.
An *open* is a TCP packet with SYN and no ACK, or an ICMP or ICMPv6 echo request. An *accept* has SYN and ACK, or is an echo reply. A packet that doesn't show those bytes is neither.

### The service

The key keeps each port that may be the server's, and has 0 for the other. That depends on one packet alone, so rows add up however files are cut.

| The packet | Keeps |
| --- | --- |
| Opens | Its destination port |
| Accepts | Its source port |
| Otherwise, has just one port under 1024 | That one |
| Otherwise | Both |

`--service tcp/P` takes the rows that have P at either end. A list by service names a row by its lower port, so that each packet is listed once. An export has both ports.
One limit stays: if a caller uses a port under 1024 to reach a high one, only the handshake is filed under the server's.

### Taps

**A tap's number means something only beside its table's manifest,** whose `tap_names` lists the names from number 1 on. A round appends new names in the order of the receipts, and a rebuild starts afresh. A day of more than 65,535 taps keeps its links, and its table says so in `lacks`.

A leaf has tap 0, since its receipt doesn't exist yet. The first task that reads it *stamps* it, by setting the tap's bits in every key, which keeps their order. Its `Input` carries the number. Sums have been stamped already, and get none.
To slice a leaf, clear the low bound's bits from the tap down, and clip after stamping.

So restores, archives and other clusters need no agreement, and readers compare days by name. A number in the catalog could be given twice after a restore, and a hash of the name could collide.

`credited_to` moves under 100 packets to another tap after they have been added. The table's rows [follow it](table-credits.md). `Receipt.sent_by` keeps the first tap.

### The check against receipts

The walk adds five fields to `HourCount`: `opens`, `accepts`, `rows_print`, `taps_print` and `destinations_print`. In older receipts the prints are nil. With `mix` and `hash` as for fingerprints, and modulo 2^64:

    odd(x) = mix(x) | 1
    weight = packets + odd(2^32) × bytes + odd(2^33) × opens + odd(2^34) × accepts

    rows_print         = Σ weight × mix(hash(source, destination) xor service)
    taps_print         = Σ weight × odd(minute of the day)
    destinations_print = Σ weight × odd(minute of the day) × hash(destination, zero)

A row's term in a tile's fingerprint is the same, times `odd(2^16 + tap)`, and in sections 9 to 13 times `odd(hour)`. The coordinator multiplies each receipt's prints by those factors.
It compares four fingerprints: the rows in each orientation with section 9, the taps' minutes, and the destinations' minutes. It also compares the packets of the first three.
So an error in any value or any field shows, and `Sums` keeps its shape. `agree` passes over what an older receipt lacks.

### Leaves, tiles, additions and summaries

A piece gives two leaves for each hour: today's, and one of `Kind.TABLE = 3` with sections 9 to 16. That is listed in `Piece.table`. It is kept until the table has it, and a lost one is counted again.

A tile of the table has version 2. Its header and index are as in version 1, and so is the interleaving of additions. A block has each link once, and a *strip* for each field and value.
[docs/formats.md](../docs/formats.md#blocks-of-the-table) defines it, and [table-loops.md](table-loops.md) says why it differs from the strips that are measured below. A reader may skip the values that it doesn't need.

The table has **no indexes and no top lists.** Its summaries have only rows, packets and fingerprint, which each tile's entry repeats, as for services today. So a tile gains rows without being read. Links keep their indexes and summaries.

### Minutes

Minutes are rows too, with all four values. **Every destination is counted,** since a threshold in a piece would depend on where files are cut.
When a day's captures expire, thinning drops the minutes of destinations with under 10,000 packets in that day. Those that stay are the *busy* ones.

A late file can then leave a destination with only some minutes. So a reader gives a destination's minutes only if they add up to its packets in the links.

### Manifests

The table has a manifest of its own, with the one period `WHOLE_DAY`, its own bands, `tap_names` and `thinned`. `Snapshot.table` points to it, and so does an archive's entry:

```python
class Table(Struct, frozen=True, omit_defaults=True):
    root: Part | None = None  # `Snapshot.roots` includes it, so audits and archives find its blobs.
    after: int = 0  # It has the receipts after this one,
    cutoff: int = 0  # up to this one.
    without: tuple[str, ...] = ()  # Thinned away: "quiet minutes", "minutes", "hours".
    lacks: str = ""  # Why it can get no further.
    spent: int = 0  # It was begun again, so the receipts up to this one are read from their captures.
```

`cutoff` may lag behind the snapshot's. The table is added straight after the links, which [beat adding it in their round](table-rounds.md).
A round compacts only appends that lie wholly after `after` and within `cutoff`. That replaces `Manifest.reach`.

One function says what a day lacks, from `table` and `measured`. A question that needs such a column is refused, and the message names the column and `rebuild`.

### Stored days, and the upgrade

| The day | What happens |
| --- | --- |
| Published, with `measured` | Nothing is rewritten. A reader presents its old matrices as rows: bytes by hour, or services by day. It lacks taps, minutes, opens, accepts and services by hour, and its services are lower ports |
| Published before 0.7.0, or built with `--packets-only` | It has only links |
| Still filling, or its pass is unfinished, and all its captures are kept | Its table starts from nothing, and reads those captures once more. The links and the version stay. `measured` goes once the table has caught up with it. The same holds for a kept day that gains a file |
| The same, but some of its captures have expired or are lost | `measured` stays as it is, and the table starts `after` its cutoff. Receipts without prints are counted again, and the step is checked against that count. Readers add both, and offer only the columns that both have. If an older compaction lies across `after`, the table says so in `lacks` |

Old leaves of links stay valid, so no day's packets depend on any of this. `rebuild` gives a kept day every column.

### Thinning

Thinning writes a new table for the same version, and in an archive a new entry. The old blobs go only once that has been checked. It records in `thinned`, for each tap, by how much each checked sum fell, so tiles plus `thinned` still equal the receipts.
Only quiet minutes are [thinned](thinning.md). The format has two more words, which nothing writes yet:

| Word | Effect |
| --- | --- |
| `minutes` | Sections 14 to 16 go |
| `hours` | Each row's hour becomes 24, and equal keys are added. The links' hourly periods go too, under a new manifest |

### Room for other work

| For | Field |
| --- | --- |
| `retract` | A retracted receipt keeps its number and adds nothing. `Manifest.retracted` lists the files, and the catalog has [a key for each](retractions.md). The day is added up again from kept captures. `--tap` needs none: it drops that tap's rows, and sums the rest into links. Its name stays in `tap_names` |
| A mirror | `Tap.mirror` and the census's `mirror` say whether packets are counted inside their tunnel. A recount follows the segment, and the carry holds the setting: see [mirrors](mirrors.md) |
| A batch of appends | One key, `receipts/<day>/<first number>`, holds consecutive receipts and their summed leaves. Snapshots list them singly, as today. A leaf of the table is only ever of one tap, so a batch sums those for each tap |

### Versions

| | 0.9.0 | Now |
| --- | --- | --- |
| Catalog and protocol | 6 | 7, already raised |
| Manifests | 3 | 4, for all new ones, so that 0.9.0 refuses them by number. 2 and 3 are read |
| Tiles | 1 | 1 for links, and 2 for the table |
| Counting rule, identity, indexes, `disk.json` | 3, 2, 3, 2 | The same, since no packet, link or hour changes |

Format 7 already has these, which stay:

- **Receipts:** an hour's `span`, `dropped` and `merged`; a census's `fragments` and `stated`; `Strays.reach`; and receipts with no packets. No new holes are found, and `Receipt.repeats`, `Day.duplicates` and `overlaps` are no longer written.
- **Manifests:** `crowds`, `drops` and `merged`.
- **The catalog:** a tap's `writers` and `set_s`, `Day.writers`, `folder-tap/`, `archive-versions/` and `archive-runs`.
- **Archives:** `verdicts/`, fences, `taps/` and `id/ID.DAY`.
- **Disks:** a node's `new-disk`, and a tap's SQLite ledger.

`tests/releases` gets this release's stores only once the format is complete. Until then, no store of format 7 is promised to open.

## The measurements

`experiments/table_layouts.py` reads captures with the product's walk, and codes keys and packets with its codec. Strips are sized as defined above, but not written. Pages and summaries are left out everywhere.

| Input | What it is | Packets | Cells |
| --- | --- | ---: | ---: |
| Backbone | `generate --packets 2e7`, 40 taps | 20 million | 2,975,159 |
| Lifelike | `generate --profile lifelike --incidents all --packets 4e7`, 40 taps | 41 million | 2,396,314 |
| High | The same, with every port under 1024 moved up by 20,000 | 41 million | 2,396,314 |
| Floods | 18 captures of `StopDDoS/packet-captures` | 235,630 | 118,675 |
| Samples | 52 small public captures, where headers weigh most | 13,105 | 248 |

The figures are **bytes for each cell of the day,** for one copy in both orientations. Rows for each cell are in brackets.

| | Backbone | Lifelike | High | Floods | Samples |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.9.0, all three matrices | 66.4 | 37.3 | 37.3 | 37.2 | 150 |
| **Format 7, while captures are kept** | **60.0** | **31.2** | **58.9** | **24.0** | **111** |
| **Format 7, without quiet minutes** | **49.9** | **26.6** | **54.3** | **24.0** | **99** |
| The same, without hours or minutes | 27.4 | 14.8 | 40.4 | 19.2 | 48 |
| Links, with their hours | 23.2 | 11.7 | 11.7 | 9.3 | 60 |
| **Rows, as chosen** | 24.5 (2.18) | 13.8 (1.49) | 41.5 (3.28) | 14.7 (1.07) | 35 (1.32) |
| Each value as a cell of its own | 26.8 | 15.4 | 43.4 | 16.0 | 35 |
| Hour before tap | 25.6 | 15.3 | 42.4 | 14.7 | 36 |
| Widths of bytes relative to those of packets | 24.3 | 13.5 | 41.2 | 14.6 | 35 |
| No taps | 17.9 (1.51) | 13.3 | 40.8 | 14.7 | 35 |
| A period for each hour, and no day | 28.6 | 16.5 | 43.7 | 13.6 | 81 |
| Those, and the day's rows | 47.4 | 26.7 | 79.5 | 28.2 | 112 |
| Those, and the day's rows without taps | 42.9 | 26.4 | 79.0 | 28.2 | 113 |
| Ports: the lower | 24.5 | 13.5 | 13.5 (1.48) | 15.9 | 32 |
| Ports: always both | 56.9 (2.90) | 46.5 (2.88) | 46.5 | 21.2 | 47 |
| Ports: as chosen, but ignoring flags | 24.5 | 18.5 | 46.5 | 20.3 | 35 |
| Ports: 32768 in place of 1024 | 24.5 | 13.7 | 13.7 | 14.7 | 39 |
| Minutes of taps | 0.1 | 0.2 | 0.2 | 0.0 | 4 |
| **Minutes of all destinations** | 12.2 (2.81) | 5.5 (1.94) | 5.5 | 0.0 | 12 |
| With minute before tap | 16.2 | 8.3 | 8.3 | 0.0 | 12 |
| With the minute in a detail's service | 13.7 | 6.2 | 6.2 | 0.0 | 12 |
| With no tap, which `retract` needs | 8.5 | 4.7 | 4.7 | 0.0 | 12 |
| By /24 and /48 | 11.5 | 2.4 | 2.4 | 0.0 | 9 |
| Only those with 1,000 packets a day; 10,000 | 3.9; 2.1 | 3.0; 0.9 | 3.0; 0.9 | 0.0 | 1; 0 |

**Backbone meets the target of 50 only once its quiet minutes have gone,** and with nothing to spare. We chose 10,000 after seeing these figures. A site whose servers all use high ports misses it.
These days have 7 and 17 packets a cell, and a full day has about 28, so measure again at full size.

Made-up cases of a million packets on one link settled the ports. Each entry is the rows, and the share of packets that `--service` finds under their destination port.

| | Chosen | Lower | Both | No flags | 32768 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Server on 37215 | 50,751; 100% | 28,502; 44% | 50,750; 100% | 50,750; 100% | 50,751; 56% |
| SYN flood at 30003 | 1; 100% | 28,980; 55% | 64,512; 100% | 64,512; 100% | 1; 100% |
| SYN scan of all ports | 65,536; 100% | 63,444; 51% | 999,894; 100% | 984,534; 100% | 65,536; 100% |
| UDP, both ports random | 999,869; 100% | 62,423; 50% | 999,869; 100% | 999,869; 100% | 562,778; 75% |

The worst case is a row for each packet, at 10.5 bytes, which is a fifth of its compressed capture.

CPU decided between strips and cells. These are nanoseconds for each IPv4 row in one orientation, to code 32 leaves, add them, and read the sum. Each is the best of three on a busy machine, where the worst took up to half as long again.

| | Backbone | Lifelike |
| --- | --- | --- |
| The same rows' links | 4, 9, 2 | 10, 18, 4 |
| Rows with packets only, which is the floor for strips | 21, 49, 11 | 31, 65, 9 |
| Each value as a cell | 39, 106, 22 | 61, 179, 32 |

Cells would need no new native code, but take about twice the floor, and miss 50. Strips should lie nearer the floor (projected). Links stay apart because reading them from rows takes two to five times as long.

An earlier prototype hung services beneath each link in one tile, and took 33 to 34 bytes without taps, flags, minutes or hourly services. A link can't span tiles there, a close must write every column, and additions would have to be rebuilt.

### What this costs

- A question about one hour's bytes or services scans the whole day's rows in its range of addresses.
- `top` by bytes becomes a scan, since no top lists of bytes are stored.
- Backbone has 1.1 stored rows for each packet, of which 0.4 are minutes. At the floor above, coding and adding them takes about 75 ns a packet (projected). **So `build`'s target of speed is at risk.** [table-loops.md](table-loops.md) has what tuning then reached.

## The plan

There are four parts, and no file belongs to two. Paths are under `src/hypersum/`.

| Part | Files | What goes in the end |
| --- | --- | --- |
| **Matrix** | `matrix/`, `native/matrix*` | The writer's twins; `paired` |
| **Capture** | `capture/`, `native/walk*`, `native/repeats.c`, `generate/`, `node/counting.py`, `work/pieces.py` | `ServicePile`; leaves of bytes and services |
| **Rounds** | `plan/`, the rest of `work/` and `node/`, `control/`, `protocol/`, `server/`, `store/`, `archive/`, `build.py` | `work/measuring.py`, `node/measuring.py`, `control/rounds/measurer.py`, the call `Measure`, `reach` |
| **Readers** | `analysis/`, `client/`, `cli/`, `console/` | The recount for `--tap`, except on days that lack taps; the joins in `columns.py` |

Rounds is the largest, and can hand `archive/`, `control/audit/` and `control/upkeep/` to Capture after step 2. Work on the close and the coordinator shares `plan/` and `control/` with it, so agree on those file by file.

### Interfaces

```python
# matrix/cells.py. `add`, `transpose`, slicing, `encode`, `decode` and `fingerprint` carry the new field.
class Cells:
    more: Words | None = None  # [n, 3]: bytes, opens, accepts. Only in sections 9 to 16.
def count_keys(section, keys, counts=None, more: Words | None = None) -> Cells: ...

# matrix/table.py: the fields of the last word, and the fingerprint's factors
def fields(cells: Cells) -> Fields: ...  # Arrays: protocol, source_port, destination_port, tap, time.
def unstamped(bound: bytes) -> bytes: ...
def factor(tap: int, hour: int | None = None) -> int: ...
def folded(cells: Cells, keep: Collection[str]) -> Cells: ...  # Clears the other fields, and adds.
def links_of(cells: Cells, column: str) -> Cells: ...  # An ordinary matrix, without zeros.

# matrix/add.py; also `sum_tiles` and `add_apart`. A stamped block is never copied as it is.
def add_tiles(inputs, lo, hi, *, taps: Sequence[int] = (), ...) -> Iterator[Tile]: ...

# capture/pieces.py. `Input` and `LeafEntry` gain `tap: int = 0`, which a round fills in.
def count_piece(..., kinds=(Kind.PACKETS, Kind.TABLE)) -> PieceCensus: ...

# plan/table.py
def tap_names(known: Sequence[str], new: Iterable[Receipt]) -> tuple[str, ...]: ...
def check(day: str, manifest: Manifest, receipts: Iterable[Receipt]) -> None: ...
def lacking(manifest: Manifest) -> dict[str, str]: ...  # Each missing column, and why.

# work/table.py. It calls `Round.add_leaves`, after the links.
class Step:
    async def run(self) -> Table: ...

# analysis/row_choice.py. Each day's tiles come with one, and every reduction then works on `links_of`.
class RowChoice(Struct):
    columns: tuple[str, ...]
    service: int | None = None
    taps: tuple[tuple[int, int], ...] | None = None  # Each stored number, and the answer's.
    hours: tuple[int, ...] = ()

# analysis/table.py. The export, the Arrow stream and `hunt` use these. Only analysis/measured.py knows `measured`.
def rows(view: View, by: Collection[str]) -> Iterator[Cells]: ...
def minutes(view: View, *, of: Literal["tap", "dst"]) -> Iterator[Cells]: ...
```

A link can span tiles. Scans of links are cut only between links, so each has its whole sum before any threshold or ranking: see [reading-the-table](reading-the-table.md).

### Steps

The tests pass after each. Until step 4, users still get the old matrices.

| Step | Matrix | Capture | Rounds | Readers |
| --- | --- | --- | --- | --- |
| 1. Types, first and at once | Sections, `Cells.more`, `table.py` | `Kind.TABLE`, `HourCount`'s fields | `Table`, the new fields, manifest 4 | `RowChoice` |
| 2. Each part alone | Strips, adding, stamping and fingerprints, with the fuzzer | Service, flags and prints in the walk; piles and leaves; an independent count of all columns | Names, the check and `add_table`, on made-up leaves | Scans of rows; old matrices as rows |
| 3. A folder | Tune the two-word loops | Leaves of a huge link, a scanner and sums over 2^32 | `build` writes the table too | Selections and `verify` read a table where there is one |
| 4. A cluster | The same | Uploads make both leaves | Rounds, stand-ins, audits, archives, restores and the upgrade. The pass no longer starts | Minutes, export, Arrow, console |
| 5. Delete | Twins | Old leaves | The pass. Time the close both ways, and keep one | Old joins |
| 6. Finish | `docs/formats.md` | Measure a packet's cost | Thinning | The manual |

Without thinning a day is larger, but right. The stores for `tests/releases` come last, after `retract`, mirrors and batches.
