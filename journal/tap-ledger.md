# A tap has one ledger, one record for a file, and one decision

## The problem

A watcher's notes belonged to a cluster, a tap, a set of folders and a host. But a sign-off speaks for a tap. So each start guessed which other notes to inherit, and seven open bugs were wrong guesses: [J651](bugs/J651.md), [T702](bugs/T702.md), [T708](bugs/T708.md) and [T726](bugs/T726.md) signed short days off, and [T722](bugs/T722.md), [T723](bugs/T723.md) and [T725](bugs/T725.md) waited for nothing.
One file had nine kinds of record, and the decisions were mixed with `stat` calls, so they could be tested only on a disk. The code that lost is at commit ee06403b, in `client/spool/` and `client/send/`.

## The design

- `file.py` has the record, its seven states, and two rules: a new record `continues` an older one of its inode, and a settled one `pays_for` a lost one. They replace debts, copies, sights, spans and the list of removed files. A followed capture still has a `Mark`, which only saves work, and a day still has a `Held` for each file.
- `book.py` applies events, and `decide.py` turns a book, facts and the time into effects. Neither touches a disk. When the next append is due is still the follower's own matter.
- `ledger.py` stores a book. Records are keyed by name and stamp, and by no folder, so no folder's identity is needed (T725). Another watcher's folder is touched only if that one has stopped, and from another thread (T723).

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Where the holds are | In the catalog | A watcher must note a loss just when the cluster is down, so it needs a ledger anyway, and that ends all seven bugs. It would add only a tap whose watchers run on several hosts |
| Sharing the file | WAL | It needs shared memory, and the state folder may be on NFS |
| | A rollback journal, and a connection for each transaction | Chosen. Each commit syncs, so the mere growth of an open file is stored only every three seconds |
| A new tap beside another's vanished folder | Refuse to start until told to adopt or ignore it | A watcher that doesn't start sees nothing while a ring turns |
| | Send, hold only the days of those files, and name `send --done` | Chosen |
| Two clusters, one spool | Wait only for a running watcher | A reboot would lose files |
| | Wait for a day after it stops | A threshold, and a loss after it |
| | A claim stands until its client file's path is another cluster's | Built first. Two containers have one path, so it lost files |
| | A claim stands until `--take-over` | Chosen. A forgotten watcher can fill the spool, and the remover says why |
| Another cluster's notes of an earlier release | They claim the folders that they show | They show only digests, or paths as typed, and nothing of a link or of a folder with no sent file |
| | They claim every folder, until their watcher starts again or `--take-over` | Chosen. It needs no write, so it holds on a full disk. Notes of a long-gone cluster cost one `--take-over` |
| Many sent files | inotify | It knows nothing of NFS |
| | List a folder when it changes, and ask about 500 resting files in each scan, and about all before a sign-off | Chosen. A change in place among 20,000 takes 20 s or more to notice |

## Checks

`tests/client/test_tap_histories.py` runs 2,000 seeded histories of two watchers without a disk, and sees each of seven planted faults. Its own model stands in for the driver, and stores every change at once.
Seed 721 found a real fault: a stopped watcher's open file was seen to grow without its record following, so an early copy later paid for it.
The importer is tested on notes that the watchers of 0.5.0 to 0.9.0 wrote.

## Figures

These are single runs on three cores of a busy machine, with 20,160 sent files and the spool and one node in memory. The waits are polled, and so rounded up. The starts are medians of seven, taken in turn.

| | 0.9.0 | Now |
| --- | --- | --- |
| A new file is acknowledged, s | 8.6 to 12.1 | 2.0 to 2.1 |
| The same for a day's first file, which sets off a sign-off, s | 15.2 | 3.5 |
| An idle watcher's share of a core | 40% | 0.7% |
| An idle watcher's start, s, and memory, MiB | 0.40, 49 | 0.28, 33 |
| A lone `send`, s | 0.30 | 0.30 |

Idleness was measured from 10 s after the backlog for 0.9.0, and from 44 s for this design. A window from 10 s caught its thirteen sign-offs, and gave 78%. That showed two faults. Each sign-off judged all days again, and mending that gave 49%. The scan before a sign-off read the mount table for each file, and mending that took a day's first file from 9.1 s to 3.5 s.

### A day's first file

