# Backing up and restoring a catalog of any size

## The problem

[L1006](bugs/L1006.md): a checkpoint, a backup's reply and a restore's request were each one piece, and a restore held several copies of the catalog in memory. At 256 MiB the restore failed, and default settings got there.

## Reading a catalog that changes

These were weighed by reasoning, and only the last was built.

| Option | Where it fails |
| --- | --- |
| Read the one blob in ranges, and change nothing else | It rescues the journals that exist, and is kept for them. But each checkpoint still takes three times the catalog in memory |
| Pages at one revision of etcd | It keeps revisions for two minutes, and SQLite has none |
| Receipts first, then the rest at one moment, then what is missing | Receipts leave the catalog meanwhile, so under load it may never end |
| **Pages at any moment, with the commits that were made meanwhile** | Chosen. Puts and deletions can be repeated, so the parts in turn give the state of the last commit |

One order matters. A page may be older than a commit that the reader has heard of, so commits are handed out only before the next page is read, or at the end. `test_catalog_parts.py` has a catalog whose replies come late for that.
A catalog of under 8 MiB is still one blob. A checkpoint names its parts by their digests, so a worker can't put another signed part in the place of one. One that lacks a part is a gap, but its other parts are used, so `--without` then costs some days and not all.

## Memory

Receipts are nearly all of a large catalog, and the restore's rules go day by day. So receipts are written to a temporary file as they are read, and come back a day at a time. Mapping that file, with a view for each value, would have changed less code, but still takes about 500 bytes for each receipt of 1,400.

The new catalog used to be written at the start of the next term, before any heartbeat. For gigabytes that is minutes in which the nodes find no coordinator, and the command gives up. The receipts that the halted catalog lacks replace nothing, so the halted term now writes those first.

Still held whole are a checkpoint of an earlier release, the records other than receipts, and the receipts that only a side history has or that a gap leaves without their day.

## Keeping it small

Taking a day's receipts out at its publication would be simplest. But a small site then loses a day with three copies of one list, where today its captures and the catalog can make it again. So they stay while all days together have under 32 MiB, and beyond that the oldest days go first. Each checkpoint weighs the days as it reads them, so no record has to.

## Measured

`bench.large_catalog` gave three nodes on etcd 1,947,300 records of ballast, which came to 2.6 GiB. The machine's 32 cores had a load of 90 to 170 from other work, so the times are upper bounds.

Two backups took 459 and 619 s, and a restore from the journal 1,266 s. The largest node's main process peaked at 274 MiB, and the command at 126 MiB.

Every record was the same afterwards. A restore from the backup's file was not run at that size, and only `tests/ops/test_large_catalog.py` checks it, with three parts. A checkpoint of one long blob is restored only in `tests/simulation/test_large_catalogs.py`, with short reads: on that busy machine, three nodes of 0.10.0 on SQLite changed their coordinator 50 times with 330 MiB of ballast, and never wrote it.
