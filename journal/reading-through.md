# Reading expired days through the cluster, and aging them

## The problem

An operator's trial of 0.9.0 projected 301 TB of disks for 30 months, and 10 TB with `keep_days = 30`. But `seen` and `--new-since` then failed across an expired day.
Analysts needed the bucket's keys, went round their tokens, and computed on their own machines. Nothing ever left the archive or got thinner, and no metric said when it had last worked.

## How a node knows that a blob is archived

An archive's records are a node's, byte for byte. So they name holders that let the blob go long ago, and they can't be rewritten, since digests cover them.

| Option | Verdict |
| --- | --- |
| Try the archive when no holder has the blob | Every read first asks six nodes, one node that is down turns the miss into a wait, and a scan would go to the old holders |
| Spread the expired days with the heartbeats | A reader that spans a take-back reads the wrong place, and the view grows with the days |
| Take the day back for the question | Writes three copies of a whole day to read a few rows |
| **Mark the manifest's holder, and let the mark pass to all that a marked record names** | Chosen. No state, and three lines where records are decoded. A tile's mark has a number, which the planner takes for a node of the team, so scans spread with no change to it |

The node that gets `find-manifest` looks the day up only after the coordinator has said that it lacks it, so other days pay nothing. It gives the life as which the day expired, joined with what the cluster has been told since.
A node without the folder or the keys answers as 0.9.0 did, with the cause, and leaves those days out of `days`. So a program that walks the list still works at a site that has changed nothing.

## What it costs

`bench.old_days`: 90 days of a million packets, of which 87 are only in MinIO on loopback, 13.6 MB each. Three nodes, the server and the client shared three cores of a busy machine. The nodes were started again before each of three passes, and every answer equalled the one from before the expiry.

| Seconds, with the command's start | All in the cluster | In the archive, at first | With a tile's first 128 KiB in one remembered request |
| --- | --- | --- | --- |
| `top` of 30 days | 0.8 | 1.7 to 2.5 | 1.3 to 1.4 |
| `stats` of 30 days | 0.9 to 1.3 | 1.8 to 2.2 | 1.3 to 1.4 |
| `seen` of 5,000 addresses in 90 days | 3.3 to 4.0 | 14 to 22 | 7.2 |

Tests ran beside the first two columns. Alternating on quieter cores, the last change alone took `seen` from 12.1 and 13.2 s to 7.8 and 6.9, and a week's `hunt` from 4.1 to 2.5. A slice had cost three or four requests: the header, the index, the header again and the blocks.

**The target of 30 s is met only at this size.** It is set for days of 20 billion cells. One orientation of 30 such days is some terabytes, and no bucket gives 256 cores 100 GB/s. *Projected* at 10 Gbit/s for each of eight servers, `top` takes several minutes.
What stands in the way is that a ranking over days reads every link of every day. It needs stored sums of weeks or months, and `seen` needs each day's list of addresses. Neither is built. No bucket at a real distance has been measured.

## One policy

`keep_days`, `keep_hours_days` and `keep_archived_days` are settings of the cluster, and the `archive` run carries them out. Nodes could thin side by side, but they would all need keys that delete.

Thinning writes the whole day's links again, since they share blobs with the hours', folds the table's hours, and drops its minutes. A day of 20 million packets went from 146 MB to 67. Finishing it took 3.4 CPU-seconds and 340 MB, which *projects* to an hour of CPU for each 150 GB, on up to four threads.

- **An hour keeps its totals and loses its bands.** Without the period, code that looks at the manifest would take the hour for silent. `View` refuses a selection of hours before any tile is read.
- **New blobs are named by their content, and only what an old entry names is deleted.** The first design swept every blob that no entry named. With two runs at once, one would have swept what the other was about to name.
- **Blobs go before the records that list them, and the cluster's note comes last.** So a killed run leaves nothing that the next can't find. The test kills it at every seventh change.
- **The entry as which the day expired stays, without its blobs.** Otherwise each run and each question would read all the day's receipts to prove that the thinned entry is the same day.
- **A thinned day can't come back.** A late file's round would check hours that aren't there.
- **Another cluster's entries are never touched.** The first version thinned a day that a second cluster had taken back. That freed nothing, and the archive's readers then got the thinned life. The cost of the rule is that a new site's policy doesn't remove the lost site's days.
- Of two runs that thin one day at once, one may fail for lack of an old blob. The day stays sound.

### What a second look found

The first version judged only which *blobs* others need. But an entry also hides the life that it was taken back from, and a verdict may have put an earlier life in its place. Each of these now has a test that failed.

| Found | Rule |
| --- | --- |
| Thinning deleted an earlier life that `--choose` had picked, which left no life to read | A day that is set aside isn't thinned |
| Removing a cluster's entries uncovered another cluster's version from before a correction, with no caveat | A hidden life with other files is set aside before anything is deleted. Names go oldest first |
| A cluster answered with its expired version, though a later life had more files | It refuses unless a life with just those files stands |
| `--check` passed over a removed day in a second archive, which by then had the only copy | Only the home is excused |
| On a single server the clock's majority is one clock, so a jump of years would have emptied the home | A day is only as old as the number of later days that taps have sent |
| Removing or thinning a day took the blobs that a second site was just writing an entry for | The one leaves a mark in `deleting/` and then lists the entries. The other writes its entry and then lists the marks and the blobs, and fails if it finds a mark or misses a blob. At first it also took the entry away, which [could lose a day](bugs/O1009.md) |

For the clock, the run's own time is no second witness, since cron runs on that server. The first rule counted up to the newest published day, so one stray day within a jump aged all the real ones, and so did a tap on the server's own clock. Counting every published day fails too, since one damaged file makes hundreds. So a day counts if a tap has signed it off or it has expired, which stray times alone never bring about, and it counts once whatever its date. The price is that each day without traffic keeps the older ones a day longer.

## A cheaper copy

CPU of the client for a day of 146 MB in 77 blobs, in ns a byte, without the command's start of 0.43 s:

| | Fetching alone | To a folder | To MinIO |
| --- | --- | --- | --- |
| Before, in a running process | 4.5 to 5.4 | 7.9 | 7.5 |
| Four threads in place of 16. Not taken, since a distant bucket needs many | 3.4 | 5.6 | 6.5 |
| One buffer for a blob, and threads take turns at TLS; direct writes and reads; checksums compared in place of bytes | 2.1 to 2.5 | 3.8 | 4.6, with unsigned bodies |
| Freed memory kept too | 1.9 to 2.5 | 3.2 | 4.2, likewise |
| The command, before; three alternating runs | | 8.5 to 12.4 | 9.6 to 10.4 |
| The command, now | | 4.6 to 7.0 | 6.4 to 7.3 |

I had guessed that copies were the cost. It was the interpreter's lock, which each 16 KiB record let go of. Unsigned bodies were taken out again, since some buckets refuse them and plain HTTP would let damage in.
**The aim was 3 ns, and the command misses it.** Python's `ssl` still takes 1.3 to 1.6 ns a byte for one call a record, so the rest needs a TLS client that fills a buffer by itself.