The rest between steps is ten times the last step's cost. At a day's end the decision looks at every writer's files, for 0.18 s, so the sign-off waited 1.8 s, and the new file behind it. Now neither a closed file nor a sign-off's first try waits for that rest.
These are from `bench.sent_files`, three days in each run, on three cores of a busy machine. The middle run had other work beside it.

| Seconds | 0.9.0 | Before | Now, two runs |
| --- | --- | --- | --- |
| A day's first file, and the sign-off | 9.8 to 16.1 | 2.4 to 4.1 | 1.1 to 1.6 |
| The watcher's CPU for those | 4.7 to 6.0 | 1.0 to 1.3 | 0.6 to 0.9 |
| A later file | 12.9 to 13.5 | 1.3 to 1.8 | 1.1 to 1.5 |

One second of each is the wait for a compressor. The CPU was saved by a sort in place of a heap, and by opening files without `pathlib`; the two weren't timed apart.

## What independent use found

Some forty scenes were run with real processes. Kills and an outage beside tcpdump (`-z gzip`, `-z zstd`) and dumpcap gave exact totals. These went wrong:

| Scene | Fault | Rule now |
| --- | --- | --- |
| The spool of two clusters is moved, linked or mounted elsewhere in one's outage | The other's watcher removed unsent files | A claim names its folders' identities too, and a tap that has shared a spool goes on sharing it. Claiming by the tap's name alone was rejected, since a trial cluster's tap of that name would fill a real spool |
| The state folder is emptied under a running watcher | The same | It writes its claim and lock again |
| rsync's link drops, or an unreadable file is removed | Signed off without it, as in 0.9.0 | Each has a lost record from its first sight, which the tap's other watchers see too. Owing every removed half copy failed a test of 0.9.0's "complete or remove it", so removing a closed one still frees its day |
| A tap's second watcher can't read its folder, or the ledger's disk is full | The first signed off | A lock shows that it is blind. A row couldn't, on a full disk |
| An open file comes back shorter | Signed off, as in 0.9.0 | Only zeros, or what may be an older capture's tail, may go |
| A lost file begins at midnight, with later packets of the day before | That day was signed off, as in 0.9.0 | Its first day is that of its opening |
| A copy's day is deleted, and what it copied doesn't come back | It was counted nowhere | It is judged again after the sign-off. Doing so at the deletion would count a slice before its source |
| `send --remove-sent` runs between an upgrade and the watcher's start | Its files passed for lost | It begins the ledger if there are old notes |

## Outlasting the site

A site that was lost straight after an archive run had none of its open day's 20,000 packets, and neither had the tap.

| Question | Option | Verdict |
| --- | --- | --- |
| Who keeps the open day | `publish today` before each run | It made nine versions in 25 s, and still lost what came since |
| | The tap, with `--until-archived` | Chosen. Sending again is already safe |
| When a file is in the archive | Its day has an entry | A late file would go too soon |
| | The archive has the day's newest version with all its columns, that version has every receipt, and the file was acknowledged before the question | Chosen. An acknowledgement needs no new field |
| When to give way | At a tenth of the disk free | A threshold. No file can go in an outage, since none is confirmed, so that would leave it a tenth |
| | Kept files take no more than they leave free | Chosen |
| A replaced client file | Swap the connection in place | A new cluster needs other ledgers, so that would be a second path |
| | Close the watcher and make another, in the same process | Chosen. A restart is safe at any step. Only this running watcher can know that it was the old cluster's, so only it ends that claim without `--take-over` |
| Watchers' reports | In the catalog | 300 taps would commit ten times a second |
| | In the coordinator's memory | Chosen. After a change of coordinator, a stopped watcher isn't shown |

A `read` token can say that a day is archived, since that is all that `archive` has. A false word only makes taps remove files as they do without the option.
[J303](bugs/J303.md) stays: its folder is that of one writer in every respect. With this option, its file stays until its day is archived.
The study's script `site_loss_takes_today`, given the option and a `send` to the new site, finds all 20,000 packets.

## What is left

- **The package grew,** from 5,062 lines to about 6,000, where the aim was fewer. The importer, the scanner, the claims of other clusters, the reports and the keeping for an archive are new, and take about 750. The rules for lives, rotations, holed files and appends were kept whole, since each is a promise of the manual.
- An open file that shrinks in its inode still continues its record if it was never seen empty or growing, as `rsync --inplace` needs. A kill forgets up to three seconds of an open file's growth. In both cases a shorter copy can then pay.
- A stopped watcher can't show that it was blind.
- The list of files that 0.9.0's `send --remove-sent` removed is not taken over. If a stopped watcher owed one, its day needs `send --done`.

## Which archive, and for how long

A run to any archive freed the taps' files, even an analyst's copy to a laptop. Now only the [home](archive-home.md) does, whose id the run must find in place after it has synced the day. A new home starts with no day noted. Asking for an admin's token instead would have freed them for an admin's copy too, and given cron more rights.

A run that both archived a day and let it expire left the taps' files refused, since an expired day has no receipts with which to confirm them. These were weighed by reasoning:

| Option | Verdict |
| --- | --- |
| Take the tap's old acknowledgement for proof | After a site has gone back to old disks, that would remove a file which no archive has. And `send` remembers none |
| Keep each expired day's files' identities | The catalog would grow for ever |
| A hold for each watcher, which it ends | One that has moved or died would need a command of its own |
| The day stays for 26 hours after a tap last asked about it, or after it was archived if one ever asked | Chosen. It is one time for each day, written at most hourly. When it lapses, the files stay and the refusal names the take-back |

A running watcher that never removes a file, such as the last of a writer that has ended, keeps that day in the cluster.

## Two clusters and an archive

A trial with two clusters on one spool found that `--until-archived` bound only its own watcher: the other removed each file once both had acknowledged it. Now the option is part of a watcher's claim, and its ledger marks each file that its archive has. Every watcher of the folder keeps an unmarked file, and lets it give way by the same rule.
Treating such a file as unsent would have been shorter. But then nothing could give way while its watcher is stopped, and two watchers with the option would wait for each other.

## Changed tests

| Test | Change |
| --- | --- |
| `test_live_faults.py`, killed at any step | It killed before each write to the notes. It now kills before each acknowledgement, and inside and just after each transaction, and the dead watcher stores nothing on closing. Uploads, calls, renames and removals are as before |
| `test_joined_notes.py`, now `test_changed_watchers.py` | Its expected failures pass. Two tests asked that a watcher sign off while another of its tap had an unsent file; they now ask that it wait just until that is sent. T726's test locks the ledger. The cases with imitated notes of 0.7.0 went |
| `test_notes.py`, now `test_ledger.py` | Imitated old notes gave way to real ones. A second watcher shares the ledger, and is no longer locked out. Two hosts with one home have different taps |
| `test_removal.py`, `test_done.py` | Notes without change times are now the real ones of 0.5.0. The test of a sign-off's fields for older nodes went |
| `test_two_clusters.py` | One test asked that a client file's path end another cluster's claim. It now asks that the files stay until `--take-over` |
| `test_lost_files.py` | The ledger is read at the removal, where calls of `fsync` were counted |
| `test_other_files.py`, `test_rotations.py`, `test_rotation.py` | A restart no longer sends kept files again, so the first touches its file. The second turns bundles off, and the third calls `rest` |

### Second reading

All tests that were changed or deleted from 92fd6120 to a933ebe9 were read. Most changes are of names only.

| Test | Verdict |
| --- | --- |
| The deleted cases with relative paths of 0.7.0, and with notes that name no owner under a new authority | **Weaker.** The real notes had neither, and the importer had lost two holds: one through a link of another name, and one of 0.6.0. All are back in `test_watcher_notes.py`, on real notes, and the importer is fixed |
| `test_lost_files.py` | **Weaker:** it showed the order, but no longer a sync. It now also requires that commits are synchronous |
| `test_other_files.py` | **Weaker:** the untouched file went untested. It now runs both ways |
| The two that asked for a sign-off beside another watcher's unsent file; the second watcher that was locked out; two hosts with one home | Right. The old answers contradict one ledger for a tap, and the new ones check both the wait and its end |
| `test_live_faults.py` | As strict. A transaction is the only stored step, and a dead watcher no longer saves |
| `test_sign_off.py` and `test_stray_beginnings.py`, with notes of 0.5.0 and 0.7.0 | As strict for the decision. They edit the book, so a deleted day isn't tested through the importer |
| `test_rotation.py`, `test_rotations.py`, `test_removal.py`, `test_live.py`, `test_tcpdump.py`, `test_watcher_troubles.py` | As strict |
| The sign-off's fields for older nodes | Rightly gone: mixed clusters aren't supported |
